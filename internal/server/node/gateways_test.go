package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestClientsSpreadToANewNodeAndLeaveADrainedOne(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.startPayments()
	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	// These clients are idle, and know only the node that will be drained.
	drained := c.Nodes()[0]
	credentials.Addresses = []string{drained.ClientAddress}
	clients := []*client.Client{c.ledger}
	for range 100 {
		ledger, err := client.Dial(c.ctx, client.Options{Credentials: credentials})
		c.check(err)
		t.Cleanup(ledger.Close)
		clients = append(clients, ledger)
	}
	waitUntilUsed := func(node *localcluster.Node, expected bool) {
		for slices.ContainsFunc(clients, func(ledger *client.Client) bool { return ledger.Address() == node.ClientAddress }) != expected {
			c.check(c.ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	added, err := c.AddNode("rack1")
	c.check(err)
	waitUntilUsed(added, true)
	c.expectOutput("may be stopped", "node", "drain", "1")
	waitUntilUsed(drained, false)
	c.check(drained.Kill())
	c.check(added.Kill())
	for _, ledger := range clients {
		_, err := ledger.GetBalance(c.ctx, 1, currency)
		c.check(err)
	}
	c.checkBalances()
}
