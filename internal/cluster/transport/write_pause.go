package transport

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A node's calls and packets are spread over all the other nodes, so the larger the cluster, the fewer
// frames share a write, until each costs a system call and a network packet of its own. A connection
// therefore pauses after a write, for a time that grows with the number of peers, which bounds the
// node's writes per second. A quiet connection still sends at once, and a Raft frame ends the pause.
// See journal/scale.md.
//
// A busy connection pauses in a small cluster too. Its Raft frames are so frequent that the others wait
// little for one, and the writes halve. See journal/transport.md.
const (
	pausePerPeer = 150 * time.Microsecond
	// minPause is the pause below which a timer costs more than it saves.
	minPause = time.Millisecond
	maxPause = 4 * time.Millisecond
	// unpacedWriteBytes is the size of a write that is worth its cost, and is followed by no pause.
	unpacedWriteBytes = chunkBytes
	// A connection is busy if it sends busyFrameCount frames in a busyWindow.
	busyFrameCount = 800
	busyWindow     = 100 * time.Millisecond
)

// loadMeter measures a connection's frame rate in consecutive windows.
type loadMeter struct {
	startTime  time.Duration
	frameCount int
	isBusy     bool
}

func (m *loadMeter) recordFrames(frameCount int, now time.Duration) {
	m.frameCount += frameCount
	if elapsed := now - m.startTime; elapsed >= busyWindow {
		*m = loadMeter{startTime: now, isBusy: m.frameCount >= int(elapsed/(busyWindow/busyFrameCount))}
	}
}

// GetWritePause returns the pause after a small write on a node that is connected to peerCount others.
func GetWritePause(peerCount int) time.Duration {
	if pause := time.Duration(peerCount) * pausePerPeer; pause >= minPause {
		return min(pause, maxPause)
	}
	return 0
}

// pauseWriter lets frames accumulate after a write of frameCount frames and byteCount bytes.
func (c *connection) pauseWriter(frameCount, byteCount int) {
	pause := GetWritePause(int(c.link.transport.connectedPeerCount.Load()))
	if c.load.recordFrames(frameCount, c.link.transport.getElapsedTime()); c.load.isBusy {
		pause = max(pause, minPause)
	}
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
