package node

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// rendezvousInterval also precedes the first exchange, so a node that finds its peers where they were makes none.
	rendezvousInterval = 500 * time.Millisecond
	rendezvousTimeout  = 2 * time.Second
	// rendezvousSeedCount is the number of seeds that are asked at each interval.
	rendezvousSeedCount = 3
	// maxContactCount bounds the addresses from one source that are asked at once.
	maxContactCount = 8
	// maxAddressAge is the age of an address from the topology, which any statement of the node itself overrides.
	maxAddressAge = math.MaxUint32 * time.Millisecond
)

// addressBook holds the peer addresses that nodes have stated since this process started. It stands in for the
// topology while that has no leader because its nodes have moved.
type addressBook struct {
	self  *meridianv1.PeerAddress
	agent *topology.Agent
	// suggestAddress receives each address that is new.
	suggestAddress func(platform.NodeID, string)

	mutex   sync.Mutex
	entries map[uint32]addressEntry
}

type addressEntry struct {
	address    string
	statedTime time.Duration
}

// merge keeps the later statement of each node's address.
func (b *addressBook) merge(received *meridianv1.PeerAddresses) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, peer := range received.GetAddresses() {
		age := time.Duration(min(peer.AgeMs, math.MaxUint32)) * time.Millisecond
		entry := addressEntry{peer.Address, monotonic.GetTime() - age}
		previous, exists := b.entries[peer.Node]
		if peer.Node == 0 || peer.Node == b.self.Node || exists && entry.statedTime <= previous.statedTime || !exists && len(b.entries) >= topology.MaxNodeCount {
			continue
		}
		if b.entries[peer.Node] = entry; entry.address != previous.address {
			b.suggestAddress(platform.NodeID(peer.Node), entry.address)
		}
	}
}

// list includes the topology's addresses once they are current.
func (b *addressBook) list() *meridianv1.PeerAddresses {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	listed := []*meridianv1.PeerAddress{b.self}
	for node, entry := range b.entries {
		listed = append(listed, &meridianv1.PeerAddress{Node: node, Address: entry.address, AgeMs: uint64((monotonic.GetTime() - entry.statedTime).Milliseconds())})
	}
	for _, node := range b.agent.State().Nodes {
		if b.agent.HasReachedLeader() && node.Location != nil && node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			listed = append(listed, &meridianv1.PeerAddress{Node: node.Id, Address: node.Location.PeerAddress, AgeMs: uint64(maxAddressAge.Milliseconds())})
		}
	}
	return &meridianv1.PeerAddresses{Addresses: listed}
}

// ExchangePeerAddresses implements the Membership service. The topology has the authority's keys, and this node may lack a
// revocation. So only a member, which has those keys already, gets the topology or may state an address.
func (s *adminService) ExchangePeerAddresses(ctx context.Context, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error) {
	// The join token of `meridian init` may have a member's form, but every State has it.
	if caller := auth.GetCredential(ctx); !auth.HasMemberForm(caller) || s.agent.State().FindCredential(caller.Id) != nil {
		if err := s.CatchUp(ctx); err != nil {
			return nil, err
		}
		return s.addresses.list(), nil
	}
	if s.addresses.merge(request); request.OtherHistoryAddress != "" {
		s.histories.compareHistory(request.OtherHistoryAddress)
	}
	response := s.addresses.list()
	if state := s.agent.State(); state.Version > request.TopologyVersion {
		response.TopologyChanges = state.GetChanges(request.TopologyVersion)
		if request.OmitsCredentials {
			response.TopologyChanges.Credentials = nil
		}
	}
	return response, nil
}

// findPeers exchanges addresses with the seeds, in turn, until the topology's leader has answered this node.
func (p *process) findPeers(ctx context.Context) {
	// The leader supplies what a download in progress has yet to.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	seeds, lookup := p.listSeeds(), p.newSeedLookup()
	for round := 0; len(seeds) > 0; round++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rendezvousInterval):
		}
		if p.core.Agent().HasReachedLeader() {
			return
		}
		var asked []string
		for offset := range min(rendezvousSeedCount, len(seeds)) {
			asked = append(asked, seeds[(round*rendezvousSeedCount+offset)%len(seeds)])
		}
		go p.exchangeAddresses(ctx, lookup, asked)
	}
}

// exchangeAddresses takes the addresses of each of seeds that answers, and the topology of one that has a newer one.
func (p *process) exchangeAddresses(ctx context.Context, lookup *seedLookup, seeds []string) {
	agent, request := p.core.Agent(), p.addresses.list()
	request.TopologyVersion = agent.State().Version
	if agent.IsReceivingParts() {
		// A download would share the link with the same changes.
		lookup.askSeeds(ctx, seeds, request, rendezvousTimeout, func(_ string, response *meridianv1.PeerAddresses) { p.addresses.merge(response) })
		return
	}
	lookup.fetchChanges(ctx, seeds, request, p.addresses.merge, func(changes *meridianv1.Topology) {
		merged := make(chan struct{})
		agent.MergeChanges(changes, func() { close(merged) })
		select {
		case <-merged:
		case <-ctx.Done():
		}
	})
}

func (p *process) newSeedLookup() *seedLookup {
	return &seedLookup{askSeed: p.askSeed, logger: p.logger, downloadTimeout: rendezvousTimeout}
}

func (p *process) askSeed(ctx context.Context, seed string, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error) {
	return callSeed(ctx, p.authority.DialMember, seed, request)
}

func callSeed(ctx context.Context, dial func(string) (*grpc.ClientConn, error), seed string, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error) {
	connection, err := dial(seed)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return meridianv1.NewMembershipClient(connection).ExchangePeerAddresses(ctx, request)
}

// listContacts returns client addresses at which other nodes may run: some seeds, and some of the nodes of state.
func (p *process) listContacts(state topology.State) []string {
	var nodes []string
	for _, node := range slices.Backward(state.Nodes) {
		if node.Id != p.identity.Node && node.Location != nil && node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			nodes = append(nodes, node.Location.ClientAddress)
		}
	}
	seeds := p.listSeeds()
	contacts := slices.Concat(seeds[:min(len(seeds), maxContactCount)], nodes[:min(len(nodes), maxContactCount)])
	slices.Sort(contacts)
	return slices.Compact(contacts)
}

// listSeeds returns the seeds other than this node. The first node also has the addresses that Init was given.
func (p *process) listSeeds() []string {
	return slices.DeleteFunc(slices.Concat(p.config.Seeds, p.identity.GetSeeds()), func(seed string) bool { return seed == p.location.ClientAddress })
}
