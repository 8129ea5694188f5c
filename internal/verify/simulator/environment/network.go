package environment

import (
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Conditions describes every link of the network. Each frame draws its own delay, which reorders frames.
type Conditions struct {
	MinDelay, MaxDelay   time.Duration
	LossProbability      float64
	DuplicateProbability float64
	// LongDelayProbability is the chance that a frame takes up to MaxLongDelay more. Such a frame can
	// outlive its sender, and can reach a later process of its destination.
	LongDelayProbability float64
	MaxLongDelay         time.Duration
}

// DefaultConditions is a network that reorders frames but never loses or duplicates one.
var DefaultConditions = Conditions{MinDelay: 200 * time.Microsecond, MaxDelay: time.Millisecond}

// recentFrameCount is the number of frames that Node.RepeatRecentFrames delivers again.
const recentFrameCount = 32

type link struct{ source, destination platform.NodeID }

// SetConditions applies conditions to the frames sent from now on.
func (e *Environment) SetConditions(conditions Conditions) { e.conditions = conditions }

// BlockLink drops the frames that source sends to destination, until Heal. The reverse is unaffected.
func (e *Environment) BlockLink(source, destination platform.NodeID) {
	e.blockedLinks[link{source, destination}] = true
}

// Partition blocks both directions between the nodes of side and all other nodes, until Heal.
func (e *Environment) Partition(side ...platform.NodeID) {
	for _, inside := range side {
		for outside := range e.nodes {
			if !slices.Contains(side, outside) {
				e.BlockLink(inside, outside)
				e.BlockLink(outside, inside)
			}
		}
	}
}

// SetLinkDelay adds delay to the frames between two nodes, in each direction.
func (e *Environment) SetLinkDelay(first, second platform.NodeID, delay time.Duration) {
	e.linkDelays[link{first, second}], e.linkDelays[link{second, first}] = delay, delay
}

// Heal unblocks every link. It does not change the Conditions.
func (e *Environment) Heal() { clear(e.blockedLinks) }

// Handle implements platform.Network.
func (p *Process) Handle(service platform.Service, handler func(source platform.NodeID, frame []byte)) {
	if p.handlers == nil {
		p.handlers = map[platform.Service]func(platform.NodeID, []byte){}
	}
	p.handlers[service] = handler
}

// HandleDisconnect implements platform.Network.
func (p *Process) HandleDisconnect(handler func(node platform.NodeID)) {
	p.disconnectHandlers = append(p.disconnectHandlers, handler)
}

// HandleConnectionLoss implements platform.Network.
func (p *Process) HandleConnectionLoss(handler func(node platform.NodeID)) {
	p.lossHandlers = append(p.lossHandlers, handler)
}

// GetLinkSilence implements platform.Network.
func (p *Process) GetLinkSilence(source platform.NodeID) time.Duration {
	return p.environment.Now() - p.environment.deliveryTimes[link{source, p.node.address}]
}

// IsLinkLossy implements platform.Network. The simulated network has no packets.
func (p *Process) IsLinkLossy(platform.NodeID) bool { return false }

// ReportConnectionLoss gives the process the hint that its connection to peer has failed.
func (p *Process) ReportConnectionLoss(peer platform.NodeID) {
	for _, handler := range p.lossHandlers {
		handler(peer)
	}
}

// Send implements platform.Network. It returns false if destination has no process; a blocked link
// loses frames silently.
func (p *Process) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	isSent := p.sendTo(p.environment.nodes[destination], service, parts)
	return p.sendTo(p.environment.nodes[destination+copyAddressOffset], service, parts) || isSent
}

func (p *Process) sendTo(target *Node, service platform.Service, parts [][]byte) bool {
	environment, source := p.environment, p.node.id
	if !p.IsAlive() || target == nil || target.process == nil {
		return false
	}
	if environment.blockedLinks[link{p.node.address, target.address}] || environment.DrawChance(environment.conditions.LossProbability) {
		return true
	}
	frame := slices.Concat(parts...)
	deliver := func(receiver *Process) {
		if !service.HasOwnConnection() {
			environment.deliveryTimes[link{source, target.address}] = environment.Now()
		}
		switch handler := receiver.handlers[service]; {
		case handler == nil:
		case service == platform.ServiceReply:
			// The real transport reuses the memory of these frames.
			borrowed := slices.Clone(frame)
			handler(source, borrowed)
			clear(borrowed)
		default:
			handler(source, frame)
		}
	}
	environment.transmit(source, target, deliver)
	if environment.DrawChance(environment.conditions.DuplicateProbability) {
		environment.transmit(source, target, deliver)
	}
	return true
}

// transmit calls deliver after a network delay, in whichever process target has by then.
func (e *Environment) transmit(source platform.NodeID, target *Node, deliver func(receiver *Process)) {
	delay := e.DrawDuration(e.conditions.MinDelay, e.conditions.MaxDelay) + e.linkDelays[link{source, target.id}]
	if e.DrawChance(e.conditions.LongDelayProbability) {
		delay += e.DrawDuration(0, e.conditions.MaxLongDelay)
	}
	e.Schedule(delay, func() {
		target.recentFrames[target.frameCount%recentFrameCount] = deliver
		target.frameCount++
		target.receive(deliver)
	})
}

func (n *Node) receive(deliver func(receiver *Process)) {
	if receiver := n.process; receiver != nil {
		receiver.runAction(func() { deliver(receiver) })
	}
}

// RepeatRecentFrames delivers the last frames and hints that reached the node once more, each within maxDelay.
func (n *Node) RepeatRecentFrames(maxDelay time.Duration) {
	for _, deliver := range n.recentFrames[:min(n.frameCount, recentFrameCount)] {
		n.environment.Schedule(n.environment.DrawDuration(0, maxDelay), func() { n.receive(deliver) })
	}
}

func (e *Environment) sendDisconnectHints(source platform.NodeID) {
	for _, destination := range slices.Sorted(maps.Keys(e.nodes)) {
		if destination == source || e.blockedLinks[link{source, destination}] {
			continue
		}
		e.transmit(source, e.nodes[destination], func(receiver *Process) {
			for _, handler := range receiver.disconnectHandlers {
				handler(source)
			}
		})
	}
}
