package detour

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// maxUnrelayedNodeCount is the size up to which a cluster has no relays, and a node's peers represent it.
	maxUnrelayedNodeCount = 64
	// A node probes up to witnessCount nodes of other racks, spread evenly over those.
	witnessCount = 8
)

// checkOtherRacks reports whether nodes of two other racks are unreachable, and none outside this node's rack is reachable. With
// relays most peers are on the node's own machine, so their number says nothing. The loss of one rack makes it true on no other.
//
// The two may be the only such nodes in use, and dead. So witnesses are probed as soon as both are monitored, which is some ticks
// before they count as unreachable, and again before the last answer is too old.
func (n *Network) checkOtherRacks(monitored []*peer, now time.Duration) (isCutOff bool) {
	members := n.members.Load()
	if len(monitored) < 2 || n.GetRack == nil || members == nil || len(*members) <= maxUnrelayedNodeCount {
		return false
	}
	ownRack, monitoredRacks, unreachableRacks := n.GetRack(n.self), map[string]bool{}, map[string]bool{}
	for _, p := range monitored {
		if rack := n.GetRack(p.id); rack != ownRack && rack != "" {
			if monitoredRacks[rack] = true; p.getReachability(now) == unreachable {
				unreachableRacks[rack] = true
			}
		}
	}
	if len(monitoredRacks) < 2 {
		return false
	}
	reachesOtherRack := func(at time.Duration, ignored []*peer) bool {
		return slices.ContainsFunc(n.peers.Load().ordered, func(p *peer) bool {
			return p.getReachability(at) == reachable && n.GetRack(p.id) != ownRack && !slices.Contains(ignored, p)
		})
	}
	// A peer that has just failed still counts as reachable.
	if !reachesOtherRack(now+reachableTime/2, monitored) {
		n.probeWitnesses(*members, ownRack, now)
	}
	return len(unreachableRacks) > 1 && !reachesOtherRack(now, nil)
}

func (n *Network) probeWitnesses(members []platform.NodeID, ownRack string, now time.Duration) {
	ownIndex, _ := slices.BinarySearch(members, n.self)
	probeCount, rackCounts := 0, map[string]int{}
	for _, member := range members {
		rackCounts[n.GetRack(member)] = 0
	}
	maxRackCount := max(1, witnessCount/max(2, len(rackCounts)-1))
	for offset := 0; offset < len(members) && probeCount < witnessCount; offset++ {
		member := members[(ownIndex+offset)%len(members)]
		if rack := n.GetRack(member); rack != ownRack && rackCounts[rack] < maxRackCount {
			probeCount, rackCounts[rack] = probeCount+1, rackCounts[rack]+1
			n.getPeer(member).offerAsRelay(now)
		}
	}
}
