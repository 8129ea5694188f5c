package detour_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/detour"
)

// startDetouredPair returns a cluster in which node 2 watches the nodes 1 and 3, and reaches node 3 only through a relay.
func startDetouredPair(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.networks[2].WatchLinks([]platform.NodeID{1, 3})
	c.BlockLink(3, 2)
	return c
}

// expectConfirmedRelays fails unless, after 10 s and for 20 s, node 2 lists expected for node 3 and counts no node as unreachable.
func (c *testCluster) expectConfirmedRelays(expected ...platform.NodeID) {
	c.t.Helper()
	c.RunFor(10 * time.Second)
	for range 200 {
		c.RunFor(100 * time.Millisecond)
		if relays := c.networks[2].ListConfirmedRelays(3); !slices.Equal(relays, expected) {
			c.t.Fatalf("confirmed relays %v at %v, expected %v", relays, c.Now(), expected)
		}
		if c.networks[2].HasUnreachablePeer() || c.networks[2].IsInMinority() {
			c.t.Fatalf("node 2 counts a silent candidate as unreachable at %v", c.Now())
		}
	}
}

// restartNetwork starts a process for node that exchanges no frames by itself.
func (c *testCluster) restartNetwork(node platform.NodeID, members ...platform.NodeID) {
	process := c.nodes[node].Start()
	c.networks[node] = detour.NewNetwork(node, process, process, slog.New(slog.DiscardHandler))
	c.networks[node].SetMembers(members)
}

func TestRelayWithACutIdleLinkIsNotConfirmed(t *testing.T) {
	for _, cut := range []nodePair{{4, 2}, {2, 4}, {4, 3}, {3, 4}} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			c := startDetouredPair(t)
			c.expectConfirmedRelays(1, 4, 5, 6)
			c.BlockLink(cut.source, cut.destination)
			c.expectConfirmedRelays(1, 5, 6)
			c.Heal()
			c.expectConfirmedRelays()
		})
	}
}

func TestRelayThatNeedsADetourOfItsOwnIsNotConfirmed(t *testing.T) {
	for _, end := range []platform.NodeID{2, 3} {
		c := startDetouredPair(t)
		c.networks[4].WatchLinks([]platform.NodeID{end})
		c.BlockLink(4, end)
		c.expectConfirmedRelays(1, 5, 6)
	}
}

func TestSilentCandidatesDoNotCountTowardIsolation(t *testing.T) {
	c := startDetouredPair(t)
	c.expectConfirmedRelays(1, 4, 5, 6)
	for _, candidate := range []platform.NodeID{4, 5, 6} {
		c.BlockLink(2, candidate)
	}
	c.expectConfirmedRelays(1)
}

func TestRestartedRelayIsConfirmedAgain(t *testing.T) {
	c := startDetouredPair(t)
	c.expectConfirmedRelays(1, 4, 5, 6)
	c.nodes[6].Kill()
	c.expectConfirmedRelays(1, 4, 5)
	// The new process has only node 3 as a peer.
	c.restartNetwork(6, 3, 6)
	c.expectConfirmedRelays(1, 4, 5, 6)
}

// Only the last of 40 further peers is in a rack of its own.
func TestRelayOfEachRackStaysConfirmedAmongManyPeers(t *testing.T) {
	const lastNode = nodeCount + 40
	c := startDetouredPair(t)
	var members []platform.NodeID
	for node := platform.NodeID(1); node <= lastNode; node++ {
		if members = append(members, node); node > nodeCount {
			c.nodes[node] = c.AddNode(node)
			c.restartNetwork(node, 3, node)
			c.networks[2].Send(node, platform.ServiceHealth, []byte{0})
		}
	}
	c.networks[2].SetMembers(members)
	c.networks[2].GetRack = func(node platform.NodeID) string { return fmt.Sprint(node == lastNode) }
	c.RunFor(15 * time.Second)
	for range 200 {
		c.RunFor(100 * time.Millisecond)
		if relays := c.networks[2].ListConfirmedRelays(3); !slices.Contains(relays, lastNode) || len(relays) < 2 || len(relays) > 35 {
			t.Fatalf("confirmed relays %v at %v, expected node %d and the candidates of at most three rounds", relays, c.Now(), lastNode)
		}
	}
}
