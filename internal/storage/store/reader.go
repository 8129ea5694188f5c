package store

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// reader implements rows.Reader on a database or a snapshot.
type reader struct {
	source     pebble.Reader
	options    Options
	iterators  *iteratorPool
	isSnapshot bool
	// isRecovering is true from Open until the first commit. Most reads then load online players, whose rows are in
	// every recent checkpoint. An iterator would read a block of each.
	isRecovering atomic.Bool
}

// Get implements rows.Reader.
func (r *reader) Get(key, buffer []byte) ([]byte, bool) {
	if r.isRecovering.Load() {
		return r.getFromNewestTable(key, buffer)
	}
	iterator, err := r.iterators.acquire(r.source)
	r.checkError(err)
	found := iterator.SeekPrefixGE(key)
	if found {
		var value []byte
		value, err = iterator.ValueAndErr()
		buffer = append(buffer, value...)
	}
	r.checkError(errors.Join(err, r.iterators.release(iterator)))
	return buffer, found
}

// getFromNewestTable is a Get that stops at the first table with key.
func (r *reader) getFromNewestTable(key, buffer []byte) ([]byte, bool) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, false
	}
	r.checkError(err)
	buffer = append(buffer, value...)
	r.checkError(closer.Close())
	return buffer, true
}

// Scan implements rows.Reader.
func (r *reader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	r.checkError(err)
	for valid := iterator.First(); valid; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	r.checkError(errors.Join(err, iterator.Close()))
}

// ReadFailure is the value of the panic of a Snapshot.
type ReadFailure struct{ error }

// checkError reports err and panics, if err is not nil.
func (r *reader) checkError(err error) {
	switch {
	case err == nil:
	case r.isSnapshot:
		panic(ReadFailure{r.options.reportRecoverable("read", err)})
	default:
		panic(r.options.reportFatal("read", err))
	}
}
