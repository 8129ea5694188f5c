package topology

import (
	"cmp"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// splitSpaceFactor times the size of the rows covers their copy, and the replaced tables that are freed with a delay.
	splitSpaceFactor = 2
	// minFreeBytesAfterSplit is twice the free space below which a node accepts no entries.
	minFreeBytesAfterSplit = 256 << 20
)

// splitSpace judges whether the disks have the space for a split. Its halves share the parent's tables until both have rewritten their
// rows. All replicas could fill their disks with that at the same time, and a split cannot be cancelled.
type splitSpace struct {
	planner *planner
	leaders map[uint32]*meridianv1.ReplicaReport
	// reservedBytes has, by node, the rows of the shards whose splits are planned.
	reservedBytes map[uint32]uint64
}

func (p *planner) newSplitSpace(leaders map[uint32]*meridianv1.ReplicaReport) splitSpace {
	s := splitSpace{p, leaders, map[uint32]uint64{}}
	for _, parent := range p.listSplittingShards() {
		for _, node := range parent.Placement {
			s.reservedBytes[node] += s.getRowBytes(parent)
		}
	}
	return s
}

// getRowBytes falls back on the last measurement of shard, or else of its parent. A leader has none just after its election or a split.
func (s splitSpace) getRowBytes(shard *meridianv1.GroupRecord) uint64 {
	if load := s.leaders[shard.Id].GetLoad(); load != nil {
		return load.RowBytes
	}
	own, _ := s.planner.loads.getShardLoad(shard.Id)
	parent, _ := s.planner.loads.getShardLoad(shard.Parent)
	return uint64(cmp.Or(own.RowBytes, parent.RowBytes))
}

// checkShard returns an error that names a node without the space for a split of shard. It accepts a node that reports no free space,
// as one of an earlier release does.
func (s splitSpace) checkShard(shard *meridianv1.GroupRecord) error {
	for _, node := range shard.Placement {
		requiredBytes := splitSpaceFactor*(s.getRowBytes(shard)+s.reservedBytes[node]) + minFreeBytesAfterSplit
		if availableBytes := s.planner.observer.getReport(node).GetUsage().GetDiskAvailableBytes(); availableBytes != 0 && availableBytes < requiredBytes {
			return fmt.Errorf("node %d has %d MiB free, and a split of shard %d needs %d MiB while its halves rewrite their rows: free some space, or drain the node",
				node, availableBytes>>20, shard.Id, requiredBytes>>20)
		}
	}
	return nil
}
