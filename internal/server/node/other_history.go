package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// historyComparisonInterval is the least time between two announcements of another history, and between two comparisons with one.
const historyComparisonInterval = 2 * time.Second

// historyComparer finds a peer to which another history has given the ID of one of this history's nodes. The lineages would take one of
// the two for a copy, and end it. So the peer is refused before they see it, and the nodes compare topologies at their client addresses.
type historyComparer struct {
	process *process
	// ctx ends with the process.
	ctx    context.Context
	lookup *seedLookup
	// agent is nil until the node has opened its topology.
	agent atomic.Pointer[topology.Agent]
	// Each mutex is held until historyComparisonInterval after its task.
	announcementMutex, comparisonMutex sync.Mutex
}

// checkPeer returns an error if the certificate of node names another join than the topology does.
func (c *historyComparer) checkPeer(node platform.NodeID, connection tls.ConnectionState) error {
	agent, state := c.agent.Load(), c.process.cached
	if agent != nil {
		state = agent.State()
	}
	if presented, expected := auth.GetPeerJoinDigest(connection), state.GetJoinDigest(uint32(node)); presented == "" || expected == "" || presented == expected {
		return nil
	}
	address := auth.GetPeerClientAddress(connection)
	if agent != nil {
		c.startTask(&c.announcementMutex, func() { c.announceHistory(state, node, address) })
	}
	return fmt.Errorf("the node at %s has the ID %d in another history", address, node)
}

// startTask runs task in the background, unless another holds mutex.
func (c *historyComparer) startTask(mutex *sync.Mutex, task func()) {
	if mutex.TryLock() {
		go func() {
			task()
			time.AfterFunc(historyComparisonInterval, mutex.Unlock)
		}()
	}
}

// announceHistory has the node at address compare its topology with this node's, and all nodes of state with that node's. Those that joined
// an obsolete history may have no other contact with the present one.
func (c *historyComparer) announceHistory(state topology.State, node platform.NodeID, address string) {
	p := c.process
	p.logger.Error("refused a node to which another history has given the ID of one of this history's nodes; one of the two began on old disks: "+
		"erase no data directory, and see \"An obsolete history\" in docs/operations.md", "other_node", node, "address", address)
	var members []string
	for _, member := range state.Nodes {
		if member.Id != p.identity.Node && member.Location != nil && member.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			members = append(members, member.Location.ClientAddress)
		}
	}
	announce := func(receivers []string, otherAddress string) {
		request := &meridianv1.PeerAddresses{TopologyVersion: state.Version, OtherHistoryAddress: otherAddress}
		c.lookup.askSeeds(c.ctx, receivers, request, rendezvousTimeout, func(string, *meridianv1.PeerAddresses) {})
	}
	// The comparison may end this process, so it comes last.
	announce([]string{address}, p.location.ClientAddress)
	announce(members, address)
	c.compareHistory(address)
}

// compareHistory passes the topology of the node at the client address to the agent, in the background.
func (c *historyComparer) compareHistory(address string) {
	c.startTask(&c.comparisonMutex, func() {
		c.lookup.fetchChanges(c.ctx, []string{address}, &meridianv1.PeerAddresses{}, func(*meridianv1.PeerAddresses) {}, func(whole *meridianv1.Topology) {
			if whole.GetSettings() != nil {
				c.agent.Load().CompareTopology(whole)
			}
		})
	})
}
