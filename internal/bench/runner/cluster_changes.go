package runner

import (
	"context"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// newClusterChange returns the operation of a fault that is an operator's change around the nodes nodeIDs, or false for
// another type. The change is not undone, so the fault's duration only limits what the report counts.
func newClusterChange(ctx context.Context, cluster *localcluster.Cluster, status *meridianv1.ClusterStatus, faultType string, nodeIDs []uint32) (nodeOperation, bool) {
	operation := nodeOperation{end: func() error { return nil }, endReport: "Ended the measurement of the change around", keepsNodes: true}
	var change func(id uint32) error
	switch faultType {
	case workload.SplitShard:
		operation.beginReport, change = "Split a shard of", func(id uint32) error {
			index := slices.IndexFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool { return shard.Leader == id })
			if index < 0 {
				return fmt.Errorf("node %d leads no shard to split", id)
			}
			return cluster.RunCommand(ctx, "split", "--shard", fmt.Sprint(status.Shards[index].Id))
		}
	case workload.MergeShards:
		operation.beginReport, change = "Merged two shards in the cluster of", func(uint32) error {
			return cluster.RunCommand(ctx, "merge", "--to", fmt.Sprint(len(status.Shards)-1))
		}
	case workload.AddNodes:
		operation.beginReport, change = "Added a node beside", func(id uint32) error {
			_, err := cluster.AddNode(cluster.FindNode(status, id).Rack)
			return err
		}
	case workload.DrainNodes:
		operation.beginReport, change = "Draining", func(id uint32) error { return cluster.RunCommand(ctx, "node", "drain", fmt.Sprint(id), "--no-wait") }
	default:
		return operation, false
	}
	operation.begin = func() error {
		for _, id := range nodeIDs {
			if err := change(id); err != nil {
				return err
			}
		}
		return nil
	}
	return operation, true
}
