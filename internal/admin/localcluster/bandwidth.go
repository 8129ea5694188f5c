package localcluster

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// limitedSliceBytes is what a connection transmits before the others of its node get their turn.
	limitedSliceBytes = 16 << 10
	// limitedWindowBytes is the receive buffer of a limited connection, so that the excess waits at its sender.
	limitedWindowBytes = 256 << 10
	// maxBurstTime is the idle time that a limiter credits, which compensates for late timers.
	maxBurstTime = 5 * time.Millisecond
)

// rateLimiter is one direction of a node's network interface. Its zero value has no limit.
type rateLimiter struct {
	bytesPerSecond atomic.Int64
	mutex          sync.Mutex
	// idleTime is when all reserved bytes have been transmitted.
	idleTime time.Time
}

func (l *rateLimiter) isLimited() bool { return l.bytesPerSecond.Load() != 0 }

// waitForTransmission returns when byteCount bytes have followed those of the earlier calls.
func (l *rateLimiter) waitForTransmission(byteCount int) {
	bytesPerSecond := l.bytesPerSecond.Load()
	if bytesPerSecond == 0 {
		return
	}
	l.mutex.Lock()
	if earliest := time.Now().Add(-maxBurstTime); l.idleTime.Before(earliest) {
		l.idleTime = earliest
	}
	l.idleTime = l.idleTime.Add(time.Duration(int64(byteCount) * int64(time.Second) / bytesPerSecond))
	endTime := l.idleTime
	l.mutex.Unlock()
	time.Sleep(time.Until(endTime))
}

// networkInterface limits all that a node exchanges with the other nodes.
type networkInterface struct{ outbound, inbound rateLimiter }

// getInterface returns that of the node whose proxy has address.
func (t *linkTable) getInterface(address string) *networkInterface {
	found, _ := t.interfaces.LoadOrStore(address, &networkInterface{})
	return found.(*networkInterface)
}

// SetBandwidth limits the node's traffic with the other nodes to bytesPerSecond in each direction, which its connections
// share equally. 0 removes the limit. Clients are not affected. It needs Options.EnableProxies.
func (n *Node) SetBandwidth(bytesPerSecond int64) error {
	if !n.cluster.options.EnableProxies {
		return errors.New("cannot limit the bandwidth: Options.EnableProxies is false")
	}
	limited := n.cluster.links.getInterface(n.proxy.getAddress())
	limited.outbound.bytesPerSecond.Store(bytesPerSecond)
	limited.inbound.bytesPerSecond.Store(bytesPerSecond)
	return nil
}
