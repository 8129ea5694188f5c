package replica

import (
	"fmt"
	"testing"
	"time"
)

// newClusterWithEntriesOnAFailedFollower returns a cluster in which only node 1 is intact. It is down, has an uncommitted entry,
// and lacks several appends that only the failed replica of node 3 has retained. Node 2 leads with latent damage.
func newClusterWithEntriesOnAFailedFollower(t *testing.T, seed uint64) *testCluster {
	c := newTestCluster(t, seed, 3, 3)
	c.RunFor(time.Second)
	intact, leader, failed := c.nodes[0], c.nodes[1], c.nodes[2]
	intact.machines[testGroup].group.Propose(intact.getLeadership(), []byte("uncommitted"))
	leader.Kill()
	failed.Kill()
	c.RunFor(50 * time.Millisecond)
	intact.Kill()
	c.tuning.MaxLogBytes = 256 << 10
	c.startNodes(leader)
	c.tuning.MaxLogBytes = 32 << 20
	c.startNodes(failed)
	c.writeLogBytes(testGroup, 6*maxAppendBytes)
	c.RunFor(time.Second)
	leader.reportLatentDamage()
	failed.reportCorruption()
	c.RunFor(time.Second)
	c.writeValues(1)
	return c
}

func TestFetchOfReleasedEntriesSurvivesARestartOfAnyNode(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newClusterWithEntriesOnAFailedFollower(t, seed)
			intact, restarted := c.nodes[0], c.nodes[seed%3]
			c.startNodes(intact)
			c.waitUntil("node 1 has fetched entries", func() bool {
				g := intact.host.groupsByID[testGroup]
				return g != nil && g.lastEntry.index > 20
			})
			c.RunFor(c.DrawDuration(0, 5*time.Millisecond))
			if seed%2 == 0 {
				restarted.Kill()
			} else {
				c.cutPower(restarted)
			}
			if restarted != intact {
				c.flipCheckpointBit(restarted)
			}
			c.startNodes(restarted)
			c.waitUntilRebuilt(c.nodes[1])
			c.waitUntilRepaired()
		})
	}
}

func TestDamagedLeaderServesWhileTheIntactReplicaHasNoSpaceForFetchedEntries(t *testing.T) {
	c := newClusterWithEntriesOnAFailedFollower(t, 1)
	intact, leader := c.nodes[0], c.nodes[1]
	expected := leader.getLeadership()
	intact.isWaitingForSpace = true
	c.startNodes(intact)
	c.RunFor(10 * time.Second)
	if c.writeValues(10); leader.getLeadership() != expected {
		t.Fatalf("the leadership of node 2 is %d, expected %d", leader.getLeadership(), expected)
	}
	intact.isWaitingForSpace = false
	c.waitUntilRebuilt(leader)
	c.waitUntilRepaired()
}

// Only node 4 has the first entries that node 5 lacks, and only node 3 has those between the end of that log and the leader's.
func TestIntactReplicaCatchesUpFromTwoOverlappingLogs(t *testing.T) {
	c := newTestCluster(t, 1, 5, 5)
	leader, earlier, intact := c.nodes[0], c.nodes[3], c.nodes[4]
	c.RunFor(time.Second)
	for _, n := range c.nodes {
		n.Kill()
	}
	for index, maxLogBytes := range []int64{256 << 10, 256 << 10, 1 << 20, 8 << 20} {
		c.tuning.MaxLogBytes = maxLogBytes
		c.startNodes(c.nodes[index])
	}
	c.writeValues(300)
	c.damageCheckpoints(earlier)
	c.writeValues(150)
	c.RunFor(time.Second)
	leader.reportLatentDamage()
	c.nodes[1].reportCorruption()
	c.nodes[2].reportCorruption()
	c.RunFor(time.Second)
	c.writeValues(1)
	c.startNodes(earlier, intact)
	if err := c.checkCatchUp(intact); err != nil {
		t.Fatal(err)
	}
	c.waitUntilRebuilt(leader)
	c.waitUntilRepaired()
}
