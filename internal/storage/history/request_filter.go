package history

import (
	"encoding/binary"
	"slices"
)

const (
	maxFilterBytes    = 64 << 10
	filterBytesPerKey = 2
	filterWordBytes   = 8
	// A false positive of an archived run makes a new UUIDv7 depend on the archive, and its filter is a part of each state.
	archivedFilterBytesPerKey = 32
	maxArchivedFilterBytes    = 16 << 10
)

// requestFilter tells, without a disk read, that a run lacks a new UUIDv7.
//
// A new ID is later than the run, so comparing it with the run's highest key would do, if one client with
// a fast clock or a random ID did not raise that key for ever. The keys that are later than the run's
// last commit are therefore left out of the horizon, and are kept in a Bloom filter instead.
type requestFilter struct {
	// horizon is the highest key that is not later than the run's last commit.
	horizon uint64
	// maxOrderedKey is the highest time-ordered key, and future has those above horizon.
	maxOrderedKey uint64
	future        bloomFilter
}

func (f *requestFilter) mayContain(key uint64) bool {
	return key <= f.horizon || key >= unorderedRequestBit || key <= f.maxOrderedKey && f.future.mayContain(key)
}

// bloomFilter keeps the bits of a key in one word, so that an operation costs one cache miss. Its length
// is 0, or a power of two and at least one word.
type bloomFilter []byte

func (f bloomFilter) mayContain(key uint64) bool {
	if len(f) == 0 {
		return false
	}
	word, mask := f.locateKey(key)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

func (f bloomFilter) addKey(key uint64) {
	word, mask := f.locateKey(key)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
}

// locateKey returns the word of key and its four bits in that word.
func (f bloomFilter) locateKey(key uint64) (word []byte, mask uint64) {
	hash := mixKey(key)
	mask = 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64) | 1<<(hash>>40%64)
	return f[hash>>20*filterWordBytes&uint64(len(f)-1):], mask
}

// requestFilterBuilder builds the filter of a run from its request keys, in ascending order.
type requestFilterBuilder struct {
	filter requestFilter
	// firstFutureKey is the lowest key that is later than the run's last commit.
	firstFutureKey uint64
	futureKeyCount int
}

func newRequestFilterBuilder(maxTimestamp int64) requestFilterBuilder {
	return requestFilterBuilder{firstFutureKey: getFirstFutureKey(maxTimestamp)}
}

// getFirstFutureKey returns the lowest time-ordered key that is later than timestamp.
func getFirstFutureKey(timestamp int64) uint64 {
	return uint64(timestamp/nanosecondsPerMillisecond+1) << requestHashBits
}

func (b *requestFilterBuilder) addKey(key uint64) {
	switch {
	case key >= unorderedRequestBit:
	case key < b.firstFutureKey:
		b.filter.horizon, b.filter.maxOrderedKey = key, key
	default:
		if b.futureKeyCount++; b.filter.future == nil {
			b.filter.future = make([]byte, maxFilterBytes)
		}
		b.filter.maxOrderedKey = key
		b.filter.future.addKey(key)
	}
}

// buildFilter folds the filter in half until it has about bytesPerKey for each key, and at most maxBytes.
func (b *requestFilterBuilder) buildFilter(bytesPerKey, maxBytes int) requestFilter {
	words := b.filter.future
	for half := len(words) / 2; half >= max(filterWordBytes, min(b.futureKeyCount*bytesPerKey, maxBytes)); half /= 2 {
		for index := range half {
			words[index] |= words[half+index]
		}
		words = words[:half]
	}
	return requestFilter{horizon: b.filter.horizon, maxOrderedKey: b.filter.maxOrderedKey, future: slices.Clone(words)}
}
