package routing

import (
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// outbox merges frames that have the same header, and sends the result just before the round's write to the peer.
//
// Each cycle of each gateway loop makes a frame for each shard, and each entry and packet one for each node that it answers.
// Most carry one or two calls, whose work is less than that of a frame on both nodes. See journal/design/merged-frames.md.
//
// A node without rounds sends each frame at once. An outbox is safe for concurrent use, and keeps the order of its frames.
type outbox struct {
	router  *Router
	service platform.Service
	// maxBytes is the size from which a frame does not wait.
	maxBytes int
	// reportDrop receives each frame that the network has refused, without the mutex. It may be nil.
	reportDrop func(frame []byte)
	// flushTask is flushFrame.
	flushTask func()

	mutex sync.Mutex
	// merged waits for node, unless it is empty.
	merged []byte
	node   platform.NodeID
	// isDeferred is true while a call of flushTask waits for the round.
	isDeferred bool
	// parts is the argument of Network.Send.
	parts [3][]byte
}

func (o *outbox) initialize(router *Router, service platform.Service, maxBytes int, reportDrop func(frame []byte)) {
	o.router, o.service, o.maxBytes, o.reportDrop, o.flushTask = router, service, maxBytes, reportDrop, o.flushFrame
}

// addFrame copies or sends frame followed by tail. The first headerBytes of all frames for one node must be equal.
func (o *outbox) addFrame(node platform.NodeID, headerBytes int, frame, tail []byte) {
	var dropped [2][]byte
	o.mutex.Lock()
	if node != o.node {
		dropped[0], o.node = o.sendMerged(nil, nil), node
	}
	if len(o.merged) > 0 {
		frame = frame[headerBytes:]
	}
	if len(o.merged)+len(frame)+len(tail) < o.maxBytes && o.deferFlush() {
		o.merged = append(append(o.merged, frame...), tail...)
	} else {
		dropped[1] = o.sendMerged(frame, tail)
	}
	o.mutex.Unlock()
	o.reportDrops(dropped[:]...)
}

// deferFlush reports whether flushTask will run in this round. The caller holds the mutex.
func (o *outbox) deferFlush() bool {
	// A relayed frame would wait for its own phase as well.
	if options := &o.router.options; !o.isDeferred && (options.NeedsRelay == nil || !options.NeedsRelay(o.node)) {
		o.isDeferred = options.Rounds.DeferBeforeSend(o.flushTask)
	}
	return o.isDeferred
}

func (o *outbox) flushFrame() {
	o.mutex.Lock()
	o.isDeferred = false
	dropped := o.sendMerged(nil, nil)
	o.mutex.Unlock()
	o.reportDrops(dropped)
}

// sendMerged sends merged, frame and tail as one frame, and returns a copy if the network refuses it. The caller holds the mutex.
func (o *outbox) sendMerged(frame, tail []byte) (dropped []byte) {
	o.parts = [...][]byte{o.merged, frame, tail}
	if len(o.merged)+len(frame) > 0 && !o.router.options.Network.Send(o.node, o.service, o.parts[:]...) {
		dropped = slices.Concat(o.parts[:]...)
	}
	o.merged, o.parts = o.merged[:0], [3][]byte{}
	return dropped
}

func (o *outbox) reportDrops(frames ...[]byte) {
	for _, frame := range frames {
		if frame != nil && o.reportDrop != nil {
			o.reportDrop(frame)
		}
	}
}
