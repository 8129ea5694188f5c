// Package relay carries the calls, replies and channel packets of a large cluster over few connections.
package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
)

const (
	// DefaultMaxDirectCount bounds the links of a node in a cluster with relays.
	DefaultMaxDirectCount = 32

	tickInterval = 20 * time.Millisecond
	// checkTickCount is the least time between two probes of all links.
	checkTickCount = 50
)

// Network is a platform.Network that sends calls, replies and channel packets along the links of a
// Layout. Other services, frames for a linked node and heavy flows go to the underlying network unchanged.
// Without a Layout everything does, and the Network has no timer.
//
// Each node on a path keeps a message until the next one acknowledges it. If that one disconnects or misses
// a timeout, its messages take the next best hop, as do later ones until it answers a probe. The destination
// drops duplicates. A failed relay thus delays messages, and neither loses nor repeats them. The last resort
// is a direct connection. A relay that cannot make one tells the source, which reports a connection loss and
// connects by itself. Nodes that can reach each other therefore do, whatever layouts they have, as fast as admitLink allows.
//
// A relay states a message's source. That adds no trust: every node holds the key that certifies nodes.
type Network struct {
	platform.Network
	// Rounds, if set before the first frame, counts the forwarded messages as load.
	Rounds *round.Scheduler

	// IsSlow, if set before the first frame, names the nodes that relay only when no other hop takes a message.
	IsSlow func(platform.NodeID) bool

	self    platform.NodeID
	runtime platform.Runtime
	layout  atomic.Pointer[Layout]
	// tick counts from 1. Timeouts count ticks, so a node that was paused does not suspect its neighbors.
	tick atomic.Int64
	// nextCheckTick belongs to queue.
	nextCheckTick int64

	handlers       [kindCount]func(platform.NodeID, []byte)
	noticeHandlers [kindCount][]func(platform.NodeID)

	// peers and links map a platform.NodeID to a *peer and a *link.
	peers, links sync.Map

	mutex sync.Mutex
	// orderedLinks only grows. queue runs the ticks, from the creation of the first peer or link.
	orderedLinks []*link
	queue        platform.Queue
	notices      []notice
	isClosed     bool
	// budgetRepaidTick is when the budget of admitLink will be full again.
	budgetRepaidTick int64
}

// notice is a hint about node that waits for the next tick.
type notice struct {
	kind messageKind
	node platform.NodeID
}

// NewNetwork returns the Network of the node self. underlying must not have started.
func NewNetwork(self platform.NodeID, runtime platform.Runtime, underlying platform.Network) *Network {
	n := &Network{Network: underlying, self: self, runtime: runtime}
	n.tick.Store(1)
	underlying.Handle(platform.ServiceRelay, n.receiveFrame)
	underlying.HandleDisconnect(func(node platform.NodeID) { n.handleFailure(node, true) })
	underlying.HandleConnectionLoss(func(node platform.NodeID) { n.handleFailure(node, false) })
	return n
}

// SetLayout replaces the layout, which may be nil.
func (n *Network) SetLayout(layout *Layout) { n.layout.Store(layout) }

// Close stops the timer.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed = true; n.queue != nil {
		n.queue.Close()
	}
}

// Handle implements platform.Network.
func (n *Network) Handle(service platform.Service, handler func(platform.NodeID, []byte)) {
	n.Network.Handle(service, handler)
	if kind := getMessageKind(service); kind != 0 {
		n.handlers[kind] = handler
	}
}

// HandleDisconnect implements platform.Network.
func (n *Network) HandleDisconnect(handler func(platform.NodeID)) {
	n.Network.HandleDisconnect(handler)
	n.noticeHandlers[kindExitNotice] = append(n.noticeHandlers[kindExitNotice], handler)
}

// HandleConnectionLoss implements platform.Network.
func (n *Network) HandleConnectionLoss(handler func(platform.NodeID)) {
	n.Network.HandleConnectionLoss(handler)
	n.noticeHandlers[kindLossNotice] = append(n.noticeHandlers[kindLossNotice], handler)
}

// Send implements platform.Network.
func (n *Network) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	if kind := getMessageKind(service); kind != 0 && n.NeedsRelay(destination) {
		byteCount := 0
		for _, part := range parts {
			byteCount += len(part)
		}
		if !n.getPeer(destination).recordFlow(byteCount, n.tick.Load()) {
			return n.originateMessage(kind, destination, slices.Concat(parts...))
		}
	}
	return n.Network.Send(destination, service, parts...)
}

// NeedsRelay reports whether the best path to destination has more than one link.
func (n *Network) NeedsRelay(destination platform.NodeID) bool {
	return n.layout.Load().needsRelay(n.self, destination)
}

func (n *Network) originateMessage(kind messageKind, destination platform.NodeID, payload []byte) bool {
	isSent, _ := n.sendMessage(message{
		kind: kind, remainingRelayCount: maxRelayCount, source: n.self, destination: destination,
		number: n.getPeer(destination).sent.Add(1), payload: payload,
	})
	return isSent
}

// sendMessage tries the healthy links, and then those that may only be slow. If it drops m, it reports
// whether the destination's process has ended.
func (n *Network) sendMessage(m message) (isSent, hasExited bool) {
	layout, tick, hasHops := n.layout.Load(), n.tick.Load(), false
	if m.remainingRelayCount == 0 {
		layout = nil
	}
	for _, toleranceTickCount := range [...]int64{0, failureTickCount} {
		hasHops = false
		layout.visitHops(m.previous, n.self, m.destination, func(next hop) bool {
			isBest := !hasHops
			isAvoided := toleranceTickCount == 0 && next.node != m.destination && n.IsSlow != nil && n.IsSlow(next.node)
			if hasHops = true; isAvoided || !isBest && !n.admitLink(next.node, tick) {
				return true
			}
			link := n.getLink(next.node)
			isSent = link.sendRetained(m, next, tick, toleranceTickCount)
			hasExited = !isSent && next.node == m.destination && link.hasExited(tick)
			return !isSent && !hasExited
		})
		if isSent {
			return true, false
		} else if hasExited {
			return n.getLink(m.destination).sendOnce(m), true
		}
	}
	if n.NeedsRelay(m.destination) && !n.admitLink(m.destination, tick) {
		return false, false
	}
	// A relay that reaches none of its hops may be cut off, and then has to tell the source.
	if hasHops && m.source != n.self {
		return n.getLink(m.destination).sendRetained(m, hop{}, tick, 0), false
	}
	return n.getLink(m.destination).sendOnce(m), false
}

// forwardMessage sends a message whose source believes that it is on its way, and tells the source if it cannot.
func (n *Network) forwardMessage(m message) {
	isSent, hasExited := n.sendMessage(m)
	if isSent || m.kind >= kindLossNotice {
		return
	}
	kind := kindLossNotice
	if hasExited {
		kind = kindExitNotice
	}
	if m.source == n.self {
		n.deliverNotice(kind, m.destination)
	} else {
		n.originateMessage(kind, m.source, codec.AppendUint(nil, uint64(m.destination)))
	}
}

// receiveFrame ignores a malformed frame.
func (n *Network) receiveFrame(neighbor platform.NodeID, frame []byte) {
	reader := codec.NewReader(frame)
	sequence, acknowledgement := reader.Fixed64(), reader.Fixed64()
	var m message
	if reader.Len() > 0 {
		m = readMessage(&reader, neighbor, n.tick.Load())
	}
	if reader.Err() != nil {
		return
	}
	delayTickCount := int64(relayAcknowledgeTickCount)
	if m.destination == n.self {
		delayTickCount = destinationAcknowledgeTickCount
		n.deliverMessage(m)
	} else if m.kind != 0 {
		n.Rounds.RecordCalls(1)
		n.forwardMessage(m)
	}
	n.rerouteMessages(n.getLink(neighbor).receiveHeader(sequence, acknowledgement, n.tick.Load(), delayTickCount))
}

func (n *Network) deliverMessage(m message) {
	switch {
	case !n.getPeer(m.source).admitMessage(m.number):
	case m.kind >= kindLossNotice:
		reader := codec.NewReader(m.payload)
		n.deliverNotice(m.kind, platform.NodeID(reader.Uint()))
	case n.handlers[m.kind] != nil:
		n.handlers[m.kind](m.source, m.payload)
	}
}

// deliverNotice gives the hint about node at the next tick, once for all the notices until then.
func (n *Network) deliverNotice(kind messageKind, node platform.NodeID) {
	if tick := n.tick.Load(); kind == kindLossNotice && n.admitLink(node, tick) {
		n.getPeer(node).bypassRelays(tick)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !slices.Contains(n.notices, notice{kind, node}) {
		n.notices = append(n.notices, notice{kind, node})
	}
}

func (n *Network) handleFailure(node platform.NodeID, hasExited bool) {
	if found, exists := n.links.Load(node); exists {
		n.rerouteMessages(found.(*link).handleFailure(n.tick.Load(), hasExited))
	}
}

func (n *Network) rerouteMessages(messages []retainedMessage) {
	for _, retained := range messages {
		if retained.kind != 0 {
			n.forwardMessage(retained.message)
		}
	}
}

func (n *Network) runTick() {
	tick := n.tick.Add(1)
	n.mutex.Lock()
	links, notices := n.orderedLinks, n.notices
	n.notices = nil
	n.mutex.Unlock()
	hasTimeout := false
	for _, link := range links {
		expired := link.runTick(tick)
		hasTimeout = hasTimeout || len(expired) > 0
		n.rerouteMessages(expired)
	}
	// Nodes often fail together, and a message should not have to wait for one timeout after another.
	if hasTimeout && tick >= n.nextCheckTick {
		n.nextCheckTick = tick + checkTickCount
		for _, link := range links {
			link.checkHealth(tick)
		}
	}
	for _, notice := range notices {
		for _, handler := range n.noticeHandlers[notice.kind] {
			handler(notice.node)
		}
	}
	n.queue.PostAfter(tickInterval, n.runTick)
}

// drawSeriesStart returns a number that is far from 0, from overflow and from those of other processes.
func (n *Network) drawSeriesStart() uint64 { return n.runtime.Random()>>1 + maxSeriesDistance }

func (n *Network) getPeer(node platform.NodeID) *peer {
	found, exists := n.peers.Load(node)
	if !exists {
		created := &peer{}
		created.sent.Store(n.drawSeriesStart())
		found, _ = n.peers.LoadOrStore(node, created)
		n.startTimer()
	}
	return found.(*peer)
}

func (n *Network) getLink(node platform.NodeID) *link {
	found, exists := n.links.Load(node)
	if !exists {
		start := n.drawSeriesStart()
		created := &link{network: n.Network, neighbor: node, sent: start, acknowledged: start}
		if found, exists = n.links.LoadOrStore(node, created); !exists {
			n.mutex.Lock()
			n.orderedLinks = append(n.orderedLinks, created)
			n.mutex.Unlock()
			n.startTimer()
		}
	}
	return found.(*link)
}

func (n *Network) startTimer() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.queue == nil && !n.isClosed {
		n.queue = n.runtime.NewQueue("relay")
		n.queue.PostAfter(tickInterval, n.runTick)
	}
}
