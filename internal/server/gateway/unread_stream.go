package gateway

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// Responses that have made no progress for maxUnreadTime are unread, and may be dropped for the sake of other calls.
	maxUnreadTime       = 5 * time.Second
	unreadCheckInterval = 500 * time.Millisecond
)

var errStreamUnread = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
	"the stream was not read for %v, and its credential or the node has too many unread responses", maxUnreadTime)}

// watchOutput starts the checks of a stream that has charged output. The caller holds the mutex.
func (e *exchange) watchOutput() {
	if e.cancel != nil && !e.isOutputWatched {
		e.isOutputWatched, e.progressTime, e.progressCount = true, e.gateway.options.Runtime.MonotonicTime(), e.countProgress()
		e.gateway.unsent.applyChange(func() { e.gateway.unsent.streams[e] = struct{}{} })
	}
}

// checkOutput ends an unread stream whose credential is near its share of the response budget. It returns the size of the unread
// responses that the stream keeps.
func (e *exchange) checkOutput(now time.Duration) (unreadBytes int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if count := e.countProgress(); count != e.progressCount {
		e.progressTime, e.progressCount = now, count
	}
	switch sizeBytes := len(e.output) + e.takenBytes; {
	case sizeBytes < flushOutputBytes:
		e.isOutputWatched = false
		e.gateway.unsent.applyChange(func() { delete(e.gateway.unsent.streams, e) })
	case now-e.progressTime < maxUnreadTime:
	case e.admission.IsCredentialOutputExcessive():
		e.dropOutput() // The checks of the credential's other streams see this at once.
		e.cancel(errStreamUnread)
	default:
		return int64(sizeBytes)
	}
	return 0
}

func (e *exchange) endUnreadStream() {
	e.discardOutput()
	e.cancel(errStreamUnread)
}
