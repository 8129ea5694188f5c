// Package detour sends a node's frames through a third node while its link to their destination is cut or slow.
package detour

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// neighborCount is the number of nodes that SetMembers adds to the candidates for a relay.
const neighborCount = 8

// Network is a platform.Network that measures the round trip of each link in use, and replaces a link that fails or
// stalls, in either direction, by a detour in both.
//
// A healthy link costs no packet and no timer. Its frames are accompanied by stamps, which the other end echoes beside
// frames of its own, and Send itself notices an overdue echo. Only then does the Network probe: first the link, then
// paths through other nodes. It takes a detour only if that answers while the link delivers no byte at all. So a node that is
// paused, overloaded or dead causes none, and nor does congestion, which a detour would only add to. Each end judges the
// direction that it receives, and the other follows. A link that is late because it loses packets is the exception: see canBypassLoss.
//
// Whatever may have lost frames, be it a change of path, a connection or a relay, is reported as a connection loss at both ends.
//
// A relay keeps no state and acknowledges nothing. It states a frame's source, which adds no trust: every node holds
// the key that certifies nodes. journal/design/gray-failures.md has the alternatives.
type Network struct {
	// Fence, if set before the first frame, judges the ends of each frame that takes a detour.
	Fence Fence
	// CountMajorities, if set before the first frame, returns the number of shards whose majority is among the nodes for
	// which isIncluded is true, and the number of all shards.
	CountMajorities func(isIncluded func(platform.NodeID) bool) (majorityCount, shardCount int)
	// GetRack, if set before the first frame, returns the rack of a node, or "" if that is unknown.
	GetRack func(platform.NodeID) string

	underlying platform.Network
	self       platform.NodeID
	runtime    platform.Runtime
	logger     *slog.Logger
	// timeOffset keeps the times of this process apart from 0, and from those of the node's other processes.
	timeOffset time.Duration

	handlers     map[platform.Service]func(platform.NodeID, []byte)
	lossHandlers []func(platform.NodeID)
	// disconnectHandlers are those of underlying, and also run when a peer mutes itself.
	disconnectHandlers []func(platform.NodeID)
	// peers is copied on write, under mutex.
	peers        atomic.Pointer[peerTable]
	members      atomic.Pointer[[]platform.NodeID]
	isInMinority atomic.Bool
	// hasUnreachablePeer is set if the last tick found an unreachable node to which frames were sent within idleTimeout.
	hasUnreachablePeer atomic.Bool
	loss               nodeLoss

	mutex     sync.Mutex
	queue     platform.Queue
	isTicking bool
	// watchedPeers belongs to queue. It is nil until the first call of WatchLinks.
	watchedPeers []*peer
}

// Fence does for a frame on a detour what the handshake of a connection does for its frames. See package lineage.
type Fence interface {
	// AppendHeader appends what AdmitFrame reads on the destination.
	AppendHeader(buffer []byte, destination platform.NodeID) []byte
	AdmitFrame(source platform.NodeID, reader *codec.Reader) bool
}

// peerTable is immutable.
type peerTable struct {
	byID    map[platform.NodeID]*peer
	ordered []*peer
}

// NewNetwork returns the Network of the node self. underlying must not have started.
func NewNetwork(self platform.NodeID, runtime platform.Runtime, underlying platform.Network, logger *slog.Logger) *Network {
	n := &Network{
		underlying: underlying, self: self, runtime: runtime, logger: logger, timeOffset: time.Duration(runtime.Random()>>2) + time.Hour,
		handlers: map[platform.Service]func(platform.NodeID, []byte){}, queue: runtime.NewQueue("detour"),
	}
	n.peers.Store(&peerTable{byID: map[platform.NodeID]*peer{}})
	underlying.Handle(platform.ServiceStamp, n.receiveFrame)
	underlying.Handle(platform.ServiceDetour, n.receiveFrame)
	underlying.HandleConnectionLoss(n.handleConnectionLoss)
	underlying.HandleDisconnect(func(node platform.NodeID) { n.getPeer(node).recordExit() })
	return n
}

// SetMembers gives a node that exchanges frames with few others enough candidates for a relay. members is sorted.
func (n *Network) SetMembers(members []platform.NodeID) {
	n.members.Store(&members)
	index, _ := slices.BinarySearch(members, n.self)
	for offset := range min(neighborCount+1, len(members)) {
		if member := members[(index+offset)%len(members)]; member != n.self {
			n.getPeer(member)
		}
	}
}

// Close stops the timer.
func (n *Network) Close() { n.queue.Close() }

// Handle implements platform.Network. A muted node drops the Raft frames that it receives too. Late acknowledgements would
// let its leaders answer some calls, which keeps their clients here.
func (n *Network) Handle(service platform.Service, handler func(platform.NodeID, []byte)) {
	if handleUnmuted := handler; service == platform.ServiceRaft {
		handler = func(source platform.NodeID, frame []byte) {
			if !n.isMuted(service, n.getTime()) {
				handleUnmuted(source, frame)
			}
		}
	}
	n.underlying.Handle(service, handler)
	n.handlers[service] = handler
}

// HandleDisconnect implements platform.Network.
func (n *Network) HandleDisconnect(handler func(platform.NodeID)) {
	n.underlying.HandleDisconnect(handler)
	n.disconnectHandlers = append(n.disconnectHandlers, handler)
}

// HandleConnectionLoss implements platform.Network.
func (n *Network) HandleConnectionLoss(handler func(platform.NodeID)) {
	n.lossHandlers = append(n.lossHandlers, handler)
}

// GetLinkSilence implements platform.Network.
func (n *Network) GetLinkSilence(source platform.NodeID) time.Duration {
	return n.underlying.GetLinkSilence(source)
}

// Send implements platform.Network.
func (n *Network) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) (isSent bool) {
	if destination == n.self {
		return n.underlying.Send(destination, service, parts...)
	}
	p, now := n.getPeer(destination), n.getTime()
	if !service.HasOwnConnection() && int64(now) >= p.nextStampTime.Load() {
		p.recordUse(now)
	}
	switch relay := p.getRelay(); {
	case n.isMuted(service, now):
	case relay == 0:
		isSent = n.underlying.Send(destination, service, parts...)
	default:
		isSent = p.sendData(relay, service, parts)
	}
	// Only the destination, which cannot see the result, waits for a reply.
	if !isSent && (service == platform.ServiceReply || service == platform.ServiceLargeReply) {
		p.recordLoss()
	}
	return isSent
}

// IsInMinority reports whether the nodes that no path reaches outnumber this one and those for which IsReachable is true,
// or whether checkOtherRacks has found its rack cut off.
func (n *Network) IsInMinority() bool { return n.isInMinority.Load() }

// IsReachable reports whether node is this one, or has recently answered on some path.
func (n *Network) IsReachable(node platform.NodeID) bool {
	p := n.peers.Load().byID[node]
	return node == n.self || p != nil && p.getReachability(n.getTime()) == reachable
}

// IsUnreachable reports whether a search has found no path to node.
func (n *Network) IsUnreachable(node platform.NodeID) bool {
	p := n.peers.Load().byID[node]
	return p != nil && p.getReachability(n.getTime()) == unreachable
}

// HasUnreachablePeer reports whether IsUnreachable is true for a node in use.
func (n *Network) HasUnreachablePeer() bool { return n.hasUnreachablePeer.Load() }

// ListDetours returns the nodes that this one reaches through a relay.
func (n *Network) ListDetours() (nodes []platform.NodeID) {
	for _, p := range n.peers.Load().ordered {
		if p.getRelay() != 0 {
			nodes = append(nodes, p.id)
		}
	}
	return nodes
}

// CountDetours returns the length of ListDetours.
func (n *Network) CountDetours() int { return len(n.ListDetours()) }

func (n *Network) getTime() time.Duration { return n.runtime.MonotonicTime() + n.timeOffset }

func (n *Network) getPeer(id platform.NodeID) *peer {
	if found := n.peers.Load().byID[id]; found != nil {
		return found
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	table := n.peers.Load()
	if table.byID[id] == nil {
		created := &peer{network: n, id: id}
		table = &peerTable{maps.Clone(table.byID), append(slices.Clip(table.ordered), created)}
		table.byID[id] = created
		n.peers.Store(table)
	}
	return table.byID[id]
}

// receiveFrame ignores a malformed frame.
func (n *Network) receiveFrame(neighbor platform.NodeID, frame []byte) {
	reader := codec.NewReader(frame)
	kind := frameKind(reader.Byte())
	if kind == kindStamp || kind == kindDirectProbe {
		stamp, echo, lossTime := readTime(&reader), readTime(&reader), readTime(&reader)
		report := lossReport(reader.Uint())
		if reader.Err() != nil {
			return
		}
		source := n.getPeer(neighbor)
		if source.receiveLossReport(report); source.receiveStamp(stamp, echo, lossTime, kind == kindDirectProbe) {
			n.reportLoss(neighbor)
		}
		return
	}
	switch header := readEnvelope(kind, &reader); {
	case reader.Err() != nil:
	case header.destination != n.self:
		n.forwardFrame(neighbor, header, reader.Rest())
	case kind == kindData:
		if source := n.getPeer(header.source); source.getRelay() == neighbor {
			source.hasDetourDelivered.Store(true)
		}
		if handler := n.handlers[platform.Service(reader.Byte())]; handler != nil && (n.Fence == nil || n.Fence.AdmitFrame(header.source, &reader)) {
			handler(header.source, reader.Rest())
		}
	default:
		n.receiveProbe(neighbor, header, &reader)
	}
}

// forwardFrame serves only the nodes that are peers already, and does not count as a use of the link. Otherwise the
// probes for a dead node would make every relay of a large cluster dial it, and probe it through further relays.
func (n *Network) forwardFrame(previous platform.NodeID, header envelope, body []byte) {
	destination := n.peers.Load().byID[header.destination]
	if destination == nil || header.remainingRelayCount == 0 {
		return
	}
	header.remainingRelayCount--
	next := destination
	if relay := destination.getRelay(); relay != 0 && relay != previous && relay != header.source {
		next = n.getPeer(relay)
	}
	if reader := codec.NewReader(body); header.kind != kindData {
		forwarded := readProbe(&reader)
		forwarded.relayLossSum += next.getLossTime()
		if next.loss.isLinkLossy.Load() {
			forwarded.lossyLinkCount++
		}
		body = forwarded.append(nil)
	}
	if !n.underlying.Send(next.id, platform.ServiceDetour, header.append(nil), body) && header.kind == kindData {
		next.recordLoss()
	}
}

func (n *Network) receiveProbe(neighbor platform.NodeID, header envelope, reader *codec.Reader) {
	var hasLostFrames bool
	switch received, source := readProbe(reader), n.getPeer(header.source); {
	case reader.Err() != nil:
	case header.kind == kindProbeReply:
		// A reply starts at the probe's last relay. So if its only relay is the probe's first, neither has passed another.
		if neighbor == received.relay && header.remainingRelayCount == maxRelayCount-1 {
			source.confirmRelay(received)
		}
		hasLostFrames = source.receiveProbeReply(received)
	case header.kind == kindProbe:
		n.sendProbe(kindProbeReply, neighbor, header.source, received)
		hasLostFrames = source.receiveProbe(neighbor, received)
	}
	if hasLostFrames {
		n.reportLoss(header.source)
	}
}

func (n *Network) sendProbe(kind frameKind, relay, destination platform.NodeID, sent probe) {
	n.underlying.Send(relay, platform.ServiceDetour, sent.append(envelope{kind, maxRelayCount, n.self, destination}.append(nil)))
}

// handleConnectionLoss passes the hint on for the nodes whose frames used the connection to node.
func (n *Network) handleConnectionLoss(node platform.NodeID) {
	n.getPeer(node).recordLoss()
	for _, p := range n.peers.Load().ordered {
		if relay := p.getRelay(); relay == node || relay == 0 && p.id == node {
			p.recordLoss()
			n.reportLoss(p.id)
		}
	}
}

func (n *Network) reportLoss(node platform.NodeID) {
	for _, handler := range n.lossHandlers {
		handler(node)
	}
}

// startTimer runs a tick after delay, unless one is scheduled.
func (n *Network) startTimer(delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isTicking {
		n.isTicking = true
		n.queue.PostAfter(delay, n.runTick)
	}
}

// runTick advances the monitored peers. The timer stops when there are none.
func (n *Network) runTick() {
	n.mutex.Lock()
	n.isTicking = false
	n.mutex.Unlock()
	now := n.getTime()
	var counts [reachabilityCount]int
	var monitored []*peer
	hasUnreachablePeer := false
	for _, p := range n.peers.Load().ordered {
		result := p.runTick(now)
		if result.hasLostFrames {
			n.reportLoss(p.id)
		}
		if result.needsRelay {
			n.searchRelays(p, now)
		}
		if result.isMonitored {
			monitored = append(monitored, p)
			n.startTimer(tickInterval)
		}
		state := p.getReachability(now)
		counts[state]++
		hasUnreachablePeer = hasUnreachablePeer || state == unreachable && !result.isIdle
	}
	n.hasUnreachablePeer.Store(hasUnreachablePeer)
	isRackCutOff := n.checkOtherRacks(monitored, now)
	n.isInMinority.Store(counts[unreachable] > counts[reachable]+1 || isRackCutOff)
}

// searchRelays probes destination through the next few candidates.
func (n *Network) searchRelays(destination *peer, now time.Duration) {
	peers, probeCount := n.peers.Load().ordered, 0
	for range peers {
		destination.relayCursor++
		if candidate := peers[destination.relayCursor%len(peers)]; candidate != destination && candidate.offerAsRelay(now) {
			n.sendProbe(kindProbe, candidate.id, destination.id, probe{relay: candidate.id, sendTime: now, lossTime: destination.getLossTime()})
			if probeCount++; probeCount == relayProbeCount {
				return
			}
		}
	}
}
