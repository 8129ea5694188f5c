// Package logqueue keeps a slow or stalled log destination, such as a full pipe, from blocking the process.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds about 20,000 lines. As much again may be in the write that blocks.
	maxQueuedBytes = 4 << 20
	// flushTimeout bounds the wait for the destination when the process ends.
	flushTimeout = 2 * time.Second
)

// Writer is an io.Writer that never waits for its destination. It drops each whole Write that its queue cannot hold.
type Writer struct {
	destination io.Writer

	mutex  sync.Mutex
	queued []byte
	// drained is closed when the goroutine that writes the queue ends, and nil while none runs.
	drained      chan struct{}
	droppedCount int
	reportDrops  func(droppedCount int)
}

// NewWriter returns a Writer to destination.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// OnDrops sets the function that is told the number of dropped writes once the destination accepts data again. It may call Write.
func (w *Writer) OnDrops(reportDrops func(droppedCount int)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportDrops = reportDrops
}

// Write queues line, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	if w.queued = append(w.queued, line...); w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeQueue()
	}
	return len(line), nil
}

func (w *Writer) writeQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount, reportDrops := w.queued, w.droppedCount, w.reportDrops
		if w.queued, w.droppedCount = nil, 0; len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		if droppedCount > 0 && reportDrops != nil {
			reportDrops(droppedCount)
		}
		_, _ = w.destination.Write(lines) // There is no other place to report a failure.
	}
}

// Flush waits until the queue is written, for at most flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}
