package topology

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func repeatCount(count uint32, nodeCount int) []uint32 {
	return slices.Repeat([]uint32{count}, nodeCount)
}

func TestNewClusterIsBalancedAndThenUnchanged(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		c := startTestCluster(t, 2*replicaCount, 4*replicaCount, replicaCount)
		c.waitForLoads(0, repeatCount(uint32(2*replicaCount), 2*replicaCount), repeatCount(2, 2*replicaCount))
		c.RunFor(time.Second)
		version := c.getStatus().TopologyVersion
		c.RunFor(15 * time.Second)
		if status := c.getStatus(); status.TopologyVersion != version || status.FailuresTolerated != int32(replicaCount/2) || len(status.Warnings) > 0 {
			t.Fatalf("status %v, expected version %d and no warning", status, version)
		}
	}
}

func TestDeadNodeIsReplacedOnlyAfterTheTimeoutAndGetsReplicasBack(t *testing.T) {
	c := startTestCluster(t, 6, 6, 3)
	c.nodes[1].PowerOff()
	c.RunFor(testDeadNodeTimeout - time.Second)
	if status := c.getStatus(); !hasLoads(repeatCount(3, 6), nil)(status) || !status.Available || status.FailuresTolerated != 0 {
		t.Fatalf("status before the timeout: %v", status)
	}
	c.waitUntil(10*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return isSettled(status) && hasLoads([]uint32{0, 3, 3, 6, 3, 3}, nil)(status)
	})
	c.startNode(1)
	c.waitForLoads(30*time.Second, repeatCount(3, 6), repeatCount(1, 6))
}

func TestDeadNodeStaysPlacedIfItsRackHasNoOtherNode(t *testing.T) {
	c := startTestCluster(t, 4, 6, 3)
	c.nodes[2].Kill()
	c.RunFor(2 * testDeadNodeTimeout)
	c.waitForLoads(0, []uint32{3, 6, 6, 3}, []uint32{2, 0, 2, 2})
}

func TestIrreplaceableDeadNodeDoesNotBlockTheReplacementOfAnother(t *testing.T) {
	for _, irreplaceable := range []uint32{2, 5} {
		c := startTestCluster(t, 6, 6, 5)
		c.nodes[irreplaceable].Kill()
		c.nodes[6].Kill()
		c.waitUntil(3*testDeadNodeTimeout, func(status *meridianv1.ClusterStatus) bool { return status.FailuresTolerated == 1 })
	}
}

func TestRestartedNodeLeadsOnlyAfterTheSettleTime(t *testing.T) {
	c := startTestCluster(t, 3, 6, 3)
	c.RunFor(5 * time.Second)
	c.nodes[2].Kill()
	c.waitForLoads(5*time.Second, repeatCount(6, 3), []uint32{3, 0, 3})
	c.startNode(2)
	c.RunFor(testSettleTime - 500*time.Millisecond)
	c.waitForLoads(0, repeatCount(6, 3), []uint32{3, 0, 3})
	c.waitForLoads(5*time.Second, repeatCount(6, 3), repeatCount(2, 3))
}

func TestEmptyNodeAtAKnownAddressReplacesItsPredecessor(t *testing.T) {
	c := startTestCluster(t, 3, 3, 3)
	if _, err := c.sendRequest(0, newJoinRequest(c.nodes[1].location, 1)); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "belongs to node 1") {
		t.Fatalf("join at the address of a live node: %v", err)
	}
	c.nodes[1].Kill()
	successor := c.joinNode(c.nodes[1].location)
	c.waitUntil(testDeadNodeTimeout-2*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return isSettled(status) && len(status.Nodes) == 3 && status.Nodes[2].Id == successor
	})
}

func TestWipedNodeThatKeepsItsIDGetsNewReplicas(t *testing.T) {
	c := startTestCluster(t, 3, 3, 3)
	// While a group lists its initial voters, a wiped one returns under the same ID, as a suspect replica.
	c.RunUntil(func() bool {
		return !slices.ContainsFunc(c.findAgent().State().Groups, func(group *meridianv1.GroupRecord) bool { return len(group.InitialVoters) > 0 })
	}, time.Minute)
	c.nodes[2].PowerOff()
	c.nodes[2].Disk().Wipe()
	c.nodes[2].positions = &replica.MemoryPositionStore{}
	c.startNode(2)
	c.RunFor(2 * time.Second)
	status := c.waitUntilSettled(30 * time.Second)
	for _, shard := range status.Shards {
		if id := replica.ID(shard.Replicas[1].ReplicaId); id.Node() != 2 || id == replica.InitialID(2) {
			t.Fatalf("shard %d has replica %v, expected a new one on node 2", shard.Id, id)
		}
	}
}

func TestAddedNodesGetAnEvenShare(t *testing.T) {
	c := startTestCluster(t, 3, 12, 3)
	for index := 3; index < 12; index++ {
		c.joinNode(newLocation(index, 3))
	}
	c.waitForLoads(30*time.Second, repeatCount(3, 12), repeatCount(1, 12))
}

func TestDrainActivateAndRemove(t *testing.T) {
	c := startTestCluster(t, 4, 4, 3)
	if err := c.setNodeState(2, meridianv1.NodeState_NODE_STATE_DRAINING); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "2 racks") {
		t.Fatalf("drain of the only node of a rack: %v", err)
	}
	for _, step := range []struct {
		state                 meridianv1.NodeState
		expectedReplicaCounts []uint32
	}{
		{meridianv1.NodeState_NODE_STATE_DRAINING, []uint32{0, 4, 4, 4}},
		{meridianv1.NodeState_NODE_STATE_ACTIVE, []uint32{2, 4, 4, 2}},
		{meridianv1.NodeState_NODE_STATE_REMOVING, []uint32{4, 4, 4}},
	} {
		if err := c.setNodeState(1, step.state); err != nil {
			t.Fatal(err)
		}
		c.waitForLoads(20*time.Second, step.expectedReplicaCounts, nil)
	}
	if err := c.setNodeState(1, meridianv1.NodeState_NODE_STATE_ACTIVE); !errors.Is(err, ErrRefused) {
		t.Fatalf("activation of a removed node: %v", err)
	}
	c.RunFor(5 * time.Second)
	if groups := c.nodes[1].agent.host.Status().Groups; len(groups) != 0 {
		t.Fatalf("the removed node still has replicas: %+v", groups)
	}
}

func TestLeadersLeaveASlowDisk(t *testing.T) {
	c := startClusterWithHealthTables(t, 3, 6)
	c.nodes[2].Disk().SyncLatency = 100 * time.Millisecond
	// Each credential is a write to every node's log.
	for id := range uint64(100) {
		if _, err := c.sendRequest(0, newCredentialRequest(id+1, false)); err != nil {
			t.Fatal(err)
		}
		c.RunFor(100 * time.Millisecond)
	}
	c.waitForLoads(0, repeatCount(6, 3), []uint32{3, 0, 3})
	c.nodes[2].Disk().SyncLatency = environment.DefaultSyncLatency
	for id := range uint64(100) {
		if _, err := c.sendRequest(0, newCredentialRequest(id+1, true)); err != nil {
			t.Fatal(err)
		}
	}
	c.waitForLoads(10*time.Second, repeatCount(6, 3), repeatCount(2, 3))
}

func newCredentialRequest(id uint64, revoked bool) *meridianv1.TopologyRequest {
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_PutCredential{PutCredential: &meridianv1.Credential{Id: id, Revoked: revoked}}}
}

func TestRevocationIsPermanentAndCachedByEveryNode(t *testing.T) {
	c := startTestCluster(t, 6, 1, 3)
	for _, revoked := range []bool{false, true, false} {
		if _, err := c.sendRequest(0, newCredentialRequest(7, revoked)); err != nil {
			t.Fatal(err)
		}
	}
	c.RunFor(2 * time.Second)
	for id := range uint32(6) {
		c.nodes[id+1].PowerOff()
	}
	for id := range uint32(6) {
		c.startNode(id + 1)
		if credentials := c.nodes[id+1].agent.State().Credentials; len(credentials) != 1 || !credentials[0].Credential.Revoked {
			t.Fatalf("node %d starts with the credentials %v", id+1, credentials)
		}
	}
}

func TestJoinIsIdempotentAndValidated(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	for range 2 {
		if response, err := c.sendRequest(0, newJoinRequest(newLocation(3, 3), 99)); err != nil || response.CreatedId != 4 {
			t.Fatalf("response %v, error %v, expected node 4", response, err)
		}
	}
	for expected, location := range map[string]*meridianv1.NodeLocation{
		`machine "machine0" is in rack "rack0"`: {PeerAddress: "a:1", ClientAddress: "a:2", Machine: "machine0", Rack: "rack1"},
		`peer address "a"`:                      {PeerAddress: "a", ClientAddress: "a:2", Machine: "m", Rack: "r"},
		`rack ""`:                               {PeerAddress: "a:1", ClientAddress: "a:2", Machine: "m"},
	} {
		if _, err := c.sendRequest(0, newJoinRequest(location, 100)); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected a refusal with %s", err, expected)
		}
	}
}

func TestStatusAsksForTheDiskConfirmationThatRestoresAMajority(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	for id := range uint32(3) {
		c.nodes[id+1].PowerOff()
		c.nodes[id+1].positions = &replica.MemoryPositionStore{}
	}
	c.startNode(2)
	c.startNode(3)
	c.RunFor(10 * time.Second)
	status := c.getStatus()
	if warnings := strings.Join(status.Warnings, "\n"); status.Available || status.FailuresTolerated >= 0 || !strings.Contains(warnings, "meridian node confirm-disk 2") {
		t.Fatalf("status with two suspect nodes and a lost one: %v", status)
	}
	for _, id := range []uint32{2, 3} {
		if _, err := c.sendRequest(id, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_ConfirmDisk{ConfirmDisk: true}, Incarnation: c.nodes[id].agent.incarnation}); err != nil {
			t.Fatal(err)
		}
	}
	c.waitUntil(5*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return status.Available && status.TopologyGroup.Leader != 0
	})
}

func TestChildSurvivesARebootAlthoughAVoterSkippedTheSplit(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	c.RunFor(time.Second)
	split := &meridianv1.TopologyRequest_SplitShard{SplitShard: &meridianv1.GroupRecord{Id: 1, LastSlot: command.SlotCount - 1}}
	if _, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: split}); err != nil || !c.RunUntil(func() bool { return c.splitMetadata != nil }, time.Minute) {
		t.Fatalf("the split was not proposed; error %v", err)
	}
	parent, index := replica.GroupID(1), c.getStatus().Shards[0].CommitIndex
	for _, id := range []uint32{1, 2} {
		exported := &machine{files: c.nodes[id].agent.options.FS, agent: c.nodes[id].agent, state: State{&meridianv1.Topology{}}}
		exported.saved = exported.encodeCheckpoint(replica.Checkpoint{})
		if err := exported.writeCheckpoint("/child"); err != nil {
			t.Fatal(err)
		}
		c.nodes[id].agent.BootstrapChild(replica.BootstrapOptions{Group: 2, Parent: &parent, Directory: "/child", Index: index}, c.splitMetadata, func() {})
	}
	c.RunFor(500 * time.Millisecond)
	for id := range uint32(3) {
		c.nodes[id+1].PowerOff()
		c.nodes[id+1].positions = &replica.MemoryPositionStore{}
	}
	for id := range uint32(3) {
		c.startNode(id + 1)
	}
	c.waitUntil(30*time.Second, func(status *meridianv1.ClusterStatus) bool { return isSettled(status) && len(status.Shards) == 2 })
}

func TestClusterConvergesOnALossyNetworkWithRestarts(t *testing.T) {
	c := startTestCluster(t, 3, 6, 3)
	c.SetConditions(environment.Conditions{
		MaxDelay: 10 * time.Millisecond, LossProbability: 0.05, DuplicateProbability: 0.05, LongDelayProbability: 0.01, MaxLongDelay: 2 * time.Second,
	})
	for index := 3; index < 6; index++ {
		c.joinNode(newLocation(index, 3))
	}
	for range 10 {
		id := uint32(1 + c.Random().IntN(6))
		c.nodes[id].Kill()
		c.RunFor(c.DrawDuration(0, 2*testDeadNodeTimeout))
		c.startNode(id)
		c.RunFor(c.DrawDuration(0, 2*time.Second))
	}
	c.SetConditions(environment.DefaultConditions)
	c.waitForLoads(time.Minute, repeatCount(3, 6), repeatCount(1, 6))
}
