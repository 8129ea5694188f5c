package history

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// BenchmarkColdPage lists an account's newest 50 records, with the runs in the page cache but not the segments.
func BenchmarkColdPage(b *testing.B) {
	log, source := openOnDisk(b, Options{Cache: NewCache(16 << 20)}), newGenerator(1, 33_000)
	records := make([]*meridianv1.TransactionRecord, 1000)
	for range 3000 {
		source.fillRecords(records)
		appendEntry(log, records)
	}
	waitUntilIdle(log)
	view := log.NewView()
	defer view.Close()
	for b.Loop() {
		b.StopTimer()
		for number := range view.buffers[0].firstPage/log.segments.pagesPerSegment + 1 {
			file, err := log.directory.openFile(makeSegmentName(number))
			requireNoError(b, err)
			requireNoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
		b.StartTimer()
		account := records[source.random.IntN(len(records))].Actor
		_, err := view.List(Selection{Index: IndexAccount, Key: account, Before: MaxPosition, Limit: 50, Accept: acceptAll})
		requireNoError(b, err)
	}
}
