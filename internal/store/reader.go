package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// reader implements rows.Reader on a database or a snapshot.
type reader struct {
	source  pebble.Reader
	options Options
}

// Get implements rows.Reader.
func (r *reader) Get(key, buffer []byte) ([]byte, bool) {
	// Pebble's Get skips the bloom filters of the last level, where most absent keys end their search.
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	r.checkError(err)
	found := iterator.SeekPrefixGE(key)
	if found {
		var value []byte
		value, err = iterator.ValueAndErr()
		buffer = append(buffer, value...)
	}
	r.checkError(errors.Join(err, iterator.Close()))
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
