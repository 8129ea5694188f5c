package gateway

import (
	"time"

	"github.com/dovetailforge/meridian/api/wire"
)

// A client pings after a third of its failover timeout, and dials another node after all of it. With a fixed timeout, a short stall
// therefore costs pings and handshakes in proportion to the clients, and with enough of them that cost prolongs the stall.
// So a node announces a least timeout that grows with its clients. See journal/design/many-instances.md.
const (
	// failoverTimePerClient is about twice the CPU time of a handshake. At that, pings take at most a tenth of the node's CPU.
	failoverTimePerClient = 500 * time.Microsecond
	// The announced timeout is a multiple of failoverTimeoutStep, which is the default of the SDKs. Up to one step it is noFailoverTimeout.
	failoverTimeoutStep = 200 * time.Millisecond
	noFailoverTimeout   = time.Millisecond
	// maxFailoverTimeout lets a client leave a dead node well within the default timeout of a session.
	maxFailoverTimeout = 2 * time.Second
)

// computeMinFailoverTimeout returns ResponseBatch.min_failover_timeout_ms for a node that is the home of clientCount clients.
func computeMinFailoverTimeout(clientCount int64, processorCount int) time.Duration {
	timeout := time.Duration(clientCount) * failoverTimePerClient / time.Duration(processorCount)
	if timeout <= failoverTimeoutStep {
		return noFailoverTimeout
	}
	return min((timeout + failoverTimeoutStep - 1).Truncate(failoverTimeoutStep), maxFailoverTimeout)
}

// announceFailoverTimeout adds the least failover timeout to the output of a home stream, if it has changed. The caller holds the mutex.
func (e *exchange) announceFailoverTimeout() {
	timeout := computeMinFailoverTimeout(e.gateway.routingPermits.homeStreamCount.Load(), e.gateway.options.ProcessorCount)
	if timeout != e.announcedFailoverTimeout && !e.pushed.isDedicated {
		e.announcedFailoverTimeout = timeout
		e.output = wire.AppendVarintField(e.output, wire.MinFailoverTimeoutField, uint64(timeout.Milliseconds()))
	}
}
