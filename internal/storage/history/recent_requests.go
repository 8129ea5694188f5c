package history

import "sync/atomic"

const (
	requestGenerationCount = 8
	// recentBytesPerKey makes about 1 in 2,000 lookups a false positive.
	recentBytesPerKey = 4
)

// recentRequests tells the apply queue that a request ID is new without a lock or a search, which
// would miss the CPU's cache several times. It has no false negatives, and any doubt leads to the search.
//
// It remembers over 100,000 keys, so that requests that were delayed by seconds stay cheap:
// a backlog must not slow down the shard that has to work it off.
type recentRequests struct {
	// generations is in order of age, the newest first.
	generations [requestGenerationCount]requestGeneration
	// keyCount is the number of keys in the newest generation.
	keyCount int
	// maxForgottenKey is the highest time-ordered key of the log that may be in no generation.
	maxForgottenKey atomic.Uint64
}

type requestGeneration struct {
	keys bloomFilter
	// maxKey is the highest time-ordered key.
	maxKey uint64
	// This generation and the newer ones have all keys from firstAddress on. It is maxAddress while the generation is empty.
	firstAddress recordAddress
}

// allocateGenerations gives each generation filterBytes, a length of a bloomFilter.
func (r *recentRequests) allocateGenerations(filterBytes int) {
	for index := range r.generations {
		r.generations[index] = requestGeneration{keys: make(bloomFilter, filterBytes), firstAddress: maxAddress}
	}
}

func (r *recentRequests) isNew(key uint64) bool {
	for index := range r.generations {
		if generation := &r.generations[index]; key <= generation.maxKey && generation.keys.mayContain(key) {
			return false
		}
	}
	return r.isRemembered(key)
}

// isNewFrom reports that no record from address on has key.
func (r *recentRequests) isNewFrom(key uint64, address recordAddress) bool {
	for index := range r.generations {
		if generation := &r.generations[index]; generation.keys.mayContain(key) {
			return false
		} else if generation.firstAddress <= address {
			return true
		}
	}
	return false
}

// isRemembered reports whether the generations have key if the log has it. It is safe on any goroutine.
func (r *recentRequests) isRemembered(key uint64) bool {
	return r.maxForgottenKey.Load() < key && key < unorderedRequestBit
}

// forgetKeys notes that the time-ordered keys up to maxKey may be in no generation.
func (r *recentRequests) forgetKeys(maxKey uint64) {
	r.maxForgottenKey.Store(max(r.maxForgottenKey.Load(), maxKey))
}

func (r *recentRequests) addKey(key uint64, address recordAddress) {
	newest := &r.generations[0]
	if r.keyCount++; r.keyCount*recentBytesPerKey > len(newest.keys) {
		oldest := r.generations[requestGenerationCount-1]
		copy(r.generations[1:], r.generations[:])
		clear(oldest.keys)
		*newest, r.keyCount = requestGeneration{keys: oldest.keys, firstAddress: address}, 1
		r.forgetKeys(oldest.maxKey)
	}
	if newest.firstAddress = min(newest.firstAddress, address); key < unorderedRequestBit {
		newest.maxKey = max(newest.maxKey, key)
	}
	newest.keys.addKey(key)
}
