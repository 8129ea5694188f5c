package routing_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestLeaderThatIsCutOffReportsNoQuorumWithinTheLimit(t *testing.T) {
	const resignDelay, maxWait = 800 * time.Millisecond, 1500 * time.Millisecond
	c := newTestCluster(t, 1)
	c.nodes[1].Kill()
	c.Partition(1)
	process := c.nodes[1].Start()
	router := routing.NewRouter(routing.Options{NodeID: 1, Runtime: process, Network: process, IsIsolated: func() bool { return true }}, command.NewSlotMap(1))
	c.routers[1] = router
	router.SetPlacement(1, replicaIDs)
	router.SetServer(1, c.servers[1])
	c.electLeader(1)
	c.RunFor(resignDelay)
	c.servers[1].isLeader = false
	router.SetLocalLeader(1, 0, c.term)
	c.expectReply(c.submit(1, routing.Call{}), reply{status: routing.StatusNoQuorum}, maxWait-resignDelay)
}

func TestRouterFindsALeaderOfAnEarlierTermAfterAnObsoleteHistoryHasEnded(t *testing.T) {
	c := newTestCluster(t, 1)
	c.term = 8
	c.electLeader(1)
	c.servers[1].isLeader = false
	c.routers[1].SetLocalLeader(1, 0, c.term)
	c.term = 3
	c.electLeader(2, 1)
	c.RunFor(3 * time.Second)
	c.expectReply(c.submit(1, routing.Call{}), reply{status: routing.StatusAnswered, payload: "2:0"}, time.Second)
}
