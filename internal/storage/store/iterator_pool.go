package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const maxIdleIteratorCount = 4

// iteratorPool reuses iterators between reads. A new one opens a table in every level and for every checkpoint
// in L0, which costs more than the search. An iterator shows the rows as of its creation and keeps their tables on
// the disk, so the pool is invalidated after each commit and each compaction.
type iteratorPool struct {
	// closeMutex makes invalidate wait for the iterators that a concurrent call is closing.
	closeMutex sync.Mutex

	mutex      sync.Mutex
	generation uint64
	idle       []*pebble.Iterator
}

type pooledIterator struct {
	*pebble.Iterator
	generation uint64
}

// acquire returns an iterator of source without bounds.
func (p *iteratorPool) acquire(source pebble.Reader) (iterator pooledIterator, err error) {
	p.mutex.Lock()
	iterator.generation = p.generation
	if last := len(p.idle) - 1; last >= 0 {
		iterator.Iterator, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if iterator.Iterator == nil {
		// By default Pebble skips the bloom filters of the last level, where most absent keys end their search.
		iterator.Iterator, err = source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	}
	return iterator, err
}

// release keeps or closes iterator, and returns its error.
func (p *iteratorPool) release(iterator pooledIterator) error {
	p.mutex.Lock()
	isKept := iterator.Error() == nil && iterator.generation == p.generation && len(p.idle) < maxIdleIteratorCount
	if isKept {
		p.idle = append(p.idle, iterator.Iterator)
	}
	p.mutex.Unlock()
	if isKept {
		return nil
	}
	return iterator.Close()
}

// invalidate closes the idle iterators, and has release close those in use.
func (p *iteratorPool) invalidate() (err error) {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	p.mutex.Lock()
	outdated := p.idle
	p.generation, p.idle = p.generation+1, nil
	p.mutex.Unlock()
	for _, iterator := range outdated {
		err = errors.Join(err, iterator.Close())
	}
	return err
}
