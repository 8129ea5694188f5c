package shardserver

import (
	"cmp"
	"sync"
)

// openFailures takes the errors of a replica's storage, whose background work starts during Open. Each error either fails the open,
// or goes to fail. One that did neither would stop the history's writes without a report.
type openFailures struct {
	fail func(error)

	mutex      sync.Mutex
	firstError error
	isOpen     bool
}

// reportError is safe on any goroutine.
func (f *openFailures) reportError(err error) {
	f.mutex.Lock()
	isOpen := f.isOpen
	f.firstError = cmp.Or(f.firstError, err)
	f.mutex.Unlock()
	if isOpen {
		f.fail(err)
	}
}

// finishOpen returns the first reported error. If there is none and hasSucceeded is true, all later ones go to fail.
func (f *openFailures) finishOpen(hasSucceeded bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isOpen = hasSucceeded && f.firstError == nil
	return f.firstError
}
