package topology

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const revokedID = 77

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func newPutRequest(credential *meridianv1.Credential) *meridianv1.TopologyRequest {
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_PutCredential{PutCredential: credential}}
}

func (c *testCluster) revokeCredential() {
	c.t.Helper()
	_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: revokedID, Role: meridianv1.Role_ROLE_SERVICE, Revoked: true}))
	c.check(err)
}

func (c *testCluster) hasRevocation(id uint32) bool {
	return findRecord(c.nodes[id].agent.State().Credentials, getCredentialKey, revokedID).GetCredential().GetRevoked()
}

func (c *testCluster) waitForRevocation(id uint32, timeout time.Duration) {
	c.t.Helper()
	if !c.RunUntil(func() bool { return c.hasRevocation(id) }, timeout) {
		c.t.Fatalf("node %d lacks the revocation after %v, and has version %d", id, timeout, c.nodes[id].agent.State().Version)
	}
}

// emptyNode drains or removes the node, and waits until it has deleted its replicas.
func (c *testCluster) emptyNode(id uint32, state meridianv1.NodeState) {
	c.t.Helper()
	c.check(c.setNodeState(id, state))
	if !c.RunUntil(func() bool { return len(c.nodes[id].agent.host.Status().Groups) == 0 }, time.Minute) {
		c.t.Fatalf("node %d still has replicas", id)
	}
	c.RunFor(2 * time.Second)
}

func TestFirstNodeWithDamagedFilesCatchesUpAndCreatesNothing(t *testing.T) {
	for _, isLogLost := range []bool{false, true} {
		c := startTestCluster(t, 4, 2, 3)
		c.revokeCredential()
		c.emptyNode(1, meridianv1.NodeState_NODE_STATE_DRAINING)
		first := c.nodes[1]
		first.Kill()
		c.check(first.Disk().FlipBit("/topology", 20))
		if isLogLost {
			c.check(first.Disk().Files().RemoveAll("/replicas"))
		}
		c.Partition(1)
		c.startNode(1)
		c.RunFor(5 * time.Second)
		if groups := first.agent.host.Status().Groups; len(groups) > 0 {
			t.Errorf("isLogLost %t: node 1 has the replicas %+v, expected none", isLogLost, groups)
		}
		c.Heal()
		c.waitForRevocation(1, time.Second)
	}
}

func TestNodeCatchesUpAfterAllThatItKnewWereReplaced(t *testing.T) {
	c := startTestCluster(t, 4, 2, 3)
	c.emptyNode(4, meridianv1.NodeState_NODE_STATE_DRAINING)
	c.nodes[4].Kill()
	for index := 6; index < 9; index++ {
		c.joinNode(newLocation(index, 3))
	}
	for id := uint32(1); id <= 3; id++ {
		c.emptyNode(id, meridianv1.NodeState_NODE_STATE_REMOVING)
		c.nodes[id].Kill()
	}
	c.revokeCredential()
	c.startNode(4)
	c.waitForRevocation(4, time.Second)
}

// listOutsiders returns the nodes that do not host the topology group, and those that do.
func (c *testCluster) listOutsiders() (outsiders []uint32, hosts []platform.NodeID) {
	state := c.findAgent().State()
	for _, node := range state.Nodes {
		if !isHost(state.FindGroup(topologyGroupID), node.Id) {
			outsiders = append(outsiders, node.Id)
		}
	}
	return outsiders, ListHosts(state.FindGroup(topologyGroupID))
}

func TestNodeThatIsCutOffFromTheTopologyGroupAsksItsPeers(t *testing.T) {
	c := startTestCluster(t, 9, 3, 3)
	outsiders, _ := c.listOutsiders()
	cutOff, informed := outsiders[0], outsiders[1]
	for id := range c.nodes {
		if id != informed && id != cutOff {
			c.BlockLink(platform.NodeID(id), platform.NodeID(cutOff))
		}
	}
	c.revokeCredential()
	c.waitForRevocation(cutOff, 1500*time.Millisecond)
}

func TestRevocationIsCachedWithoutDelay(t *testing.T) {
	c := startTestCluster(t, 4, 2, 3)
	// This change starts the interval in which no other is written.
	_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: 1, Role: meridianv1.Role_ROLE_READER}))
	c.check(err)
	c.RunUntil(func() bool {
		payload, _ := ReadFile(c.nodes[4].Disk().Files(), "/topology")
		return slices.Equal(payload, encodeMessage(c.nodes[4].agent.State()))
	}, time.Minute)
	c.revokeCredential()
	c.RunFor(50 * time.Millisecond)
	c.nodes[4].PowerOff()
	c.Partition(4)
	c.startNode(4)
	c.waitForRevocation(4, 0)
}

func TestCacheOfAnotherClusterIsIgnored(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	foreign, err := NewInitialState(&meridianv1.ClusterSettings{ClusterId: "other", ReplicaCount: 3, InitialNodeCount: 3, InitialShardCount: 8},
		[]*meridianv1.NodeLocation{nil}, nil)
	c.check(err)
	foreign.Version = 1_000_000
	c.nodes[3].Kill()
	c.check(WriteFile(c.nodes[3].Disk().Files(), "/topology", encodeMessage(foreign)))
	c.startNode(3)
	c.RunFor(5 * time.Second)
	for id, node := range c.nodes {
		if state := node.agent.State(); len(state.Shards()) != 2 || state.Version >= foreign.Version {
			t.Errorf("node %d has version %d with %d shards, expected 2 shards", id, state.Version, len(state.Shards()))
		}
	}
}

func TestFailedSyncOfTheCacheStopsTheNode(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	var exitError error
	c.nodes[1].OnExit = func(err error) { exitError = err }
	c.nodes[1].Disk().FailNextSync(func(path string) bool { return strings.HasPrefix(path, "/topology") })
	c.revokeCredential()
	if !c.RunUntil(func() bool { return exitError != nil }, 5*time.Second) {
		t.Fatal("the node runs after a failed fsync")
	}
}

// idleHost has no replicas.
type idleHost struct{ Host }

func (idleHost) Status() replica.Status                          { return replica.Status{} }
func (idleHost) SetPlacement(replica.GroupID, []platform.NodeID) {}

// silentNetwork drops every frame.
type silentNetwork struct{ platform.Network }

func (silentNetwork) Send(platform.NodeID, platform.Service, ...[]byte) bool { return false }

func TestAgentWorksWhileTheWriteOfTheCacheHangs(t *testing.T) {
	initial, err := NewInitialState(&meridianv1.ClusterSettings{ReplicaCount: 3, InitialNodeCount: 3, InitialShardCount: 1}, []*meridianv1.NodeLocation{nil}, nil)
	if err != nil {
		t.Fatal(err)
	}
	runtime, hung, released, versions := platform.NewSystem(func(err error) { t.Error(err) }), make(chan struct{}, 16), make(chan struct{}), make(chan uint64, 2)
	defer runtime.Stop()
	defer close(released)
	agent := NewAgent(Options{
		NodeID: 2, Runtime: runtime, Network: silentNetwork{environment.New(1).AddNode(2).Start()}, CachePath: "/topology", Initial: initial,
		Logger: slog.New(slog.DiscardHandler), OnChange: func(state State, _ *meridianv1.Topology) { versions <- state.Version },
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				hung <- struct{}{}
				<-released
			}
			return nil
		})),
	})
	agent.Start(idleHost{})
	for version := uint64(2); version <= 3; version++ {
		agent.receiveFrame(1, encodeMessage(&meridianv1.TopologyMessage{Version: version, Update: &meridianv1.Topology{Version: version, BaseVersion: 1, ActiveVersion: initial.ActiveVersion}}))
		select {
		case <-versions:
		case <-time.After(30 * time.Second):
			t.Fatalf("version %d was not adopted", version)
		}
		if version == 2 {
			<-hung
		}
	}
}
