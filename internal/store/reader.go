package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// reader implements rows.Reader on a database or a snapshot.
type reader struct {
	source    pebble.Reader
	options   Options
	iterators *iteratorPool
}

// Get implements rows.Reader.
func (r *reader) Get(key, buffer []byte) ([]byte, bool) {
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

// checkError stops the node and panics if err is not nil.
func (r *reader) checkError(err error) {
	if err != nil {
		panic(r.options.reportFatal("read", err))
	}
}
