package routing

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The first byte of a ServiceCall frame. A ServiceChannel frame is a shard ID, then the packet.
const (
	// frameCalls has the sender's incarnation and a shard ID, then for each call its token, slot, class,
	// commodity, credential hash, remaining time in microseconds and payload.
	frameCalls byte = iota + 1
	// frameProbe has a shard ID, and asks for a frameHint.
	frameProbe
	// frameHint has a shard ID, a leader and a term.
	frameHint
	// frameReturnPaths has for each path a transaction ID, a node, its incarnation and a token.
	frameReturnPaths
)

// targetFrameBytes is the size after which a batch of calls continues in another frame.
const targetFrameBytes = 16 << 10

// emptyPacketInterval is the least time between two empty packets for one shard. Each leader on the node probes every shard
// once a second, and one probe serves all of them.
const emptyPacketInterval = 900 * time.Millisecond

// sendCalls sends calls to node, and returns those that the network dropped at once.
func (r *Router) sendCalls(node platform.NodeID, shard command.ShardID, calls []Call, now time.Duration, scratch *scratch) []Call {
	for len(calls) > 0 {
		frame := codec.AppendUint(codec.AppendFixed64(append(scratch.frame[:0], frameCalls), r.incarnation), uint64(shard))
		count := 0
		for ; count < len(calls) && len(frame) < targetFrameBytes; count++ {
			call := &calls[count]
			frame = append(codec.AppendUint(codec.AppendFixed64(frame, call.Token), uint64(call.Slot)), byte(call.Class))
			frame = codec.AppendUint(codec.AppendUint(frame, uint64(call.Commodity)), uint64(call.Caller.credentialHash))
			frame = codec.AppendInt(frame, (call.Deadline - now).Microseconds())
			frame = codec.AppendBytes(frame, call.Payload)
		}
		if scratch.frame = frame; !scratch.sendFrame(r.options.Network, node, platform.ServiceCall, nil) {
			break
		}
		calls = calls[count:]
	}
	return calls
}

func (r *Router) sendProbe(route *route, node platform.NodeID) {
	if node == r.options.NodeID {
		route.receiveHint(node, route.getLocalLeader())
	} else {
		r.options.Network.Send(node, platform.ServiceCall, codec.AppendUint([]byte{frameProbe}, uint64(route.shard)))
	}
}

// sendHint tells node which leader this node's replica of shard knows.
func (r *Router) sendHint(node platform.NodeID, shard uint64) {
	var hint leaderHint
	if route := r.findRoute(shard); route != nil {
		hint = route.getLocalLeader()
	}
	frame := codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{frameHint}, shard), uint64(hint.node)), hint.term)
	r.options.Network.Send(node, platform.ServiceCall, frame)
}

// handleCallFrame ignores a malformed frame.
func (r *Router) handleCallFrame(source platform.NodeID, frame []byte) {
	peer := r.getPeer(source)
	r.storeTick(&peer.askedTick)
	reader := codec.NewReader(frame)
	switch reader.Byte() {
	case frameCalls:
		r.receiveCalls(source, &reader)
	case frameReturnPaths:
		r.receiveReturnPaths(&reader)
	case frameProbe:
		r.sendHint(source, reader.Uint())
	case frameHint:
		r.storeTick(&peer.heardTick)
		route, hint := r.findRoute(reader.Uint()), leaderHint{platform.NodeID(reader.Uint()), reader.Uint()}
		if reader.Err() == nil && route != nil {
			route.receiveHint(source, hint)
		}
	}
}

func (r *Router) receiveCalls(source platform.NodeID, reader *codec.Reader) {
	incarnation, route := reader.Fixed64(), r.findRoute(reader.Uint())
	sink := r.getRemoteSink(source, incarnation)
	scratch := getScratch()
	defer scratch.release()
	now := r.options.Runtime.MonotonicTime()
	for reader.Len() > 0 {
		token, slot, class, commodity := reader.Fixed64(), reader.Uint(), Class(reader.Byte()), uint32(reader.Uint())
		caller := Caller{credentialHash: uint32(reader.Uint())}
		deadline := now + time.Duration(reader.Int())*time.Microsecond
		call := Call{Slot: command.Slot(slot), Class: class, Commodity: commodity, Caller: caller, Deadline: deadline, Payload: reader.Bytes(), Sink: sink, Token: token}
		scratch.calls = append(scratch.calls, call)
		if slot >= command.SlotCount || class >= ClassCount {
			reader.Fail()
		}
	}
	if reader.Err() == nil {
		r.options.Rounds.RecordArrival()
		r.options.Rounds.RecordCalls(len(scratch.calls))
		route.submitLocally(scratch.calls)
	}
}

// SendPacket implements PacketSender. It drops the packet while the shard has no known leader.
func (r *Router) SendPacket(destination command.ShardID, packet []byte) {
	route := r.findRoute(uint64(destination))
	if route == nil || len(packet) == 0 && !route.admitEmptyPacket() {
		return
	}
	r.answerHandoffs(packet)
	target := platform.NodeID(route.target.Load())
	// A packet for a node that has just been heard from may be a bare acknowledgement, which nothing answers.
	// Any other is retransmitted if it is lost.
	if target == 0 || !r.wasHeardRecently(target) {
		route.recordUse(target)
	}
	switch target {
	case 0:
	case r.options.NodeID:
		if !route.deliverPacket(append([]byte(nil), packet...)) {
			route.receiveHint(target, leaderHint{})
		}
	default:
		scratch := getScratch()
		scratch.frame = codec.AppendUint(scratch.frame[:0], uint64(destination))
		scratch.sendFrame(r.options.Network, target, platform.ServiceChannel, packet)
		scratch.release()
	}
}

// admitEmptyPacket reports whether emptyPacketInterval has passed since it last returned true.
func (r *route) admitEmptyPacket() bool {
	now, dueTime := int64(r.router.options.Runtime.MonotonicTime()), r.emptyPacketDueTime.Load()
	return now >= dueTime && r.emptyPacketDueTime.CompareAndSwap(dueTime, now+int64(emptyPacketInterval))
}

func (r *Router) handlePacketFrame(source platform.NodeID, frame []byte) {
	r.recordFrame(source)
	r.options.Rounds.RecordArrival()
	r.options.Rounds.RecordCalls(1)
	reader := codec.NewReader(frame)
	shard := reader.Uint()
	if route := r.findRoute(shard); route == nil || !route.deliverPacket(reader.Rest()) {
		r.sendHint(source, shard)
	}
}

// deliverPacket reports whether this node's replica took packet as the leader.
func (r *route) deliverPacket(packet []byte) bool {
	server := r.getServer()
	return server != nil && server.ReceivePacket(packet)
}
