package topology

import (
	"slices"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// peerWaitTickCount is how long, after the first peer's answer, the other peers have to supply a newer State.
	peerWaitTickCount = 10
	// askedPeerCount is the number of peers that get a report at a time.
	askedPeerCount = 4
	// neighborCount is the number of nodes with the next IDs that count as peers, beside those that share a group.
	neighborCount = 8
)

// Freshness says whether the node's State may lack changes, such as a revocation, after a start, a pause or its isolation.
type Freshness uint32

// The values of Freshness.
const (
	// FreshnessUnknown means that no other node has answered since the start, or within GetSilenceTimeout.
	FreshnessUnknown Freshness = iota
	// FreshnessLost means that the cache was unusable, so the State may lack what this very node has known.
	FreshnessLost
	// FreshnessPending means that a peer has answered, and FreshnessCurrent follows within peerWaitTickCount.
	FreshnessPending
	// FreshnessCurrent means that the node has had the leader's State or, without a leader, the newest of its peers'.
	FreshnessCurrent
)

// freshnessTracker gets the State from other nodes when the leader does not supply it. Only the atomic fields may be used
// outside the Agent's queue.
type freshnessTracker struct {
	agent *Agent
	value atomic.Uint32
	// expiryTime is the monotonic time at which FreshnessCurrent ends, unless a node answers.
	expiryTime atomic.Int64
	// currentTick is the tick in which FreshnessPending ends.
	currentTick int64
	// peerStamps holds the stamp of each node's last message.
	peerStamps map[platform.NodeID]uint64
	// askTick and fetchTick are the earliest ticks for the next reports to peers, and to a node with a newer State.
	askTick, fetchTick int64
	peerIndex          int
}

// GetFreshness reports whether the node has caught up with the topology. It reads the clock, because the Agent may not have
// run since the process was paused.
func (a *Agent) GetFreshness() Freshness {
	if a.options.Initial.GetSettings().GetSandbox() {
		return FreshnessCurrent
	}
	value := Freshness(a.freshness.value.Load())
	if value == FreshnessCurrent && int64(a.options.Runtime.MonotonicTime()) > a.freshness.expiryTime.Load() {
		return FreshnessUnknown
	}
	return value
}

// GetSilenceTimeout returns how long a node trusts its State without an answer from any node: 2 s in a cluster of under 400
// nodes. That covers two attempts to reach a leader, and two rounds of reports to peers.
func (a *Agent) GetSilenceTimeout() time.Duration {
	return time.Duration(8+4*getReportTickCount(a.State())) * a.options.Tuning.TickInterval
}

// recordExpiry makes an expiry last until the node has caught up again.
func (t *freshnessTracker) recordExpiry() {
	if Freshness(t.value.Load()) == FreshnessCurrent && t.agent.GetFreshness() != FreshnessCurrent {
		t.setValue(FreshnessUnknown)
	}
}

// getStamp adds the incarnation to the time, so that a stamp of an earlier process has no plausible age.
func (t *freshnessTracker) getStamp() uint64 {
	return t.agent.incarnation + uint64(t.agent.options.Runtime.MonotonicTime())
}

// recordAnswer renews the trust from the time of stamp, not from now: the answer may have been delayed since before a revocation.
// It reports whether stamp is younger than GetSilenceTimeout.
func (t *freshnessTracker) recordAnswer(stamp uint64) (isRecent bool) {
	timeout := t.agent.GetSilenceTimeout()
	if t.getStamp()-stamp >= uint64(timeout) {
		return false
	}
	t.expiryTime.Store(max(t.expiryTime.Load(), int64(stamp-t.agent.incarnation)+int64(timeout)))
	return true
}

func (t *freshnessTracker) setValue(value Freshness) { t.value.Store(uint32(value)) }

// handleMessage takes each message after its update has been merged.
func (t *freshnessTracker) handleMessage(source platform.NodeID, message *meridianv1.TopologyMessage) {
	t.recordExpiry()
	t.peerStamps[source] = message.Stamp
	switch a := t.agent; {
	case message.Version > a.State().Version:
		if a.tick >= t.fetchTick {
			t.fetchTick = a.tick + 1
			a.sendMessage(source, &meridianv1.TopologyMessage{Report: a.buildReport(false)})
		}
	case source == a.options.NodeID:
		// The other members may have replaced this leader.
	case message.CacheLost && !message.Authoritative, !t.recordAnswer(message.EchoedStamp):
	case message.Authoritative, a.controller != nil && a.controller.isAuthoritative():
		t.setValue(FreshnessCurrent)
		a.hasHadLeaderState.Store(true)
	case a.GetFreshness() < FreshnessPending:
		t.currentTick = a.tick + peerWaitTickCount
		t.setValue(FreshnessPending)
	}
}

// runTick asks a few peers for their changes, in turn, until the node has caught up and while no leader answers in time.
func (t *freshnessTracker) runTick() {
	a := t.agent
	t.recordExpiry()
	if a.GetFreshness() == FreshnessPending && a.tick >= t.currentTick {
		t.setValue(FreshnessCurrent)
	}
	isCurrent := a.GetFreshness() == FreshnessCurrent
	// A leader's late answers reset attemptCount, but do not renew the trust.
	isExpiring := time.Duration(t.expiryTime.Load())-a.options.Runtime.MonotonicTime() < a.GetSilenceTimeout()/2
	// The leader has the first tick, and one attempt, to answer.
	if a.tick < 2 || isCurrent && (a.attemptCount < 2 && !isExpiring || a.tick < t.askTick) {
		return
	}
	t.askTick = a.tick + getReportTickCount(a.State())
	peers, report := a.State().listPeers(uint32(a.options.NodeID)), a.buildReport(false)
	for range min(askedPeerCount, len(peers)) {
		t.peerIndex++
		a.sendMessage(peers[t.peerIndex%len(peers)], &meridianv1.TopologyMessage{Report: report})
	}
}

// listPeers returns the hosts of the topology group, the nodes that share a shard with self, and its neighbors.
func (s State) listPeers(self uint32) (peers []platform.NodeID) {
	index, _ := searchRecords(s.Nodes, getNodeKey, self)
	for offset := 1; offset < len(s.Nodes) && len(peers) < neighborCount; offset++ {
		if node := s.Nodes[(index+offset)%len(s.Nodes)]; node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			peers = append(peers, platform.NodeID(node.Id))
		}
	}
	for _, group := range s.Groups {
		if group.Id == topologyGroupID || isHost(group, self) {
			peers = append(peers, ListHosts(group)...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer platform.NodeID) bool { return peer == platform.NodeID(self) })
}

// MergeChanges adopts changes, which another node's State.GetChanges returned for this node's version, and then calls done on the Agent's queue.
func (a *Agent) MergeChanges(changes *meridianv1.Topology, done func()) {
	a.queue.Post(func() {
		a.adoptChanges(changes)
		done()
	})
}
