package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// forkAfterAPowerLoss is startFormerVoters for two histories that resume from the same disks.
func forkAfterAPowerLoss(t *testing.T, clockOffset time.Duration) *testCluster {
	c := startTestCluster(t, 3, 1, 3)
	c.RunFor(2 * time.Second)
	var images []environment.Image
	for id := uint32(1); id <= 3; id++ {
		c.nodes[id].PowerOff()
		c.nodes[id].positions = &replica.MemoryPositionStore{}
		images = append(images, c.nodes[id].Disk().SaveImage())
	}
	for id := uint32(1); id <= 3; id++ {
		c.startNode(id)
	}
	c.waitUntilSettled(30 * time.Second)
	c.joinNodes(3, 6)
	for id := uint32(1); id <= 3; id++ {
		c.nodes[id].JumpClock(clockOffset)
	}
	c.replaceVoters(images)
	return c
}

func (c *testCluster) startSplit() {
	split := &meridianv1.TopologyRequest_SplitShard{SplitShard: &meridianv1.GroupRecord{Id: 1, LastSlot: command.SlotCount - 1}}
	_, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: split})
	c.check(err)
	c.RunFor(2 * time.Second)
}

// The obsolete history has a shard 2, which the present one lacks. Only the present one has moved the topology group.
func TestShardThatAnObsoleteHistoryHasCreatedStopsAtFirstContact(t *testing.T) {
	c := forkAfterAPowerLoss(t, 0)
	c.startSplit()
	child := replica.BootstrapOptions{Group: 2, Voters: []replica.ID{replica.InitialID(1), replica.InitialID(2), replica.InitialID(3)}}
	for id := uint32(1); id <= 3; id++ {
		c.nodes[id].agent.host.Bootstrap(child, c.check)
	}
	if status := c.waitUntilSettled(30 * time.Second); len(status.Shards) != 2 {
		t.Fatalf("status %v, expected 2 shards in the obsolete history", status)
	}
	c.startPresentVoters()
	c.RunFor(10 * time.Second)
	for id := uint32(1); id <= 3; id++ {
		if groups := c.nodes[id].agent.host.Status().Groups; len(groups) != 1 || !groups[0].HasConflict || groups[0].Leader != 0 {
			t.Errorf("node %d has the replicas %+v, expected only a stopped one of shard 2", id, groups)
		}
	}
	if status := c.getStatus(); !status.Available || hasWarning(status, "have stopped replicas") {
		t.Errorf("status %v, expected that the present history goes on", status)
	}
}

func TestNoClockMakesAnObsoleteTopologyWin(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, 0} {
		c := forkAfterAPowerLoss(t, clockOffset)
		_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: 100, Role: meridianv1.Role_ROLE_READER}))
		c.check(err)
		c.startPresentVoters()
		c.RunFor(10 * time.Second)
		for id := uint32(1); id <= 6; id++ {
			if hasCredential := c.nodes[id].agent.State().FindCredential(100) != nil; hasCredential != (id <= 3) {
				t.Errorf("offset %v: node %d has credential 100: %t, expected that each node keeps its topology", clockOffset, id, hasCredential)
			}
		}
		if status := c.getStatus(); !status.Available || !hasWarning(status, "have another history of the topology") {
			t.Errorf("offset %v: status %v, expected an available cluster with a warning of the other topology", clockOffset, status)
		}
		for id := uint32(1); id <= 3; id++ {
			c.nodes[id].Kill()
		}
		c.waitUntil(2*time.Minute, func(status *meridianv1.ClusterStatus) bool { return !hasWarning(status, "another history") })
		c.revokeCredential()
	}
}

func TestNodeStopsIfItsObsoleteHistoryHasSplitAShard(t *testing.T) {
	c := startFormerVoters(t, 3)
	c.startSplit()
	var exitErrors []string
	for id := uint32(1); id <= 3; id++ {
		c.nodes[id].OnExit = func(err error) { exitErrors = append(exitErrors, err.Error()) }
	}
	c.startPresentVoters()
	if c.RunFor(10 * time.Second); len(exitErrors) != 3 || !strings.Contains(exitErrors[0], "has split or merged shards") {
		t.Errorf("exit errors %q, expected one about the split from each of nodes 1 to 3", exitErrors)
	}
	if status := c.getStatus(); !status.Available || len(status.Shards) != 1 {
		t.Errorf("status %v, expected the present history with one available shard", status)
	}
}

// The obsolete history logs no branch, and has the higher version.
func TestTopologyFromBeforeClusterVersion5ReplacesNoLaterOne(t *testing.T) {
	obsolete := &meridianv1.Topology{Version: 100, ActiveVersion: uint32(clusterversion.FirstRolling)}
	for _, branches := range [][]*meridianv1.TopologyBranch{nil, {{Version: 10, LogIndex: 20, ConfigurationIndex: 1, Time: 1}}} {
		present := State{&meridianv1.Topology{Version: 20, ActiveVersion: uint32(clusterversion.Version5), Branches: branches}}
		if adopted := present.adopt(obsolete); adopted.Version != present.Version {
			t.Errorf("branches %v: adopted version %d, expected %d", branches, adopted.Version, present.Version)
		}
	}
}

// Version 4 stores nothing that tells two histories apart.
func TestLimitTopologiesAtClusterVersion4Mix(t *testing.T) {
	newState := func(version uint64, placement ...uint32) State {
		return State{&meridianv1.Topology{
			Version: version, ActiveVersion: uint32(clusterversion.FirstRolling), Groups: []*meridianv1.GroupRecord{{Id: 1, Version: version, Placement: placement}},
		}}
	}
	present, obsolete := newState(20, 4, 5, 6), newState(100, 1, 2, 7)
	var violation error
	if placement := present.adopt(obsolete.GetChanges(present.Version)).FindGroup(1).Placement; !slices.Equal(placement, present.FindGroup(1).Placement) {
		violation = fmt.Errorf("the present topology has taken the obsolete placement %v", placement)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestWarningOfAnotherTopologyEndsWithItsNodes(t *testing.T) {
	c := forkAfterAPowerLoss(t, 0)
	c.startPresentVoters()
	c.RunFor(10 * time.Second)
	for id := uint32(1); id <= 3; id++ {
		if status := c.getStatus(); !hasWarning(status, "have another history of the topology") {
			t.Fatalf("warnings %q while node %d runs, expected one of the other topology", status.Warnings, id)
		}
		c.nodes[id].Kill()
		c.RunFor(time.Second)
	}
	if status := c.getStatus(); hasWarning(status, "another history") {
		t.Errorf("warnings %q, expected none of the other topology", status.Warnings)
	}
}

// Each history has admitted a node 4, and neither is obsolete by its branches. Only the present one has moved the topology group.
func TestConflictingTopologyWithAReusedNodeIDStopsTheShards(t *testing.T) {
	c := forkAfterAPowerLoss(t, 0)
	present := c.nodes[6].agent.State()
	_, err := c.sendRequest(0, newJoinRequest(newLocation(9, 3), 9))
	c.check(err)
	c.RunFor(time.Second)
	for id := uint32(1); id <= 3; id++ {
		c.nodes[id].agent.CompareTopology(present.GetChanges(0))
	}
	c.RunFor(2 * time.Second)
	if status := c.getStatus(); status.Available || !hasWarning(status, "nodes [4] have another history") || !hasWarning(status, "nodes [1 2 3] have stopped replicas") {
		t.Errorf("status %v, expected stopped shards and the warnings of two histories", status)
	}
}

// The State lacks the split if the node's cache was not saved before a crash.
func TestNodeStopsIfItHoldsAShardThatItsObsoleteTopologyLacks(t *testing.T) {
	c := startFormerVoters(t, 3)
	child := replica.BootstrapOptions{Group: 2, Voters: []replica.ID{replica.InitialID(1), replica.InitialID(2), replica.InitialID(3)}}
	var exitErrors []string
	for id := uint32(1); id <= 3; id++ {
		c.nodes[id].agent.host.Bootstrap(child, c.check)
		c.nodes[id].OnExit = func(err error) { exitErrors = append(exitErrors, err.Error()) }
	}
	c.RunFor(time.Second)
	c.startPresentVoters()
	if c.RunFor(10 * time.Second); len(exitErrors) != 3 || !strings.Contains(exitErrors[0], "has split or merged shards") {
		t.Errorf("exit errors %q, expected one about the split from each of nodes 1 to 3", exitErrors)
	}
}

func TestSplitIsDetectedAfterABranchOfAnEarlierRelease(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 1, 3)
	p.plan()
	fork := &meridianv1.TopologyBranch{Version: p.Version}
	p.advance()
	if p.editGroup(1).Placement = []uint32{3, 2, 1}; p.hasChangedShardsSince(fork) {
		t.Error("a new leader counts as a change of the shards")
	}
	p.addChild(p.FindGroup(1), 100, false, "test")
	p.advance()
	if p.applySplit(p.FindGroup(1)); !p.hasChangedShardsSince(fork) {
		t.Error("a completed split does not count as a change of the shards")
	}
	if p.hasChangedShardsSince(&meridianv1.TopologyBranch{Version: p.Version}) {
		t.Error("a split before the branch counts as a change of the shards")
	}
}

// Its certificates would be of keys that the present nodes do not trust.
func TestNodeStopsIfItsObsoleteHistoryHasRotatedTheKeys(t *testing.T) {
	c := startFormerVoters(t, 3)
	agent, exitError := c.nodes[1].agent, error(nil)
	c.nodes[1].OnExit = func(err error) { exitError = err }
	rotated := agent.State().CloneVT()
	rotated.Authority = &meridianv1.AuthorityState{Step: 2, Version: rotated.Version}
	agent.state.Store(rotated)
	agent.CompareTopology(c.nodes[6].agent.State().GetChanges(0))
	if c.RunFor(time.Second); exitError == nil || !strings.Contains(exitError.Error(), "has rotated the keys") {
		t.Errorf("node 1 exited with %v, expected an error about the rotation", exitError)
	}
}

func TestRebootedNodeTakesNoKeysOfAnotherHistory(t *testing.T) {
	settings, keys := &meridianv1.ClusterSettings{ClientAddresses: []string{"node1:7400"}}, &meridianv1.AuthorityState{Step: 2}
	newBranches := func(version uint64, time int64) []*meridianv1.TopologyBranch {
		return []*meridianv1.TopologyBranch{{Version: version, LogIndex: 30, ConfigurationIndex: 1, Time: time}}
	}
	for name, test := range map[string]struct {
		own, other []*meridianv1.TopologyBranch
		isTaken    bool
	}{
		"a later version":               {nil, nil, true},
		"a later version with a branch": {nil, newBranches(20, 1), true},
		"the present history":           {newBranches(10, 1), nil, true},
		"an obsolete history":           {nil, newBranches(10, 1), false},
		"a history that is in conflict": {newBranches(10, 1), newBranches(10, 2), false},
	} {
		own := State{&meridianv1.Topology{Version: 20, Settings: settings, Branches: test.own}}
		if selected := own.SelectAuthority(&meridianv1.Topology{Version: 50, Branches: test.other, Authority: keys}); (selected != nil) != test.isTaken {
			t.Errorf("%s: keys %v, expected any: %t", name, selected, test.isTaken)
		}
	}
}
