package detour

import (
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Whether a detour survives the loss of its relay depends on links that may be idle. So while a watched peer has a detour, the node also
// probes it through other candidates. These are the probes of a search, which earlier releases relay and answer, but no echo is awaited:
// a silent candidate is only not confirmed, and does not count toward the node's isolation.

const (
	// In each watchInterval, a node probes one confirmed relay in each of maxRelayRackCount racks, which no group can lose, and the
	// next candidateProbeCount peers.
	maxRelayRackCount   = 5
	candidateProbeCount = 10
	// confirmationTimeout tolerates the loss of one probe.
	confirmationTimeout = 5 * watchInterval / 2
)

// ListConfirmedRelays returns, in ascending order, the nodes that have passed a probe to node and its reply within confirmationTimeout,
// each on direct links.
func (n *Network) ListConfirmedRelays(node platform.NodeID) []platform.NodeID {
	p, now := n.getPeer(node), n.getTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.confirmationTimes, func(_ platform.NodeID, sendTime time.Duration) bool { return now-sendTime >= confirmationTimeout })
	return slices.Sorted(maps.Keys(p.confirmationTimes))
}

func (p *peer) confirmRelay(reply probe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A later time is that of another process.
	if reply.sendTime > p.network.getTime() {
		return
	}
	if p.confirmationTimes == nil {
		p.confirmationTimes = map[platform.NodeID]time.Duration{}
	}
	p.confirmationTimes[reply.relay] = max(p.confirmationTimes[reply.relay], reply.sendTime)
}

// probeRelays omits the relay in use, which each tick probes. A reply without a direct probe of the same time would keep the detour from ending.
func (n *Network) probeRelays(destination *peer, now time.Duration) {
	for _, candidate := range n.selectRelayCandidates(destination) {
		if candidate != destination.id && candidate != destination.getRelay() && n.isMember(candidate) && n.getPeer(candidate).announceToRelay(now) {
			n.sendProbe(kindProbe, candidate, destination.id, probe{relay: candidate, sendTime: now})
		}
	}
}

func (n *Network) selectRelayCandidates(destination *peer) (candidates []platform.NodeID) {
	racks := map[string]bool{}
	for _, relay := range n.ListConfirmedRelays(destination.id) {
		if n.GetRack != nil && len(racks) < maxRelayRackCount && !racks[n.GetRack(relay)] {
			racks[n.GetRack(relay)], candidates = true, append(candidates, relay)
		}
	}
	peers := n.peers.Load().ordered
	for range min(candidateProbeCount, len(peers)) {
		destination.candidateCursor = (destination.candidateCursor + 1) % len(peers)
		candidates = append(candidates, peers[destination.candidateCursor].id)
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

func (n *Network) isMember(node platform.NodeID) bool {
	members := n.members.Load()
	return members != nil && slices.Contains(*members, node)
}

// announceToRelay reports whether a search would try the node as a relay. If so it sends a stamp, because a relay passes a reply only to its peers.
func (p *peer) announceToRelay(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isMonitored:
		return false
	case p.hasExited:
		// Only a stamp shows that it has restarted, and its link may stay idle.
		p.sendStamp(platform.ServiceDetour, kindDirectProbe, now)
		return false
	default:
		p.sendStamp(platform.ServiceDetour, kindStamp, now)
		return true
	}
}
