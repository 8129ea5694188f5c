package pacing

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A write request has requestBytes, doubled for each increment of its urgency up to maxRequestUrgency.
	requestBytes      = 256 << 10
	maxRequestUrgency = 6
	// The urgency rises with each backlogBytesPerUrgency of all files, and with each syncTimePerUrgency of a sync.
	backlogBytesPerUrgency = 64 << 20
	syncTimePerUrgency     = 125 * time.Millisecond
	// A request that takes over slowRequestTime for each requestBytes marks the disk as slow for slowPeriod. The next
	// request waits slowDelayFactor times as long, up to half of slowPeriod.
	slowRequestTime = 5 * time.Millisecond
	slowPeriod      = 200 * time.Millisecond
	slowDelayFactor = 4
)

// WritebackFS gives the synchronous writes of a log priority over the write-back of other files.
//
// A disk may serve its requests in order, so a log write waits for all the bytes that were submitted before it.
// SyncTo therefore only queues its range. One goroutine writes the ranges back in small requests, and pauses while the
// disk is slow. Sync writes the rest of its own file in such requests, without pauses. All of them take turns, so one request is
// in flight. Requests grow with the backlog and with the duration of a sync, as far as requestSizer allows.
type WritebackFS struct {
	vfs.FS
	// writeRange writes the dirty pages of a range to the disk, and waits for them.
	writeRange   func(file vfs.File, offset, length int64) error
	backlogBytes atomic.Int64
	lastSlowTime atomic.Pointer[time.Time]

	// requestSlot is full during a request, and protects sizer. Unlike a mutex, a channel serves its waiters in order.
	requestSlot chan struct{}
	sizer       requestSizer

	mutex sync.Mutex
	// queue has the files with a backlog. A goroutine serves it while it is not empty.
	queue []*writebackFile
}

// NewWritebackFS wraps vfs.Default.
func NewWritebackFS() *WritebackFS {
	return &WritebackFS{FS: vfs.Default, writeRange: writeRange, requestSlot: make(chan struct{}, 1)}
}

// Create implements vfs.FS.
func (w *WritebackFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.wrapFile(w.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (w *WritebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.wrapFile(w.FS.OpenReadWrite(path, category, options...))
}

// Unwrap implements vfs.FS.
func (w *WritebackFS) Unwrap() vfs.FS { return w.FS }

// IsDiskSlow reports whether a recent request was slow.
func (w *WritebackFS) IsDiskSlow() bool {
	slowTime := w.lastSlowTime.Load()
	return slowTime != nil && time.Since(*slowTime) < slowPeriod
}

func (w *WritebackFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &writebackFile{File: file, owner: w}, nil
}

func (w *WritebackFS) getBacklogUrgency() int {
	return int(w.backlogBytes.Load() / backlogBytesPerUrgency)
}

// serveQueue writes one request of each queued file in turn. file is the first.
func (w *WritebackFS) serveQueue(file *writebackFile) {
	for ; file != nil; file = w.rotateQueue() {
		_, delay := file.writeRequest(w.getBacklogUrgency())
		time.Sleep(delay)
	}
}

// rotateQueue removes the first file, appends it if it still has a backlog, and returns the next one or nil.
func (w *WritebackFS) rotateQueue() *writebackFile {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	file := w.queue[0]
	if file.isQueued = file.startOffset < file.endOffset; file.isQueued {
		w.queue = append(w.queue, file)
	}
	if w.queue[0], w.queue = nil, w.queue[1:]; len(w.queue) == 0 {
		return nil
	}
	return w.queue[0]
}

type writebackFile struct {
	vfs.File
	owner *WritebackFS

	// The backlog is the range from startOffset to endOffset. owner.mutex protects these fields.
	startOffset, endOffset int64
	isQueued               bool

	// requestMutex is held during a request, for which Close waits.
	requestMutex sync.Mutex
	// err is that of the first failed request. The kernel reports a failed write-back only once, so a later fsync succeeds.
	// Every later SyncTo, sync and Close returns it instead.
	err atomic.Pointer[error]
}

func (f *writebackFile) getError() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (f *writebackFile) SyncTo(length int64) (isFullSync bool, err error) {
	w := f.owner
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if length <= f.endOffset {
		return false, f.getError()
	}
	w.backlogBytes.Add(length - f.endOffset)
	if f.endOffset = length; !f.isQueued {
		if f.isQueued, w.queue = true, append(w.queue, f); len(w.queue) == 1 {
			go w.serveQueue(f)
		}
	}
	return false, f.getError()
}

func (f *writebackFile) Sync() error { return errors.Join(f.finishWriteback(), f.File.Sync()) }

func (f *writebackFile) SyncData() error { return errors.Join(f.finishWriteback(), f.File.SyncData()) }

// Close leaves the backlog to the kernel.
func (f *writebackFile) Close() error {
	f.requestMutex.Lock()
	defer f.requestMutex.Unlock()
	f.takeRange(f.getEndOffset())
	return errors.Join(f.getError(), f.File.Close())
}

// finishWriteback writes back the rest of a file on which SyncTo was called, and returns the first error of any request.
func (f *writebackFile) finishWriteback() error {
	if f.getEndOffset() == 0 {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	_, _ = f.SyncTo(info.Size())
	for startTime, writtenBytes := time.Now(), int64(0); writtenBytes < info.Size(); {
		writtenBytes, _ = f.writeRequest(max(f.owner.getBacklogUrgency(), int(time.Since(startTime)/syncTimePerUrgency)))
	}
	return f.getError()
}

func (f *writebackFile) getEndOffset() int64 {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	return f.endOffset
}

// takeRange removes up to maxBytes from the start of the backlog.
func (f *writebackFile) takeRange(maxBytes int64) (offset, length int64) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	offset, length = f.startOffset, min(maxBytes, f.endOffset-f.startOffset)
	f.startOffset += length
	f.owner.backlogBytes.Add(-length)
	return offset, length
}

// writeRequest writes back the start of the backlog, and returns the offset up to which all requests have ended, with the delay
// before the next deferrable request.
func (f *writebackFile) writeRequest(urgency int) (endOffset int64, delay time.Duration) {
	w := f.owner
	w.requestSlot <- struct{}{}
	defer func() { <-w.requestSlot }()
	f.requestMutex.Lock()
	defer f.requestMutex.Unlock()
	urgency = min(urgency, w.sizer.maxUrgency)
	offset, length := f.takeRange(requestBytes << urgency)
	if length == 0 || f.getError() != nil {
		return offset + length, 0
	}
	startTime := time.Now()
	if err := w.writeRange(f.File, offset, length); err != nil {
		f.err.Store(&err)
	}
	now := time.Now()
	w.sizer.addRequest(length, now.Sub(startTime), now)
	duration := now.Sub(startTime) >> urgency
	if duration <= slowRequestTime {
		return offset + length, 0
	}
	w.lastSlowTime.Store(new(now))
	return offset + length, min(slowDelayFactor*duration, slowPeriod/2) >> urgency
}
