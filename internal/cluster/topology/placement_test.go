package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

func (c *testCluster) setPolicy(policy *meridianv1.PlacementPolicy) error {
	_, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetPolicy{SetPolicy: policy}})
	return err
}

func (c *testCluster) changePolicy(policy *meridianv1.PlacementPolicy) {
	c.t.Helper()
	policy.Version = c.getStatus().Policy.GetVersion()
	c.check(c.setPolicy(policy))
}

// declareSite restarts a node with a site.
func (c *testCluster) declareSite(id uint32, site string) {
	c.nodes[id].Kill()
	c.nodes[id].location = c.nodes[id].location.CloneVT()
	c.nodes[id].location.Site = site
	c.startNode(id)
	c.waitUntil(10*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return isSettled(status) && status.Nodes[id-1].Location.Site == site
	})
}

func hasLeadersOn(nodes ...uint32) func(*meridianv1.ClusterStatus) bool {
	return func(status *meridianv1.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool { return !slices.Contains(nodes, shard.Leader) })
	}
}

func TestRunningClusterGetsSitesAndThenSurvivesTheLossOfTheLeadersSite(t *testing.T) {
	c := startTestCluster(t, 3, 6, 3)
	for index := 3; index < 6; index++ {
		c.joinNode(newLocation(index, 6))
	}
	for index, site := range []string{"a", "a", "b", "b", "c", "c"} {
		if index == 1 && (!hasWarning(c.getStatus(), "only some nodes have a site") || !errors.Is(c.setPolicy(&meridianv1.PlacementPolicy{LeaderSites: []string{"a"}}), ErrRefused)) {
			t.Fatal("incomplete sites gave no warning, or were accepted as leader sites")
		}
		c.declareSite(uint32(index+1), site)
	}
	c.changePolicy(&meridianv1.PlacementPolicy{LeaderSites: []string{"a", "c"}})
	c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool {
		return isSettled(status) && hasLeadersOn(1, 2)(status) && len(status.Warnings) == 0
	})
	c.nodes[1].PowerOff()
	c.nodes[2].PowerOff()
	c.waitUntil(6*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return status.TopologyGroup.Leader != 0 && hasLeadersOn(5, 6)(status)
	})
	c.startNode(1)
	c.startNode(2)
	c.waitUntil(30*time.Second, hasLeadersOn(1, 2))

	for expected, change := range map[string]func(*meridianv1.NodeLocation){
		"start it with --site":        func(*meridianv1.NodeLocation) {},
		`rack "rack0" is in site "a"`: func(location *meridianv1.NodeLocation) { location.Site = "b" },
		"without a comma or a space":  func(location *meridianv1.NodeLocation) { location.Site = "a,b" },
	} {
		location := newLocation(6, 6)
		change(location)
		if _, err := c.sendRequest(0, newJoinRequest(location, 100)); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), expected) {
			t.Errorf("join: error %v, expected a refusal with %s", err, expected)
		}
	}
}

func TestStatusNamesASiteThatHoldsAMajority(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	for index, site := range []string{"a", "a", "b"} {
		c.declareSite(uint32(index+1), site)
	}
	if status := c.getStatus(); len(status.Warnings) != 1 || !hasWarning(status, `the loss of site "a" would stop 3 group(s)`) {
		t.Fatalf("warnings %q, expected one about site a", status.Warnings)
	}
}

func TestReplicaCountChangesOnline(t *testing.T) {
	c := startTestCluster(t, 3, 4, 3)
	if err := c.setPolicy(&meridianv1.PlacementPolicy{ReplicaCount: 5}); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "in 3 racks") {
		t.Fatalf("5 replicas in 3 racks: %v", err)
	}
	c.joinNode(newLocation(3, 5))
	c.joinNode(newLocation(4, 5))
	c.changePolicy(&meridianv1.PlacementPolicy{ReplicaCount: 5})
	if status := c.waitUntilSettled(time.Minute); status.FailuresTolerated != 2 || !hasLoads(repeatCount(4, 5), nil)(status) {
		t.Fatalf("status %v, expected 5 replicas of each shard", status)
	}
	// Two nodes that are lost for good leave a cluster of three.
	c.nodes[1].PowerOff()
	c.nodes[2].PowerOff()
	c.waitUntil(10*time.Second, func(status *meridianv1.ClusterStatus) bool {
		return status.Available && status.TopologyGroup.Leader != 0
	})
	c.changePolicy(&meridianv1.PlacementPolicy{ReplicaCount: 3})
	if status := c.waitUntilSettled(time.Minute); status.FailuresTolerated != 1 || !hasLoads([]uint32{0, 0, 4, 4, 4}, nil)(status) {
		t.Fatalf("status %v, expected 3 replicas of each shard on the live nodes", status)
	}
}

func TestPausedClusterFillsANewNodeOnlyOnceResumed(t *testing.T) {
	c := startTestCluster(t, 3, 4, 3)
	pause := &meridianv1.PlacementPolicy{Paused: true}
	c.check(c.setPolicy(pause))
	c.check(c.setPolicy(pause))
	c.joinNode(newLocation(3, 3))
	c.RunFor(10 * time.Second)
	c.waitForLoads(0, []uint32{4, 4, 4, 0}, nil)
	c.changePolicy(&meridianv1.PlacementPolicy{})
	if err := c.setPolicy(pause); !errors.Is(err, ErrRefused) {
		t.Fatalf("a delayed copy of the pause: %v, expected a refusal", err)
	}
	c.waitForLoads(10*time.Second, []uint32{2, 4, 4, 2}, nil)
	if !slices.ContainsFunc(c.getStatus().Shards, func(shard *meridianv1.GroupStatus) bool {
		return strings.Contains(shard.LastChange.GetDescription(), "to node 4: node ")
	}) {
		t.Fatalf("no shard explains its move: %v", c.getStatus().Shards)
	}
}

// planUnderLoad plans tickCount times, with load as the measurement of the first shard.
func (p *planner) planUnderLoad(tickCount int, load *meridianv1.ShardLoad) {
	for range tickCount {
		p.advance()
		for _, node := range p.Nodes {
			p.observer.getReport(node.Id).Usage = &meridianv1.NodeUsage{CoreCount: 8, BusyCores: 2}
		}
		p.findLeaderReport(p.Groups[0]).Load = load
		p.plan()
	}
}

func newShardLoad(commandRate, busyFraction float32, lastSlot uint32) *meridianv1.ShardLoad {
	slots := []*meridianv1.SlotLoad{{LastSlot: 99, Share: 0.45}, {LastSlot: 999, Share: 0.35}, {LastSlot: lastSlot, Share: 0.2}}
	return &meridianv1.ShardLoad{CommandRate: commandRate, BusyFraction: busyFraction, Slots: slots}
}

// One of the four shards is busy, which is no burst of the cluster.
func TestOnlyASustainedLoadSplitsAShardAtItsMedian(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 4, 3)
	p.plan()
	p.planUnderLoad(100, newShardLoad(10_000, 0.1, 4095))
	if p.planUnderLoad(30, newShardLoad(100_000, 1, 4095)); p.Groups[0].Child != nil {
		t.Fatal("a burst of 3 s split the shard")
	}
	if p.planUnderLoad(30, newShardLoad(100_000, 1, 16383)); p.Groups[0].Child != nil {
		t.Fatal("a measurement of other slots split the shard")
	}
	if p.planUnderLoad(1, newShardLoad(100_000, 1, 4095)); p.Groups[0].Child.GetFirstSlot() != 100 || !strings.Contains(p.Groups[0].LastChange.Description, "new shard 5, split at slot 100") {
		t.Fatalf("shard %v, expected a split at slot 100", p.Groups[0])
	}
}

func TestClusterOfThePreviousVersionStoresNoSiteOrPolicyAndIgnoresLoad(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 2, 3)
	p.ActiveVersion, p.RequiredVersion = uint32(clusterversion.Version5-1), uint32(clusterversion.Version5-1)
	p.plan()
	location := newLocation(3, 3)
	location.Site = "a"
	if _, err := p.applyRequest(newJoinRequest(location, 1)); err != nil {
		t.Fatal(err)
	}
	p.planUnderLoad(100, newShardLoad(100_000, 1, 8191))
	p.observer.getReport(4).Location = location
	p.recordLocations()
	if err := p.setPolicy(&meridianv1.PlacementPolicy{Paused: true}); err == nil || !strings.Contains(err.Error(), "finalize-upgrade") {
		t.Errorf("policy: error %v, expected the advice to finalize", err)
	}
	if text := fmt.Sprint(p.Topology); strings.Contains(text, "site") || strings.Contains(text, "last_change") || strings.Contains(text, "child") {
		t.Errorf("the topology has a site, a description or a split: %s", text)
	}
}
