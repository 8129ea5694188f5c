package history

import (
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/command"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func waitUntilIdle(log *Log) {
	for isBusy := true; isBusy; time.Sleep(time.Millisecond) {
		log.mutex.Lock()
		isBusy = log.taskCount > 0
		log.mutex.Unlock()
	}
}

// appendEntry does for records what a shard does for one log entry.
func appendEntry(log *Log, records []*pb.TransactionRecord) {
	for _, record := range records {
		if record.Result != nil {
			log.FindRequest(record.Actor, command.RequestID(record.RequestId))
		}
		log.Append(record)
	}
	log.Flush()
}

func (g *generator) fillRecords(records []*pb.TransactionRecord) {
	for index := range records {
		records[index] = g.makeRecord()
	}
}

// BenchmarkAppend reports, for each record, the time on the apply queue with the duplicate check, the
// CPU time of the process without that of the generator, and the bytes on disk.
func BenchmarkAppend(b *testing.B) {
	log, records := openOnDisk(b, Options{}), make([]*pb.TransactionRecord, 50)
	source, start := newGenerator(1, 33_000), getProcessCPUTime(b)
	for range b.N / len(records) {
		source.fillRecords(records)
	}
	generatorTime := getProcessCPUTime(b) - start
	var applyTime, longestEntry time.Duration
	for range b.N / len(records) {
		source.fillRecords(records)
		entryStart := time.Now()
		appendEntry(log, records)
		elapsed := time.Since(entryStart)
		applyTime, longestEntry = applyTime+elapsed, max(longestEntry, elapsed)
	}
	waitUntilIdle(log)
	b.ReportMetric(float64(applyTime)/float64(b.N), "ns/op")
	b.ReportMetric(float64(getProcessCPUTime(b)-start-2*generatorTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(longestEntry.Microseconds()), "longest-entry-µs")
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
		b.ReportMetric(size/float64(b.N), suffix+"-bytes/op")
	}
}

// BenchmarkQuery measures lookups in logs of two sizes, with their files in the page cache.
func BenchmarkQuery(b *testing.B) {
	log, source := openOnDisk(b, Options{Cache: NewCache(16 << 20)}), newGenerator(1, 33_000)
	records := make([]*pb.TransactionRecord, 1000)
	var samples []*pb.TransactionRecord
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

func benchmarkView(b *testing.B, view *View, source *generator, samples, recent []*pb.TransactionRecord) {
	measure := func(name string, records []*pb.TransactionRecord, query func(*pb.TransactionRecord) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				requireNoError(b, query(records[source.random.IntN(len(records))]))
			}
		})
	}
	listItem := func(record *pb.TransactionRecord) error {
		_, err := view.List(Selection{Index: IndexItem, Key: record.Effects[0].ItemId, Before: MaxPosition, Limit: 1, Accept: acceptAll})
		return err
	}
	listAccount := func(record *pb.TransactionRecord, before Position) error {
		_, err := view.List(Selection{Index: IndexAccount, Key: record.Actor, Before: before, Limit: 50, Accept: acceptAll})
		return err
	}
	measure("RecentItem", recent, listItem)
	measure("OldItem", samples, listItem)
	measure("FirstPageOf50", samples, func(record *pb.TransactionRecord) error { return listAccount(record, MaxPosition) })
	measure("DeepPageOf50", samples, func(record *pb.TransactionRecord) error { return listAccount(record, GetPosition(record)) })
	measure("OldRequest", samples, func(record *pb.TransactionRecord) error {
		_, err := view.FindRequest(record.Actor, command.RequestID(record.RequestId))
		return err
	})
	measure("AbsentOldRequest", samples, func(record *pb.TransactionRecord) error {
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
