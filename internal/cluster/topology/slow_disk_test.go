package topology

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func (p *planner) setPreferredLeader(shard, node uint32) {
	nodes := p.editGroup(shard).Placement
	index := slices.Index(nodes, node)
	nodes[0], nodes[index] = nodes[index], nodes[0]
}

// The disk of node 1 is far slower than that of the leader, although the node has no verdict.
func TestLeadershipDoesNotReturnToASlowerDisk(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 3, 3)
	p.plan()
	shard := p.Shards()[slices.IndexFunc(p.Shards(), func(shard *meridianv1.GroupRecord) bool { return shard.Placement[0] == 1 })].Id
	for _, step := range []struct {
		syncLatencyUs       uint64
		expectedLeaderCount int
	}{{200_000, 0}, {200_000, 0}, {70_000, 1}} {
		// The reports show node 2 as the leader, whichever node is preferred.
		preferred := p.FindGroup(shard).Placement[0]
		p.setPreferredLeader(shard, 2)
		p.advance()
		p.setPreferredLeader(shard, preferred)
		for index, latencyUs := range []uint64{step.syncLatencyUs, 60_000, 60_000} {
			p.observer.getReport(uint32(index + 1)).Usage = &meridianv1.NodeUsage{SyncLatencyUs: latencyUs}
		}
		if p.plan(); p.countLeaders()[1] != step.expectedLeaderCount {
			t.Fatalf("step %+v: the leader counts are %v", step, p.countLeaders())
		}
	}
}

// No replica of the first shard is on a healthy node.
func TestLeadershipDoesNotReturnToTheSlowestOfSlowDisks(t *testing.T) {
	for _, isLeaderDiskFull := range []bool{false, true} {
		p := newTestPlanner(t, 6, 6, 2, 3)
		p.plan()
		shard, placement := p.Shards()[0].Id, slices.Clone(p.Shards()[0].Placement)
		slowest, leader := placement[0], placement[1]
		p.setPreferredLeader(shard, leader)
		p.advance()
		p.setPreferredLeader(shard, slowest)
		for index, latencyUs := range []uint64{250_000, 50_000, 50_000} {
			p.observer.getReport(placement[index]).Usage = &meridianv1.NodeUsage{SyncLatencyUs: latencyUs}
			p.observer.unsettleNode(p.observer.nodes[placement[index]])
		}
		expected := leader
		if isLeaderDiskFull {
			p.observer.getReport(leader).Usage.DiskFull, expected = true, slowest
		}
		if p.plan(); p.FindGroup(shard).Placement[0] != expected {
			t.Fatalf("isLeaderDiskFull %v: the placement is %v, expected node %d first", isLeaderDiskFull, p.FindGroup(shard).Placement, expected)
		}
		p.draft = newDraft(p.State)
		if p.plan(); p.changed {
			t.Fatalf("isLeaderDiskFull %v: the same reports changed the topology again", isLeaderDiskFull)
		}
	}
}
