package routing_test

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// With 128 shards, a leader's probes leave a route unused for 6.4 s. Until the router notices the loss, actions are handed off.
func TestKnownIssueIdleRouteKeepsLostLeader(t *testing.T) {
	c := newTestCluster(t, 1)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, 10*time.Millisecond)
	c.nodes[1].PowerOff()
	c.nodes[2].PowerOff()
	c.RunFor(3 * time.Second)
	var violation error
	if c.routers[gatewayID].GetLeader(1) == 1 {
		violation = errors.New("the route names node 1 as the leader 3 s after its loss")
	}
	knownissue.ExpectFailure(t, violation)
}
