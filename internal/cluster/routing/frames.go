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

// sendCalls sends calls, whose Sink is r, to node.
func (r *route) sendCalls(node platform.NodeID, calls []Call, now time.Duration, scratch *scratch) {
	scratch.frame = codec.AppendUint(codec.AppendFixed64(append(scratch.frame[:0], frameCalls), r.router.incarnation), uint64(r.shard))
	headerBytes := len(scratch.frame)
	for index := range calls {
		if scratch.frame = appendCall(scratch.frame, &calls[index], now); len(scratch.frame) >= targetFrameBytes || index == len(calls)-1 {
			r.outbox.addFrame(node, headerBytes, scratch.frame, nil)
			scratch.frame = scratch.frame[:headerBytes]
		}
	}
}

// holdDroppedCalls keeps the calls of a frame of sendCalls, which the network has refused, for another attempt.
func (r *route) holdDroppedCalls(frame []byte) {
	reader := codec.NewReader(frame[1:])
	reader.Fixed64()
	for reader.Uint(); reader.Len() > 0; {
		var call Call
		readCall(&reader, &call, 0)
		r.holdCall(call.Token, StatusNotLeader)
	}
}

func appendCall(frame []byte, call *Call, now time.Duration) []byte {
	frame = append(codec.AppendUint(codec.AppendFixed64(frame, call.Token), uint64(call.Slot)), byte(call.Class))
	frame = codec.AppendUint(codec.AppendUint(frame, uint64(call.Commodity)), uint64(call.Caller.credentialHash))
	return codec.AppendBytes(codec.AppendInt(frame, (call.Deadline-now).Microseconds()), call.Payload)
}

// readCall sets the fields of call that appendCall has written.
func readCall(reader *codec.Reader, call *Call, now time.Duration) {
	call.Token = reader.Fixed64()
	slot := reader.Uint()
	call.Slot, call.Class, call.Commodity = command.Slot(slot), Class(reader.Byte()), uint32(reader.Uint())
	call.Caller.credentialHash = uint32(reader.Uint())
	call.Deadline = now + time.Duration(reader.Int())*time.Microsecond
	if call.Payload = reader.Bytes(); slot >= command.SlotCount || call.Class >= ClassCount {
		reader.Fail()
	}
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
		scratch.calls = append(scratch.calls, Call{})
		call := &scratch.calls[len(scratch.calls)-1]
		call.Sink = sink
		readCall(reader, call, now)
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
