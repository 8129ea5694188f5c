package topology

import (
	"errors"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// reportChild adds a replica of the shard child to the report of node 2.
func (p *planner) reportChild(child uint32) {
	report := p.observer.getReport(2)
	index, _ := searchRecords(report.Replicas, (*meridianv1.ReplicaReport).GetGroup, child)
	report.Replicas = slices.Insert(report.Replicas, index, &meridianv1.ReplicaReport{Group: child})
}

func TestConcurrentSplitsTakeEffectAndAreRecordedInTheOrderOfTheirChildren(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 3, 3)
	p.plan()
	p.advance()
	parents := []uint32{3, 1, 2}
	for index, parent := range slices.Concat(parents, parents) {
		if child, err := p.startSplit(parent, p.FindGroup(parent).LastSlot); err != nil || child != uint32(4+index%3) {
			t.Fatalf("split of shard %d: child %d and error %v, expected child %d", parent, child, err, 4+index%3)
		}
	}
	if _, err := p.startSplit(5, 0); !errors.As(err, new(retryableError)) {
		t.Fatalf("split of a planned child: %v, expected a retryable error", err)
	}
	splits, leaders := p.ListSplits(), map[uint32]bool{}
	for index, split := range splits {
		leaders[uint32(split.Nodes[0])] = true
		if split.Parent != command.ShardID(parents[index]) || split.SlotMap.Version != uint64(2+index) || len(split.SlotMap.Ranges) != 4+index ||
			split.AwaitedVersion != []uint64{0, 2, 3}[index] {
			t.Fatalf("split %d is %+v with the slot map %+v", index, split, split.SlotMap)
		}
	}
	if len(leaders) != 3 {
		t.Errorf("the children are led by the nodes %v, expected all three", leaders)
	}
	// The second child exists, so the first split has taken effect too, although no node reports its child.
	p.reportChild(5)
	status := buildStatus(p.State, map[uint32]*meridianv1.NodeReport{2: p.observer.getReport(2)})
	if p.plan(); p.SlotMapVersion != 3 || len(status.Shards) != 5 {
		t.Fatalf("slot map version %d and %d shards in the status, expected 3 and 5", p.SlotMapVersion, len(status.Shards))
	}
	if remaining := p.ListSplits(); !slices.Equal(p.BuildSlotMap().Ranges, splits[1].SlotMap.Ranges) || len(remaining) != 1 ||
		remaining[0].AwaitedVersion != 0 || remaining[0].SlotMap.Version != 4 || !slices.Equal(remaining[0].SlotMap.Ranges, splits[2].SlotMap.Ranges) {
		t.Fatalf("slot map %+v and splits %+v after two were recorded", p.BuildSlotMap(), remaining)
	}
}

func TestBurstSplitsEveryWideShardWithinASecondFromVersion7(t *testing.T) {
	for version, expectedCount := range map[clusterversion.Version]int{clusterversion.Version6: 0, clusterversion.Version7: 2} {
		p := newTestPlanner(t, 3, 3, 2, 3)
		p.ActiveVersion = uint32(version)
		p.plan()
		p.planUnderLoad(100, newShardLoad(10_000, 0.1, 8191))
		if p.planUnderLoad(3, newShardLoad(100_000, 1, 8191)); p.hasSplit() {
			t.Fatalf("version %d: a burst of 300 ms split a shard", version)
		}
		if p.planUnderLoad(7, newShardLoad(100_000, 1, 8191)); len(p.ListSplits()) != expectedCount {
			t.Errorf("version %d: %d splits after 1 s, expected %d", version, len(p.ListSplits()), expectedCount)
		}
	}
}

func TestLargeClusterSplitsAheadExceptWhereAnOperatorHasMerged(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 4, 3)
	p.plan()
	p.planMerge(3, 4, false, "test")
	p.startMerge(p.FindGroup(3), p.FindGroup(4))
	p.applyMerge(p.FindGroup(4), 50, 60)
	p.planUnderLoad(50, &meridianv1.ShardLoad{RowBytes: 1 << 30})
	if splits := p.ListSplits(); len(splits) != 2 || p.FindGroup(5).Child != nil || !strings.Contains(p.FindGroup(2).LastChange.Description, "1.0 GiB of rows") {
		t.Fatalf("splits %+v, expected those of the shards 1 and 2", splits)
	}
}

func TestSplitWithoutALeaderAdmitsNoOtherAndBlocksNoDrain(t *testing.T) {
	p := newTestPlanner(t, 7, 3, 3, 3)
	p.plan()
	p.advance()
	for _, id := range []uint32{1, 2} {
		if _, err := p.startSplit(id, p.FindGroup(id).LastSlot); err != nil {
			t.Fatal(err)
		}
	}
	// The drained node is in the only rack with a spare node.
	drained := p.FindGroup(2).Placement[slices.IndexFunc(p.FindGroup(2).Placement, func(node uint32) bool { return p.sharesRack(node, []uint32{1}) })]
	p.editNode(drained).State = meridianv1.NodeState_NODE_STATE_DRAINING
	p.advance()
	if p.plan(); !slices.Contains(p.FindGroup(2).Placement, drained) {
		t.Fatal("a replica has moved while its split could take effect")
	}
	p.advance()
	p.findLeaderReport(p.FindGroup(1)).Leader = false
	if _, err := p.startSplit(3, p.FindGroup(3).LastSlot); !errors.As(err, new(retryableError)) || !strings.Contains(err.Error(), "shard 1 is being split") {
		t.Errorf("a third split has the error %v, expected a retryable one that names shard 1", err)
	}
	if p.plan(); slices.Contains(p.FindGroup(2).Placement, drained) {
		t.Errorf("shard 2 has the placement %v while node %d is drained", p.FindGroup(2).Placement, drained)
	}
}

func TestStatusNamesTheShardForWhichASplitWaits(t *testing.T) {
	const expected = "1 split(s), first that of shard 1, may wait until shard 3 is available"
	p := newTestPlanner(t, 3, 3, 3, 3)
	p.plan()
	p.advance()
	if _, err := p.startSplit(1, p.FindGroup(1).LastSlot); err != nil {
		t.Fatal(err)
	}
	p.advance()
	reports := map[uint32]*meridianv1.NodeReport{1: p.observer.getReport(1), 2: p.observer.getReport(2), 3: p.observer.getReport(3)}
	if status := buildStatus(p.State, reports); hasWarning(status, "split(s)") {
		t.Fatalf("warnings %q while every shard has a leader, expected none about the split", status.Warnings)
	}
	p.findLeaderReport(p.FindGroup(3)).Leader = false
	if status := buildStatus(p.State, reports); !hasWarning(status, expected) {
		t.Errorf("warnings %q, expected %q", status.Warnings, expected)
	}
}

func TestWaitingSplitIsProposedAgainOrWithdrawnWhenItsVotersChange(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 2, 3)
	p.plan()
	p.addChild(p.FindGroup(1), 100, false, "test")
	p.addChild(p.FindGroup(2), 9000, false, "test")
	var lengths []int
	agent := &Agent{options: Options{PrepareSplit: func(Split) {}, ProposeSplit: func(_ Split, metadata []byte) { lengths = append(lengths, len(metadata)) }}}
	agent.state.Store(p.Topology)
	r, local := reconciler{agent: agent}, &localGroup{}
	group := replica.GroupStatus{State: replica.StateLeader, Members: []replica.MemberStatus{{Replica: replica.InitialID(1)}, {Replica: replica.InitialID(2)}}}
	runTick := func() {
		agent.tick++
		r.continueSplit(group, p.FindGroup(2), local)
	}
	for range splitFollowerTickCount + 2 {
		runTick()
	}
	group.ConfigurationIndex, group.Members = 1, append(group.Members, replica.MemberStatus{Replica: replica.InitialID(3), IsJoining: true})
	runTick()
	group.ConfigurationIndex, group.Members[2].IsJoining = 2, false
	runTick()
	if runTick(); !slices.Equal(lengths, []int{16, 0, 24}) {
		t.Fatalf("the proposals have %v bytes of voters, expected 16, 0 and 24", lengths)
	}
}

func TestSplitThatCannotDrainItsTransactionsBlocksNoDrainOfANode(t *testing.T) {
	p := newTestPlanner(t, 7, 3, 3, 3)
	p.plan()
	p.advance()
	for _, id := range []uint32{1, 2} {
		if _, err := p.startSplit(id, p.FindGroup(id).LastSlot); err != nil {
			t.Fatal(err)
		}
	}
	drained := p.FindGroup(2).Placement[slices.IndexFunc(p.FindGroup(2).Placement, func(node uint32) bool { return p.sharesRack(node, []uint32{1}) })]
	p.editNode(drained).State = meridianv1.NodeState_NODE_STATE_DRAINING
	for range int(p.loads.settledCount) + 2 {
		p.advance()
		p.plan()
	}
	if p.FindGroup(1).Child == nil || slices.Contains(p.FindGroup(2).Placement, drained) {
		t.Errorf("shard 1 has the child %v and shard 2 the placement %v, expected a waiting split and no node %d", p.FindGroup(1).Child, p.FindGroup(2).Placement, drained)
	}
}
