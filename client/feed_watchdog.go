package client

import (
	"sync"
	"time"
)

// minFeedBytesPerSecond is the input that shows a batch in transit. The advice on the same connection is under a third of it.
const minFeedBytesPerSecond = 8 << 10

// feedWatchdog ends the wait for a message of a feed after a timeout, unless the message is still arriving.
type feedWatchdog struct {
	input  *inputMonitor
	cancel func()

	mutex sync.Mutex
	timer *time.Timer
	// timeout is 0 while the watchdog is stopped.
	timeout time.Duration
}

func (w *feedWatchdog) restartTimeout(timeout time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.input.endFrame()
	if w.timeout = timeout; w.timer == nil {
		w.timer = time.AfterFunc(timeout, w.checkInput)
	} else {
		w.timer.Reset(timeout)
	}
}

func (w *feedWatchdog) stopTimeout() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timeout = 0
	w.timer.Stop()
}

func (w *feedWatchdog) checkInput() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.timeout == 0:
	case float64(w.input.unreportedBytes.Swap(0)) >= minFeedBytesPerSecond*w.timeout.Seconds():
		w.timer.Reset(w.timeout)
	default:
		w.cancel()
	}
}
