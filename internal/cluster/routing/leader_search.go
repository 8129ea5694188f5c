package routing

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// The timeouts of a route, in ticks. The times are for the default tick of 20 ms.
const (
	// After 100 ms of silence the leader is probed, after 160 ms all of the shard's nodes, and after
	// 300 ms new calls are held.
	probeLeaderTickCount = 5
	probeAllTickCount    = 8
	holdCallsTickCount   = 15
	// A replaced leader has 40 ms to answer the calls that it has.
	abandonTickCount = 2
	// A search that has lasted 1.5 s, twice the longest election timeout, means that there is no quorum.
	noQuorumTickCount = 75
	// The leader on an isolated node has lacked its quorum for up to 900 ms when it resigns, which counts toward that time.
	resignTickCount = 45
	// A search probes at every tick, every 100 ms once there is no quorum, and every 500 ms if nobody
	// has used the route for that long.
	noQuorumProbeTickCount = 5
	unusedProbeTickCount   = 25
)

// leaderHint is a replica's knowledge of its leader. The node is 0 if it knows none.
type leaderHint struct {
	node platform.NodeID
	term uint64
}

// leaderSearch is the part of a route that tracks the leader. route.mutex guards it.
type leaderSearch struct {
	placement []platform.NodeID
	// leader is the hint with the highest term. Term 0 is a guess from the placement.
	leader leaderHint
	// local is what this node's replica knows.
	local leaderHint
	// searchTick is when route.target last became 0, and probeTick when probes were last sent.
	searchTick, probeTick int64
	// abandonTick is when to fail the calls that earlier leaders have not answered, or 0.
	abandonTick int64
}

func (r *route) setPlacement(nodes []platform.NodeID) {
	r.update(func(work *followUp) {
		isFirst := len(r.placement) == 0
		r.placement = nodes
		if isFirst && r.leader.term == 0 && len(nodes) > 0 {
			r.leader.node = nodes[0]
			r.useLeader(work)
		}
	})
}

func (r *route) setLocalLeader(hint leaderHint) {
	options := &r.router.options
	isIsolated := hint.node == 0 && options.IsIsolated != nil && options.IsIsolated()
	r.update(func(work *followUp) {
		previous := r.local
		r.local = hint
		if hint.node == 0 && previous.node == r.leader.node {
			if r.startSearch(work); isIsolated && previous.node == options.NodeID {
				r.searchTick -= resignTickCount
			}
		} else {
			r.applyHint(work, r.router.options.NodeID, hint)
		}
	})
}

// getLocalLeader does not name this node while its replica still applies its log. Every router would otherwise
// send it all held calls in each tick, only to have them refused.
func (r *route) getLocalLeader() leaderHint {
	r.mutex.Lock()
	hint := r.local
	r.mutex.Unlock()
	if server := r.getServer(); hint.node == r.router.options.NodeID && (server == nil || !server.IsServing()) {
		hint.node = 0
	}
	return hint
}

func (r *route) receiveHint(source platform.NodeID, hint leaderHint) {
	r.update(func(work *followUp) { r.applyHint(work, source, hint) })
}

// applyHint trusts any node about a new term. Within a term it trusts only the leader itself, because
// followers go on naming a leader that has died. Once a search has failed, it also trusts a leader of an earlier
// term about itself: the later term may be that of an obsolete history, which has ended.
func (r *route) applyHint(work *followUp, source platform.NodeID, hint leaderHint) {
	switch {
	case hint.node == r.leader.node && hint.term > r.leader.term && source != hint.node && r.target.Load() != 0:
		r.leader = hint
	case hint.node != 0 && hint.term > r.leader.term, hint.term < r.leader.term && source == hint.node && r.target.Load() == 0 && r.lacksQuorum():
		if hint.node != r.leader.node {
			r.abandonTick = r.router.tick.Load() + abandonTickCount
		}
		r.leader = hint
		r.useLeader(work)
	case source != r.leader.node:
	case hint == r.leader:
		r.useLeader(work)
	case hint.node == 0 || r.leader.term == 0:
		r.startSearch(work)
	}
}

func (r *route) useLeader(work *followUp) {
	r.waitingTick.Store(0)
	if r.target.Swap(uint32(r.leader.node)) != uint32(r.leader.node) {
		r.releaseHeldCalls(work)
	}
}

// startSearch holds new calls until a leader is confirmed.
func (r *route) startSearch(work *followUp) {
	if r.target.Swap(0) == 0 {
		return
	}
	r.searchTick = r.router.tick.Load()
	r.needsTick.Store(true)
	if r.pending.getCount() > 0 || r.waitingTick.Load() != 0 {
		r.usedTick.Store(r.searchTick)
		r.probeAll(work)
	}
}

// probeAll asks the shard's nodes for their leader, at most once in a tick.
func (r *route) probeAll(work *followUp) {
	tick := r.router.tick.Load()
	if r.probeTick == tick {
		return
	}
	r.probeTick = tick
	work.probed = append(work.probed, r.placement...)
	if r.leader.node != 0 && !slices.Contains(r.placement, r.leader.node) {
		work.probed = append(work.probed, r.leader.node)
	}
}

func (r *route) lacksQuorum() bool { return r.router.tick.Load()-r.searchTick >= noQuorumTickCount }

func (r *route) continueSearch(work *followUp) {
	tick := r.router.tick.Load()
	intervalTickCount := int64(1)
	if r.lacksQuorum() {
		intervalTickCount = noQuorumProbeTickCount
		r.failPendingCalls(work, StatusNoQuorum, func(*pendingCall) bool { return true })
	}
	if r.pending.getCount() == 0 && tick-r.usedTick.Load() >= unusedProbeTickCount {
		intervalTickCount = unusedProbeTickCount
	}
	if tick-r.probeTick >= intervalTickCount {
		r.probeAll(work)
	}
}

// checkSilence acts on a remote leader that has sent nothing since it was last sent something.
func (r *route) checkSilence(work *followUp) {
	tick, waitingTick := r.router.tick.Load(), r.waitingTick.Load()
	if r.leader.node == r.router.options.NodeID {
		r.waitingTick.Store(0)
		return
	}
	if waitingTick == 0 || r.router.getPeer(r.leader.node).heardTick.Load() >= waitingTick {
		r.waitingTick.Store(0)
		if r.pending.getCount() > 0 {
			r.waitingTick.Store(tick)
		}
		return
	}
	switch silentTickCount := tick - waitingTick; {
	case silentTickCount >= holdCallsTickCount:
		r.startSearch(work)
	case silentTickCount >= probeAllTickCount:
		r.probeAll(work)
	case silentTickCount == probeLeaderTickCount:
		work.probed = append(work.probed, r.leader.node)
	}
}

func (r *route) failAbandonedCalls(work *followUp) {
	if r.abandonTick != 0 && r.router.tick.Load() >= r.abandonTick {
		r.abandonTick = 0
		r.failPendingCalls(work, StatusUnavailable, func(call *pendingCall) bool { return call.node != 0 && call.node != r.leader.node })
	}
}

func (r *route) handleDisconnect(node platform.NodeID) {
	r.update(func(work *followUp) {
		if node == r.leader.node {
			r.startSearch(work)
		}
		r.failSentCalls(work, node)
	})
}

func (r *route) failSentCalls(work *followUp, node platform.NodeID) {
	r.failPendingCalls(work, StatusUnavailable, func(call *pendingCall) bool { return call.node == node })
}
