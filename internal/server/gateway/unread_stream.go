package gateway

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// A stream whose writer has taken no output for maxUnreadTime is ended if its credential is near its share of the response budget.
	maxUnreadTime       = 5 * time.Second
	unreadCheckInterval = 500 * time.Millisecond
)

var errStreamUnread = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
	"the stream was not read for %v, and its credential has too many unread responses", maxUnreadTime)}

// watchOutput starts the checks of a stream that has charged output. The caller holds the mutex.
func (e *exchange) watchOutput() {
	if e.cancel != nil && !e.isOutputWatched {
		e.isOutputWatched, e.progressTime = true, e.gateway.options.Runtime.MonotonicTime()
		time.AfterFunc(unreadCheckInterval, e.checkOutput)
	}
}

func (e *exchange) checkOutput() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case len(e.output)+e.takenBytes < flushOutputBytes:
		e.isOutputWatched = false
	case e.gateway.options.Runtime.MonotonicTime()-e.progressTime >= maxUnreadTime && e.admission.IsCredentialOutputExcessive():
		e.dropOutput() // The checks of the credential's other streams see this at once.
		e.cancel(errStreamUnread)
	default:
		time.AfterFunc(unreadCheckInterval, e.checkOutput)
	}
}
