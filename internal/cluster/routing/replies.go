package routing

import (
	"sync"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// A ServiceReply frame has the caller's incarnation, then for each reply its token, status and payload. It takes no
	// further reply at replyFrameBytes, so that the transport can usually pass it on without a copy.
	replyFrameBytes  = 8 << 10
	replyHeaderBytes = 8
	// A payload of largeReplyBytes or more has a ServiceLargeReply frame to itself. Only reads and queries have such results.
	largeReplyBytes = 64 << 10
	// openFrameCount is the number of nodes for which a batch of replies builds frames at once.
	openFrameCount = 16
	// replyWindowCount is the number of replies whose cache misses overlap.
	replyWindowCount = 32
)

// Reply is the reply to one call.
type Reply struct {
	Sink    Sink
	Token   uint64
	Status  Status
	Payload []byte
}

// PrefetchSink is a Sink whose state is usually in another core's cache.
type PrefetchSink interface {
	// PrefetchReply starts to load what DeliverReply uses into the CPU cache.
	PrefetchReply()
}

// remoteSink returns replies to one process of another node. If a frame is lost with its connection, that node's Router answers its calls.
type remoteSink struct {
	router      *Router
	node        platform.NodeID
	incarnation uint64
	outbox      outbox
}

func (r *Router) getRemoteSink(node platform.NodeID, incarnation uint64) *remoteSink {
	peer := r.getPeer(node)
	sink := peer.sink.Load()
	if sink == nil || sink.incarnation != incarnation {
		sink = &remoteSink{router: r, node: node, incarnation: incarnation}
		sink.outbox.initialize(r, platform.ServiceReply, replyFrameBytes, func(frame []byte) {
			sink.reportDroppedFrame(frame, StatusUnavailable, platform.ServiceLargeReply)
		})
		peer.sink.Store(sink)
	}
	return sink
}

// DeliverReply implements Sink.
func (s *remoteSink) DeliverReply(token uint64, status Status, payload []byte) {
	DeliverReplies([]Reply{{s, token, status, payload}})
}

// DeliverReplies passes each reply to its Sink, at a lower cost than separate calls and in any order.
func DeliverReplies(replies []Reply) {
	batch := replyBatchPool.Get().(*replyBatch)
	for index := range replies {
		switch next := &replies[index]; sink := next.Sink.(type) {
		case *remoteSink:
			batch.addRemoteReply(sink, next)
		case *route:
			batch.addLocalReply(sink, next)
		default:
			sink.DeliverReply(next.Token, next.Status, next.Payload)
		}
	}
	batch.finish()
}

// replyBatch collects replies into one frame for each node, and into windows of one route.
type replyBatch struct {
	frames [openFrameCount]replyFrame
	route  *route
	window []Reply
}

var replyBatchPool = sync.Pool{New: func() any { return &replyBatch{} }}

// replyFrame is an unsent frame, unless sink is nil.
type replyFrame struct {
	sink    *remoteSink
	encoded []byte
}

func (b *replyBatch) addRemoteReply(sink *remoteSink, reply *Reply) {
	if len(reply.Payload) >= largeReplyBytes {
		header := appendReplyHeader(codec.AppendFixed64(nil, sink.incarnation), reply.Token, reply.Status, len(reply.Payload))
		if !sink.router.options.Network.Send(sink.node, platform.ServiceLargeReply, header, reply.Payload) {
			sink.reportDroppedFrame(header, StatusOverloaded, platform.ServiceReply)
		}
		return
	}
	frame := &b.frames[sink.node%openFrameCount]
	if frame.sink != sink {
		frame.send(nil)
		frame.sink, frame.encoded = sink, codec.AppendFixed64(frame.encoded[:0], sink.incarnation)
	}
	frame.encoded = appendReplyHeader(frame.encoded, reply.Token, reply.Status, len(reply.Payload))
	if len(frame.encoded)+len(reply.Payload) < replyFrameBytes {
		frame.encoded = append(frame.encoded, reply.Payload...)
	} else {
		frame.send(reply.Payload)
	}
}

func appendReplyHeader(frame []byte, token uint64, status Status, payloadBytes int) []byte {
	return codec.AppendUint(append(codec.AppendFixed64(frame, token), byte(status)), uint64(payloadBytes))
}

// send passes on the frame, followed by tail.
func (f *replyFrame) send(tail []byte) {
	if f.sink != nil {
		f.sink.outbox.addFrame(f.sink.node, replyHeaderBytes, f.encoded, tail)
		f.sink = nil
	}
}

// reportDroppedFrame answers the calls of a frame that its queue refused with status, through the queue of service, so that
// they do not wait for their deadlines. The last payload of dropped may be missing.
func (s *remoteSink) reportDroppedFrame(dropped []byte, status Status, service platform.Service) {
	reader := codec.NewReader(dropped)
	frame := codec.AppendFixed64(nil, reader.Fixed64())
	for reader.Len() > 0 {
		frame = appendReplyHeader(frame, reader.Fixed64(), status, 0)
		reader.Byte()
		payloadBytes := int(reader.Uint())
		reader.Raw(min(payloadBytes, reader.Len()))
		s.router.droppedReplyCount.Add(1)
	}
	s.router.options.Network.Send(s.node, service, frame)
}

// CountDroppedReplies returns the number of replies to other nodes that the network has refused.
func (r *Router) CountDroppedReplies() uint64 { return r.droppedReplyCount.Load() }

func (b *replyBatch) addLocalReply(sink *route, reply *Reply) {
	if reply.Status != StatusAnswered {
		sink.DeliverReply(reply.Token, reply.Status, reply.Payload)
		return
	}
	if sink != b.route || len(b.window) == replyWindowCount {
		b.deliverWindow()
	}
	b.route, b.window = sink, append(b.window, *reply)
}

func (b *replyBatch) deliverWindow() {
	if len(b.window) == 0 {
		return
	}
	answered := b.route.removeAnsweredCalls(b.window)
	for index := range answered {
		if sink, isPrefetchSink := answered[index].Sink.(PrefetchSink); isPrefetchSink {
			sink.PrefetchReply()
		}
	}
	for _, reply := range answered {
		reply.Sink.DeliverReply(reply.Token, reply.Status, reply.Payload)
	}
	clear(b.window)
	b.route, b.window = nil, b.window[:0]
}

// finish delivers the remaining replies and returns b to the pool.
func (b *replyBatch) finish() {
	for index := range b.frames {
		b.frames[index].send(nil)
	}
	b.deliverWindow()
	replyBatchPool.Put(b)
}

// removeAnsweredCalls returns those of replies whose calls were pending, each with its caller's Sink and Token.
// It overwrites replies.
func (r *route) removeAnsweredCalls(replies []Reply) []Reply {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range replies {
		r.pending.prefetch(replies[index].Token)
	}
	answered := replies[:0]
	for _, reply := range replies {
		if call := r.pending.find(reply.Token); call != nil {
			answered = append(answered, Reply{call.Sink, call.Token, reply.Status, reply.Payload})
			r.pending.remove(call)
		}
	}
	return answered
}

// handleReplyFrame ignores the rest of a malformed frame.
func (r *Router) handleReplyFrame(source platform.NodeID, frame []byte) {
	r.recordFrame(source)
	reader := codec.NewReader(frame)
	if reader.Fixed64() != r.incarnation {
		return
	}
	batch := replyBatchPool.Get().(*replyBatch)
	for reader.Len() > 0 {
		reply := Reply{Token: reader.Fixed64(), Status: Status(reader.Byte()), Payload: reader.Bytes()}
		if route := r.findRoute(reply.Token >> tokenShardShift); reader.Err() == nil && route != nil && reply.Status <= StatusDeadlineExceeded {
			batch.addLocalReply(route, &reply)
		}
	}
	batch.finish()
}
