package relay

import (
	"sync"
	"sync/atomic"
)

const (
	// A flow of heavyFlowBytes within flowTickCount, or about 2,000 small frames a second, fills its own
	// writes. It gets a direct link until the end of the next such period.
	heavyFlowBytes = 1 << 20
	flowTickCount  = 50
	// bypassTickCount is how long a flow that the relays could not deliver uses a direct link.
	bypassTickCount = 500
)

// peer is the end-to-end state for a node that has no link to this one.
type peer struct {
	// sent is the number of the last message for the node.
	sent atomic.Uint64

	mutex sync.Mutex
	// flowBytes is what was sent to the node in the period that ends at flowEndTick.
	flowBytes                  int
	flowEndTick, directEndTick int64
	received                   duplicateFilter
}

// recordFlow counts a frame of byteCount bytes, and reports whether the flow is heavy.
func (p *peer) recordFlow(byteCount int, tick int64) (isHeavy bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if tick >= p.flowEndTick {
		p.flowBytes, p.flowEndTick = 0, tick+flowTickCount
	}
	if p.flowBytes += byteCount + messageOverheadBytes; p.flowBytes >= heavyFlowBytes {
		p.directEndTick = max(p.directEndTick, p.flowEndTick+flowTickCount)
	}
	return tick < p.directEndTick
}

func (p *peer) bypassRelays(tick int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.directEndTick = tick + bypassTickCount
}

func (p *peer) admitMessage(number uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.received.admit(number)
}
