package topology

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

var siteSeedCount = flag.Uint64("site-seeds", 3, "the number of seeds of TestNoVoterSetDependsOnASite")

// startClusterInSites forms a cluster with a node, in a rack of its own, for each letter of sites. It returns once the shards are placed.
func startClusterInSites(t *testing.T, sites string, shardCount int) *testCluster {
	c := startFormingClusterInSites(t, sites, len(sites), shardCount)
	if !c.RunUntil(func() bool { return len(c.findAgent().State().Groups[0].Placement) > 0 }, time.Minute) {
		t.Fatal("the shards were not placed")
	}
	return c
}

// startFormingClusterInSites is startClusterInSites for `meridian init --nodes initialNodeCount`, and returns once all nodes have joined.
func startFormingClusterInSites(t *testing.T, sites string, initialNodeCount, shardCount int) *testCluster {
	const replicaCount = 3
	joins := make([]*meridianv1.JoinRequest, len(sites))
	for index := range joins {
		joins[index] = newTestJoin(index, len(sites))
		joins[index].Location.Site = sites[index : index+1]
	}
	c := newEmptyCluster(t)
	unformed, err := NewUnformedState(newTestSettings(initialNodeCount, shardCount, replicaCount), nil)
	c.check(err)
	formation := NewFormation(unformed, "formation", joins[0])
	for _, join := range joins[1:replicaCount] {
		_, err := formation.AddJoin(join)
		c.check(err)
	}
	initial, _ := formation.BuildState()
	for index, join := range joins[:replicaCount] {
		c.registerNode(uint32(index+1), join.Location, initial).incarnation = join.Incarnation
		c.startNode(uint32(index + 1))
	}
	for _, join := range joins[replicaCount:] {
		c.joinNode(join.Location)
	}
	return c
}

// checkVoterSets fails if a leader has a voter set with half of its voters in one site.
func (c *testCluster) checkVoterSets() {
	c.t.Helper()
	for _, node := range c.nodes {
		if node.agent == nil || node.agent.host == nil {
			continue
		}
		for _, group := range node.agent.host.Status().Groups {
			for _, isOutgoingSet := range []bool{false, true} {
				var sites []string
				for _, member := range group.Members {
					if !member.IsLearner && (isOutgoingSet && !member.IsJoining || !isOutgoingSet && !member.IsLeaving) {
						sites = append(sites, c.nodes[uint32(member.Replica.Node())].location.Site)
					}
				}
				slices.Sort(sites)
				half := (len(sites) + 1) / 2
				for index := half - 1; index < len(sites) && group.State == replica.StateLeader; index++ {
					if sites[index] == sites[index-half+1] {
						c.t.Fatalf("at %v, group %d has a voter set in the sites %v", c.Now(), group.Group, sites)
					}
				}
			}
		}
	}
}

// runWithSiteChecks checks the voter sets after each event.
func (c *testCluster) runWithSiteChecks(duration time.Duration) {
	c.t.Helper()
	c.RunUntil(func() bool {
		c.checkVoterSets()
		return false
	}, duration)
}

func TestShardsArePlacedOnlyOnceTheTopologyGroupSurvivesEachSite(t *testing.T) {
	c := startClusterInSites(t, "xxyyzz", 2)
	c.runWithSiteChecks(5 * time.Second)
	c.waitUntilSettled(time.Minute)
}

// Node 4 is the target of the topology group's move to the third site. Node 5 joins after its death, in that site or in another.
func TestNewClusterReplacesTheDeadTargetOfItsFirstMove(t *testing.T) {
	for _, site := range []string{"z", "y"} {
		c := startFormingClusterInSites(t, "xxyz", 4, 2)
		if !c.RunUntil(func() bool { return slices.Contains(c.nodes[1].agent.State().FindGroup(topologyGroupID).Placement, 4) }, time.Minute) {
			t.Fatal("node 4 did not become the target of a move")
		}
		c.nodes[4].Kill()
		location := newLocation(4, 5)
		location.Site = site
		c.joinNode(location)
		hasShards := func() bool { return len(c.findAgent().State().Groups[0].Placement) > 0 }
		if isPlaced := c.RunUntil(hasShards, testDeadNodeTimeout/2); isPlaced != (site == "z") {
			t.Fatalf("node 5 is in site %s: the shards are placed: %t, expected that only with a live node in each site", site, isPlaced)
		} else if !isPlaced {
			if status := c.getStatus(); !hasWarning(status, "the shards also wait until the topology group") {
				t.Errorf("warnings %q, expected one that names the topology group", status.Warnings)
			}
			c.startNode(4)
			c.waitUntilSettled(time.Minute)
		}
		c.runWithSiteChecks(time.Second)
	}
}

func TestNewClusterReplacesATargetThatDiesAsAVoter(t *testing.T) {
	c := startFormingClusterInSites(t, "xxyz", 4, 2)
	isVoter := func() bool {
		groups := c.nodes[1].agent.host.Status().Groups
		return len(groups) > 0 && slices.ContainsFunc(groups[0].Members, func(member replica.MemberStatus) bool { return member.Replica.Node() == 4 && !member.IsLearner })
	}
	if !c.RunUntil(isVoter, time.Minute) {
		t.Fatal("node 4 did not become a voter")
	}
	c.nodes[4].Kill()
	location := newLocation(4, 5)
	location.Site = "z"
	c.joinNode(location)
	if !c.RunUntil(func() bool { return len(c.findAgent().State().Groups[0].Placement) > 0 }, testDeadNodeTimeout/2) {
		t.Fatal("the shards were not placed")
	}
	if placement := c.findAgent().State().FindGroup(topologyGroupID).Placement; !slices.Contains(placement, 5) {
		t.Errorf("the topology group is placed on %v, expected node 5 in place of node 4", placement)
	}
}

// Each step is a command of an operator, during which one node may be down for less than the dead node timeout.
func TestNoVoterSetDependsOnASite(t *testing.T) {
	for seed := range *siteSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, c := rand.New(rand.NewPCG(seed, 0)), startClusterInSites(t, "xyzxyzx", 4)
			c.waitUntilSettled(time.Minute)
			replicaCount, drainedNode := uint32(3), uint32(0)
			for range 8 {
				stoppedNode, isStopped := 1+random.Uint32N(7), random.IntN(3) > 0
				if isStopped {
					c.nodes[stoppedNode].Kill()
					c.runWithSiteChecks(3 * time.Second)
				}
				switch {
				case random.IntN(2) == 0:
					replicaCount = 8 - replicaCount
					c.changePolicy(&meridianv1.PlacementPolicy{ReplicaCount: replicaCount})
				case drainedNode == 0:
					drainedNode = 1 + random.Uint32N(7)
					if c.setNodeState(drainedNode, meridianv1.NodeState_NODE_STATE_DRAINING) != nil {
						drainedNode = 0
					}
				default:
					c.check(c.setNodeState(drainedNode, meridianv1.NodeState_NODE_STATE_ACTIVE))
					drainedNode = 0
				}
				if c.runWithSiteChecks(2 * time.Second); isStopped {
					c.startNode(stoppedNode)
				}
				c.runWithSiteChecks(10 * time.Second)
				c.waitUntilSettled(time.Minute)
			}
		})
	}
}
