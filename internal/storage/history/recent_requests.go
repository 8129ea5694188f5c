package history

import (
	"bytes"
	"slices"
	"sync/atomic"
)

const (
	minRequestGenerationCount, maxRequestGenerationCount = 8, 128
	// The number of generations grows while over 1/delayedKeyDivisor of the keys are older than half of them.
	delayedKeyDivisor = 128
	// recentBytesPerKey makes about 1 in 2,000 lookups in 8 generations a false positive.
	recentBytesPerKey = 4
)

// recentRequests tells the apply queue that a request ID is new without a lock or a search, which
// would miss the CPU's cache several times. It has no false negatives, and any doubt leads to the search.
//
// It remembers over 100,000 keys, and up to 2 million as the delay of the requests grows: a backlog must not slow down the
// shard that has to work it off. See journal/design/lasting-overload.md.
type recentRequests struct {
	// generations is in order of age, the newest first.
	generations []requestGeneration
	// keyCount is the number of keys in the newest generation, and delayedKeyCount that of those below the middle generation's maxKey.
	keyCount, delayedKeyCount int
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

// RecentRequests is a copy of the request IDs that a log remembers. A log that opens without one needs a search for each
// request that is older than its runs, so the new shard of a split would work off its parent's backlog at a fraction of its capacity.
type RecentRequests struct {
	encodedState []byte
	requests     recentRequests
}

// CopyRecentRequests returns Options.RecentRequests for an export of encodedState, which a Sync of this log has returned.
func (l *Log) CopyRecentRequests(encodedState []byte) *RecentRequests {
	copied := &RecentRequests{encodedState: encodedState}
	copied.requests.takeKeys(&l.recentRequests)
	copied.requests.generations = slices.Clone(copied.requests.generations)
	for index := range copied.requests.generations {
		generation := &copied.requests.generations[index]
		generation.keys = slices.Clone(generation.keys)
	}
	return copied
}

// inheritKeys disregards a source that is nil, that has been used, or that is for another state than encodedState.
func (r *recentRequests) inheritKeys(source *RecentRequests, encodedState []byte) {
	if source != nil && source.requests.generations != nil && bytes.Equal(source.encodedState, encodedState) {
		r.takeKeys(&source.requests)
		source.requests.generations = nil
	}
}

// takeKeys makes r equal to source, with which it then shares its generations.
func (r *recentRequests) takeKeys(source *recentRequests) {
	r.generations, r.keyCount, r.delayedKeyCount = source.generations, source.keyCount, source.delayedKeyCount
	r.maxForgottenKey.Store(source.maxForgottenKey.Load())
}

// allocateGenerations gives each generation filterBytes, a length of a bloomFilter.
func (r *recentRequests) allocateGenerations(filterBytes int) {
	r.generations = make([]requestGeneration, minRequestGenerationCount)
	for index := range r.generations {
		r.generations[index] = requestGeneration{keys: make(bloomFilter, filterBytes), firstAddress: maxAddress}
	}
}

func (r *recentRequests) isNew(key uint64) bool {
	if !r.isRemembered(key) {
		return false
	}
	for index := range r.generations {
		if generation := &r.generations[index]; key <= generation.maxKey && generation.keys.mayContain(key) {
			return false
		}
	}
	return true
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

// forgetKeys notes that the time-ordered keys up to maxKey may be in no generation. It is safe on any goroutine.
func (r *recentRequests) forgetKeys(maxKey uint64) { raiseKey(&r.maxForgottenKey, maxKey) }

func raiseKey(raised *atomic.Uint64, key uint64) {
	for previous := raised.Load(); previous < key && !raised.CompareAndSwap(previous, key); {
		previous = raised.Load()
	}
}

func (r *recentRequests) addKey(key uint64, address recordAddress) {
	if (r.keyCount+1)*recentBytesPerKey > len(r.generations[0].keys) {
		r.startGeneration()
	}
	if r.keyCount++; key < r.generations[len(r.generations)/2].maxKey {
		r.delayedKeyCount++
	}
	newest := &r.generations[0]
	if newest.firstAddress = min(newest.firstAddress, address); key < unorderedRequestBit {
		newest.maxKey = max(newest.maxKey, key)
	}
	newest.keys.addKey(key)
}

// startGeneration adds an empty generation, and changes their number by at most one.
func (r *recentRequests) startGeneration() {
	keptCount := max(len(r.generations)-2, minRequestGenerationCount-1)
	if r.delayedKeyCount*delayedKeyDivisor > r.keyCount {
		keptCount = min(len(r.generations), maxRequestGenerationCount-1)
	}
	var keys bloomFilter
	for _, forgotten := range r.generations[keptCount:] {
		r.forgetKeys(forgotten.maxKey)
		keys = forgotten.keys
	}
	if clear(keys); keys == nil {
		keys = make(bloomFilter, len(r.generations[0].keys))
	}
	r.generations = slices.Insert(slices.Delete(r.generations, keptCount, len(r.generations)), 0, requestGeneration{keys: keys, firstAddress: maxAddress})
	r.keyCount, r.delayedKeyCount = 0, 0
}
