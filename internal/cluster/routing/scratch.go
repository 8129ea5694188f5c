package routing

import (
	"sync"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxRetainedFrameBytes keeps a rare large frame from staying in the pool.
const maxRetainedFrameBytes = 1 << 20

// scratch holds the reusable buffers of one goroutine's work on a batch.
type scratch struct {
	// shards lists the batch's shards in order of first appearance. For each, groups holds the first
	// and last of its calls, and next links each call to the following one. All are 1-based indexes.
	shards []uint16
	groups []struct{ first, last int32 }
	next   []int32

	calls []Call
	frame []byte
	parts [2][]byte
}

var scratchPool = sync.Pool{New: func() any { return &scratch{} }}

func getScratch() *scratch { return scratchPool.Get().(*scratch) }

func (s *scratch) release() {
	s.resetCalls()
	if cap(s.frame) > maxRetainedFrameBytes {
		s.frame = nil
	}
	scratchPool.Put(s)
}

func (s *scratch) resetCalls() {
	clear(s.calls)
	s.calls = s.calls[:0]
}

// groupByShard fills shards. The caller must then call takeGroup for each of them.
func (s *scratch) groupByShard(table *routeTable, calls []Call) {
	if len(s.groups) < len(table.routes) {
		s.groups = make([]struct{ first, last int32 }, len(table.routes))
	}
	s.shards, s.next = s.shards[:0], s.next[:0]
	for index := range calls {
		shard := table.shardsBySlot[calls[index].Slot]
		group, number := &s.groups[shard], int32(index+1)
		if s.next = append(s.next, 0); group.first == 0 {
			group.first = number
			s.shards = append(s.shards, shard)
		} else {
			s.next[group.last-1] = number
		}
		group.last = number
	}
}

// takeGroup returns a copy of the calls of shard, which is valid until the next call.
func (s *scratch) takeGroup(shard uint16, calls []Call) []Call {
	s.resetCalls()
	for number := s.groups[shard].first; number != 0; number = s.next[number-1] {
		s.calls = append(s.calls, calls[number-1])
	}
	s.groups[shard].first = 0
	return s.calls
}

// sendFrame sends frame followed by payload. The argument list is in s, so that it is not allocated.
func (s *scratch) sendFrame(network platform.Network, destination platform.NodeID, service platform.Service, payload []byte) bool {
	s.parts = [2][]byte{s.frame, payload}
	sent := network.Send(destination, service, s.parts[:]...)
	s.parts = [2][]byte{}
	return sent
}
