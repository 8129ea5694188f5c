package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func (c *Core) newMergeCombiner() *shardserver.MergeCombiner {
	return &shardserver.MergeCombiner{Create: c.createMergedShard, HasReplica: func(id command.ShardID) bool { return c.findMachine(id) != nil }}
}

func (c *Core) prepareMerge(id command.ShardID, mergeID uint64, isUpper bool) {
	if machine := c.findMachine(id); machine != nil {
		machine.PrepareMerge(mergeID, isUpper)
	}
}

func (c *Core) proposeMerge(id command.ShardID, merge topology.Merge, metadata []byte) {
	if machine := c.findMachine(id); machine != nil {
		machine.ProposeMerge(shard.Merge{ID: merge.ID, Lower: merge.Lower, Upper: merge.Upper, Merged: merge.Merged, SlotMap: merge.SlotMap, Metadata: metadata})
	}
}

// createMergedShard treats the merged shard as a child of its upper parent, whose voters it has.
func (c *Core) createMergedShard(merged shardserver.Merged, done func()) {
	split := shard.Split{SlotMap: merged.SlotMap, Child: merged.Merged, Metadata: merged.Metadata}
	c.createChild(shardserver.Child{Parent: merged.Upper, Split: split, Directory: merged.Directory, Index: merged.Index}, done)
}

// routeMerges follows the update of the router's slot map.
func (c *Core) routeMerges(state topology.State, changes *meridianv1.Topology) {
	for _, retired := range changes.RetiredShards {
		c.router.RetireShard(command.ShardID(retired.Id))
	}
	if merge, isMerging := state.FindMerge(); isMerging {
		c.router.SetPlacement(merge.Merged, merge.Nodes)
		c.router.ExpectSlotMap(merge.SlotMap)
	}
}

func (s *adminService) MergeShards(ctx context.Context, request *meridianv1.MergeShardsRequest) (*meridianv1.MergeShardsResponse, error) {
	body := &meridianv1.MergeRequest{Lower: request.LowerShard, Upper: request.UpperShard, Cancel: request.Cancel, SinceVersion: request.SinceVersion}
	_, err := s.sendRequest(ctx, 0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_MergeShards{MergeShards: body}})
	response := &meridianv1.MergeShardsResponse{}
	if err != nil || request.Cancel {
		return response, err
	}
	err = s.waitForState(ctx, func(state topology.State) bool {
		response.NewShard = state.FindRetiredShard(request.UpperShard).GetSuccessor()
		return response.NewShard != 0 || !state.IsMerging(request.UpperShard)
	})
	if err == nil && response.NewShard == 0 {
		err = status.Errorf(codes.Aborted, "the merge of shards %d and %d was cancelled", request.LowerShard, request.UpperShard)
	}
	return response, err
}
