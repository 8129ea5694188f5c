package shardserver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// lookupCounter is the sink of queries that each must find one record.
type lookupCounter struct{ foundCount int }

func (l *lookupCounter) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	if status == routing.StatusAnswered {
		records, _ := query.DecodeRequestLookup(payload)
		l.foundCount += len(records)
	}
}

func TestQueryReleasesItsWorkerBeforeItReadsTheArchive(t *testing.T) {
	c, store := newTestCluster(t), &readObserver{objectMap: objectMap{}, onRead: func() {}}
	archive := &history.Archive{Store: store, IsRedundant: true}
	c.reopenFirstShard(history.Options{Archive: archive, SegmentBytes: 4096}, true)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	mint := c.newMint(account, account)
	c.execute(mint)
	c.archiveFirstSegments(archive, account)
	server, limiter := c.groups[1].server, new(QueryLimiter)
	server.options.QueryLimiter = limiter
	readCount := 0
	store.onRead = func() {
		if readCount++; limiter.queries.runningCount != 0 {
			t.Errorf("%d workers of queries are busy during a read of the archive, expected 0", limiter.queries.runningCount)
		}
	}
	sink := new(lookupCounter)
	server.Submit([]routing.Call{{
		Slot: command.AccountSlot(account), Class: routing.ClassInteractive, Deadline: maxDeadline, Sink: sink,
		Payload: query.EncodeRequestLookup(account, command.RequestID(mint.GetAction().RequestId), 0, command.BarrierNone),
	}})
	if c.environment.RunFor(time.Second); readCount == 0 || sink.foundCount != 1 || server.backgroundCount.Load() != 0 {
		t.Errorf("%d records were found in %d reads, and %d sources are open; expected 1, at least 1 and 0", sink.foundCount, readCount, server.backgroundCount.Load())
	}
}

func TestBlockedReadsOfTheArchiveLeaveWorkersToLocalQueries(t *testing.T) {
	for _, firstIndex := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			system := platform.NewSystem(func(err error) { t.Error(err) })
			defer system.Stop()
			var limiter QueryLimiter
			var startedCount atomic.Int64
			isReady := make(chan struct{})
			runTask := func() {
				startedCount.Add(1)
				<-isReady
			}
			expectStartedCount := func(expected int64) {
				t.Helper()
				if synctest.Wait(); startedCount.Load() != expected {
					t.Errorf("%d further tasks have started, expected %d", startedCount.Load(), expected)
				}
				startedCount.Store(0)
			}
			starters := []func(platform.Runtime, func()) bool{limiter.startArchiveLookup, limiter.startArchiveQuery}
			for index, expected := range []int64{maxRunningArchiveLookupCount, archiveLookupQueueCount} {
				for range 2 * maxWaitingArchiveLookupCount {
					starters[index^firstIndex](system, runTask)
					synctest.Wait()
				}
				expectStartedCount(expected)
			}
			for range maxRunningQueryCount - maxArchiveWorkerCount {
				limiter.startQuery(system, runTask)
			}
			expectStartedCount(maxRunningQueryCount - maxArchiveWorkerCount)
			close(isReady)
			expectStartedCount(2 * maxWaitingArchiveLookupCount)
		})
	}
}
