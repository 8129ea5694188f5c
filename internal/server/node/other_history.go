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
	// offerMutexes holds such a *sync.Mutex for each node of offerTopology.
	offerMutexes sync.Map
}

func (p *process) newHistoryComparer(ctx context.Context) *historyComparer {
	lookup := p.newSeedLookup()
	lookup.askSeed = func(ctx context.Context, seed string, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error) {
		response, err := p.askSeed(ctx, seed, request)
		if err != nil && ctx.Err() == nil && auth.GetPhase(p.authority.GetStep()) == auth.PhaseOverlapping {
			return callSeed(ctx, p.authority.DialEarlierMember, seed, request)
		}
		return response, err
	}
	return &historyComparer{process: p, ctx: ctx, lookup: lookup}
}

// offerTopology has node compare its topology with this one's, after a failed handshake. If only one of them has begun a rotation of the
// keys, they cannot be peers, and old disks would never learn of the present voters. Both still trust the earlier keys at the client port.
func (c *historyComparer) offerTopology(node platform.NodeID) {
	agent := c.agent.Load()
	if agent == nil {
		return
	}
	state := agent.State()
	record := state.FindNode(uint32(node))
	if record.GetLocation() == nil || record.State == meridianv1.NodeState_NODE_STATE_REMOVED {
		return
	}
	mutex, _ := c.offerMutexes.LoadOrStore(node, &sync.Mutex{})
	c.startTask(mutex.(*sync.Mutex), func() {
		c.sendAddress(state, []string{record.Location.ClientAddress}, c.process.location.ClientAddress)
	})
}

// sendAddress has the nodes at the client addresses receivers call compareHistory with address.
func (c *historyComparer) sendAddress(state topology.State, receivers []string, address string) {
	request := &meridianv1.PeerAddresses{TopologyVersion: state.Version, OtherHistoryAddress: address}
	c.lookup.askSeeds(c.ctx, receivers, request, rendezvousTimeout, func(string, *meridianv1.PeerAddresses) {})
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

// announceHistory has the node at address compare its topology with this node's, and does the reverse.
func (c *historyComparer) announceHistory(state topology.State, node platform.NodeID, address string) {
	p := c.process
	p.logger.Error("refused a node to which another history has given the ID of one of this history's nodes; one of the two began on old disks: "+
		"erase no data directory, and see \"An obsolete history\" in docs/operations.md", "other_node", node, "address", address)
	// The comparison may end this process, so it comes last.
	c.sendAddress(state, []string{address}, p.location.ClientAddress)
	c.compareHistory(address)
}

// compareHistory passes the topology of the node at the client address to the agent, in the background. If the node's own history may be
// obsolete, it first has all nodes of that do the same: those that joined it may have no other contact with the present one.
func (c *historyComparer) compareHistory(address string) {
	c.startTask(&c.comparisonMutex, func() {
		c.lookup.fetchChanges(c.ctx, []string{address}, &meridianv1.PeerAddresses{}, func(*meridianv1.PeerAddresses) {}, func(whole *meridianv1.Topology) {
			if whole.GetSettings() == nil {
				return
			}
			agent := c.agent.Load()
			if state := agent.State(); state.MayBeObsolete(whole) {
				c.sendAddress(state, c.listOtherMembers(state), address)
			}
			agent.CompareTopology(whole)
		})
	})
}

// listOtherMembers returns client addresses.
func (c *historyComparer) listOtherMembers(state topology.State) (members []string) {
	for _, member := range state.Nodes {
		if member.Id != c.process.identity.Node && member.Location != nil && member.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			members = append(members, member.Location.ClientAddress)
		}
	}
	return members
}
