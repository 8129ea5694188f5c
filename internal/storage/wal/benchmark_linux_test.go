package wal

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// getProcessUsage returns the CPU time of the process, and the bytes that it has sent to a disk.
func getProcessUsage(b *testing.B) (cpuNanoseconds, diskBytes int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano(), usage.Oublock * 512
}

// BenchmarkAppend measures one append and its sync, on the real file system, with recycled segments.
func BenchmarkAppend(b *testing.B) {
	for _, recordBytes := range []int{200, 3000, 20_000, 200_000} {
		b.Run(fmt.Sprintf("%dB", recordBytes), func(b *testing.B) {
			runtime, durable := platform.NewSystem(func(err error) { panic(err) }), make(chan struct{})
			defer runtime.Stop()
			log, err := Open(Options{
				FS: vfs.Default, Directory: b.TempDir(), Runtime: runtime, SegmentBytes: 1 << 20,
				OnDurable: func(uint64, []Location) { durable <- struct{}{} },
			})
			if err != nil {
				b.Fatal(err)
			}
			log.Start()
			records := []Record{{Payload: make([]byte, recordBytes)}}
			appendRecords := func() {
				log.Release(log.Stats().LastSegment, records)
				<-durable
			}
			for log.Stats().LastSegment < 2*minSpareCount {
				appendRecords()
			}
			b.SetBytes(int64(recordBytes))
			startLogBytes := log.Stats().WrittenBytes
			startNanoseconds, startDiskBytes := getProcessUsage(b)
			for b.Loop() {
				appendRecords()
			}
			endNanoseconds, endDiskBytes := getProcessUsage(b)
			b.ReportMetric(float64(endNanoseconds-startNanoseconds)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(endDiskBytes-startDiskBytes)/float64(b.N), "disk-B/op")
			b.ReportMetric(float64(log.Stats().WrittenBytes-startLogBytes)/float64(b.N), "log-B/op")
			log.Close(func() { close(durable) })
			<-durable
		})
	}
}
