package history

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	typicalRecordBytes   = 80
	maxWarmedRecordCount = 32
)

// typicalPostingCounts is about how many postings a record adds to each index.
var typicalPostingCounts = [indexCount]int{IndexAccount: 2, IndexBook: 1, IndexItem: 3, indexRequest: 1}

// WarmRequest starts to load into the CPU cache what FindRequest and Append read for a new request ID.
func (l *Log) WarmRequest(actor uint64, requestID command.RequestID) {
	word, _ := l.recentRequests.generations[0].keys.locateKey(makeRequestKey(actor, requestID[:]))
	cpucache.Prefetch(&word[0])
}

// WarmTail starts to load into the CPU cache the memory that the next recordCount calls of Append write.
func (l *Log) WarmTail(recordCount int) {
	recordCount = min(recordCount, maxWarmedRecordCount)
	cpucache.Prefetch(&l.recentRequests)
	warmCapacity(l.body[:0], 2*typicalRecordBytes)
	warmCapacity(l.tail.openPage.payload, recordCount*typicalRecordBytes)
	cpucache.Prefetch(&l.memtable.lastPostings)
	for index, postings := range &l.memtable.postings {
		warmCapacity(postings, recordCount*typicalPostingCounts[index])
	}
}

// warmCapacity prefetches the elements that appending count more to list would write.
func warmCapacity[T any](list []T, count int) {
	cpucache.PrefetchSlice(list[len(list):min(len(list)+count, cap(list))])
}
