package transport

import (
	"time"

	"github.com/dovetailforge/meridian/internal/platform"
)

// A node's calls and packets are spread over all the other nodes, so the larger the cluster, the fewer
// frames share a write, until each costs a system call and a network packet of its own. A connection
// therefore pauses after a write, for a time that grows with the number of peers, which bounds the
// node's writes per second. A quiet connection still sends at once, and a Raft frame ends the pause.
// See journal/scale.md.
const (
	pausePerPeer = 150 * time.Microsecond
	// minPause is the pause below which a timer costs more than it saves.
	minPause = time.Millisecond
	maxPause = 4 * time.Millisecond
	// unpacedWriteBytes is the size of a write that is worth its cost, and is followed by no pause.
	unpacedWriteBytes = chunkBytes
)

// GetWritePause returns the pause after a small write on a node that is connected to peerCount others.
func GetWritePause(peerCount int) time.Duration {
	if pause := time.Duration(peerCount) * pausePerPeer; pause >= minPause {
		return min(pause, maxPause)
	}
	return 0
}

// pauseWriter lets frames accumulate after a write of byteCount bytes.
func (c *connection) pauseWriter(byteCount int) {
	pause := GetWritePause(int(c.link.transport.connectedPeerCount.Load()))
	if pause == 0 || byteCount >= unpacedWriteBytes {
		return
	}
	c.link.mutex.Lock()
	c.writerPaused = c.link.queues[platform.ServiceRaft].byteCount == 0
	isPaused := c.writerPaused
	c.link.mutex.Unlock()
	if !isPaused {
		return
	}
	c.pauseTimer.Reset(pause)
	select {
	case <-c.pauseTimer.C:
	case <-c.wakeup:
	case <-c.closed:
	}
}

// endPause is called with link.mutex held.
func (c *connection) endPause() {
	if c.writerPaused {
		c.writerPaused = false
		c.signalWriter()
	}
}
