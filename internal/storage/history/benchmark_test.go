package history

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// timedRuntime adds up the time of its background tasks.
type timedRuntime struct {
	platform.Runtime
	backgroundTime atomic.Int64
}

func (r *timedRuntime) RunInBackground(task func()) {
	r.Runtime.RunInBackground(func() {
		start := time.Now()
		task()
		r.backgroundTime.Add(int64(time.Since(start)))
	})
}

func waitUntilIdle(log *Log) {
	for isBusy := true; isBusy; time.Sleep(time.Millisecond) {
		log.mutex.Lock()
		isBusy = log.taskCount > 0
		log.mutex.Unlock()
	}
}

// appendEntry does for records what a shard does for one log entry.
func appendEntry(log *Log, records []*meridianv1.TransactionRecord) {
	log.PrefetchTail(len(records))
	for _, record := range records {
		if record.Result != nil {
			log.PrefetchRequest(record.Actor, command.RequestID(record.RequestId))
		}
	}
	for _, record := range records {
		if record.Result != nil {
			log.FindRequest(record.Actor, command.RequestID(record.RequestId))
		}
		log.Append(record)
	}
	log.Flush()
}

func (g *generator) fillRecords(records []*meridianv1.TransactionRecord) {
	for index := range records {
		records[index] = g.makeRecord()
	}
}

// BenchmarkAppend fills the 12 logs of a node in turn, so that each finds the CPU's caches cold. For each
// record it reports the time on the apply queue with the duplicate check, the time of the background work
// with its waits for the disk, and the bytes on disk.
func BenchmarkAppend(b *testing.B) {
	const logCount = 12
	var logs [logCount]*Log
	var sources [logCount]*generator
	cache := NewCache(16 << 20)
	for index := range logs {
		logs[index], sources[index] = openOnDisk(b, Options{Cache: cache}), newGenerator(uint64(index), 33_000)
	}
	runtime := &timedRuntime{Runtime: logs[0].runtime}
	for _, log := range logs {
		log.runtime = runtime
	}
	records := make([]*meridianv1.TransactionRecord, 50)
	var applyTime time.Duration
	for entry := range b.N / len(records) {
		sources[entry%logCount].fillRecords(records)
		start := time.Now()
		appendEntry(logs[entry%logCount], records)
		applyTime += time.Since(start)
	}
	for _, log := range logs {
		waitUntilIdle(log)
	}
	b.ReportMetric(float64(applyTime)/float64(b.N), "ns/op")
	b.ReportMetric(float64(runtime.backgroundTime.Load())/float64(b.N), "background-ns/op")
	reportFileSizes(b, logs[0], b.N/logCount+1)
}

func reportFileSizes(b *testing.B, log *Log, recordCount int) {
	names, err := log.directory.listNames()
	requireNoError(b, err)
	sizes := map[string]float64{}
	for _, name := range names {
		info, err := log.directory.fs.Stat(log.directory.getPath(name))
		requireNoError(b, err)
		_, suffix, _ := strings.Cut(name, ".")
		sizes[suffix] += float64(info.Size())
	}
	for suffix, size := range sizes {
		b.ReportMetric(size/float64(recordCount), suffix+"-bytes/op")
	}
}

// BenchmarkQuery measures lookups in logs of two sizes, with their files in the page cache.
func BenchmarkQuery(b *testing.B) {
	log, source := openOnDisk(b, Options{Cache: NewCache(16 << 20)}), newGenerator(1, 33_000)
	records := make([]*meridianv1.TransactionRecord, 1000)
	var samples []*meridianv1.TransactionRecord
	for _, size := range []struct {
		name       string
		entryCount int
	}{{"2M", 2000}, {"20M", 20_000}} {
		for len(samples) < size.entryCount {
			source.fillRecords(records)
			appendEntry(log, records)
			samples = append(samples, records[0])
		}
		waitUntilIdle(log)
		view := log.NewView()
		b.Run(size.name, func(b *testing.B) { benchmarkView(b, view, source, samples, records) })
		view.Close()
	}
}

func benchmarkView(b *testing.B, view *View, source *generator, samples, recent []*meridianv1.TransactionRecord) {
	measure := func(name string, records []*meridianv1.TransactionRecord, query func(*meridianv1.TransactionRecord) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				requireNoError(b, query(records[source.random.IntN(len(records))]))
			}
		})
	}
	listItem := func(record *meridianv1.TransactionRecord) error {
		_, err := view.List(Selection{Index: IndexItem, Key: record.Effects[0].ItemId, Before: MaxPosition, Limit: 1, Accept: acceptAll})
		return err
	}
	listAccount := func(record *meridianv1.TransactionRecord, before Position) error {
		_, err := view.List(Selection{Index: IndexAccount, Key: record.Actor, Before: before, Limit: 50, Accept: acceptAll})
		return err
	}
	measure("RecentItem", recent, listItem)
	measure("OldItem", samples, listItem)
	measure("FirstPageOf50", samples, func(record *meridianv1.TransactionRecord) error { return listAccount(record, MaxPosition) })
	measure("DeepPageOf50", samples, func(record *meridianv1.TransactionRecord) error { return listAccount(record, GetPosition(record)) })
	measure("OldRequest", samples, func(record *meridianv1.TransactionRecord) error {
		_, err := view.FindRequest(record.Actor, command.RequestID(record.RequestId))
		return err
	})
	measure("AbsentOldRequest", samples, func(record *meridianv1.TransactionRecord) error {
		_, err := view.FindRequest(source.random.Uint64(), command.RequestID(record.RequestId))
		return err
	})
	b.Run("ScanAndDecode", func(b *testing.B) {
		var decoder Decoder
		var recordCount int
		for b.Loop() {
			requireNoError(b, view.Scan(0, math.MaxInt64, func(entry Entry) error {
				recordCount++
				decoder.Reset()
				_, err := decoder.Decode(entry)
				return err
			}))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(recordCount), "ns/op")
	})
}
