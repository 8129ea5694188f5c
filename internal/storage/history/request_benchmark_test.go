package history

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// BenchmarkRequestIDs reports, for each new request ID of a growing log, the time of the leader's screening, of the lookups
// that it leaves, and of the apply queue's check and append. The small cache holds the filters of 800,000 IDs.
func BenchmarkRequestIDs(b *testing.B) {
	for _, variant := range []struct {
		name       string
		isRandom   bool
		cacheBytes int64
	}{{"UUIDv7", false, 80 << 20}, {"UUIDv4", true, 80 << 20}, {"UUIDv4/small-cache", true, 2 << 20}} {
		b.Run(variant.name, func(b *testing.B) {
			log, source := openOnDisk(b, Options{Cache: NewCache(variant.cacheBytes)}), newGenerator(1, 33_000)
			records := make([]*meridianv1.TransactionRecord, 200)
			var totals requestTotals
			for range b.N / len(records) {
				for index := range records {
					for records[index] = source.makeRecord(); records[index].Result == nil; {
						records[index] = source.makeRecord()
					}
					if requestID := source.makeRandomRequestID(); variant.isRandom {
						records[index].RequestId = requestID[:]
					}
				}
				totals.executeRequests(b, log, records)
			}
			waitUntilIdle(log)
			b.ReportMetric(float64(totals.applyTime)/float64(b.N), "ns/op")
			b.ReportMetric(float64(totals.screenTime)/float64(b.N), "screen-ns/op")
			b.ReportMetric(float64(totals.lookupTime)/float64(b.N), "lookup-ns/op")
			b.ReportMetric(float64(totals.lookupCount)/float64(b.N), "lookups/op")
			reportFileSizes(b, log, b.N)
		})
	}
}

type requestTotals struct {
	screenTime, lookupTime, applyTime time.Duration
	lookupCount                       int
}

func (t *requestTotals) executeRequests(b *testing.B, log *Log, records []*meridianv1.TransactionRecord) {
	lookups, mayLog := make([]*RequestLookup, len(records)), make([]bool, len(records))
	startTime := time.Now()
	for index, record := range records {
		lookups[index], mayLog[index] = log.ScreenRequest(record.Actor, command.RequestID(record.RequestId), record.Timestamp)
	}
	t.screenTime += time.Since(startTime)
	view, startTime := log.NewView(), time.Now()
	for index, record := range records {
		if !mayLog[index] {
			_, err := view.FindRequest(record.Actor, command.RequestID(record.RequestId))
			requireNoError(b, err)
			lookups[index], t.lookupCount = view.StartRequestLookup(record.Actor, command.RequestID(record.RequestId)), t.lookupCount+1
		}
	}
	t.lookupTime += time.Since(startTime)
	view.Close()
	startTime = time.Now()
	var buffer [64]byte
	for index, record := range records {
		if lookups[index] != nil && log.SetRequestLookup(lookups[index].Append(buffer[:0])) != nil {
			b.Fatal("a lookup is malformed")
		}
		log.FindRequest(record.Actor, command.RequestID(record.RequestId))
		log.Append(record)
	}
	log.Flush()
	t.applyTime += time.Since(startTime)
}
