package history

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	typicalRecordBytes       = 80
	maxPrefetchedRecordCount = 32
)

// typicalPostingCounts is about how many postings a record adds to each index.
var typicalPostingCounts = [indexCount]int{IndexAccount: 2, IndexBook: 1, IndexItem: 3, indexRequest: 1}

// PrefetchRequest starts to load into the CPU cache what FindRequest and Append read for a new request ID.
func (l *Log) PrefetchRequest(actor uint64, requestID command.RequestID) {
	word, _ := l.recentRequests.generations[0].keys.locateKey(makeRequestKey(actor, requestID[:]))
	cpucache.Prefetch(&word[0])
}

// PrefetchTail starts to load into the CPU cache the memory that the next recordCount calls of Append write.
func (l *Log) PrefetchTail(recordCount int) {
	recordCount = min(recordCount, maxPrefetchedRecordCount)
	cpucache.Prefetch(&l.recentRequests)
	prefetchCapacity(l.body[:0], 2*typicalRecordBytes)
	prefetchCapacity(l.tail.openPage.payload, recordCount*typicalRecordBytes)
	cpucache.Prefetch(&l.memtable.lastPostings)
	for index, postings := range &l.memtable.postings {
		prefetchCapacity(postings, recordCount*typicalPostingCounts[index])
	}
}

// prefetchCapacity prefetches the elements that appending count more to list would write.
func prefetchCapacity[T any](list []T, count int) {
	cpucache.PrefetchSlice(list[len(list):min(len(list)+count, cap(list))])
}
