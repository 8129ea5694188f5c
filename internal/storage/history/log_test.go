package history

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// fixture is a log on a simulated node, with the records that it must have.
type fixture struct {
	*generator
	t           *testing.T
	environment *environment.Environment
	node        *environment.Node
	process     *environment.Process
	options     Options
	log         *Log
	records     []*meridianv1.TransactionRecord
	// state is that of the last checkpoint, which has the first durableCount records.
	state        []byte
	durableCount int
}

func newFixture(t *testing.T, seed uint64, memtablePostingCount int) *fixture {
	f := &fixture{generator: newGenerator(seed, 40), t: t, environment: environment.New(seed)}
	f.node = f.environment.AddNode(1)
	f.options = Options{Directory: "history", SegmentBytes: 40 << 10, MemtablePostingCount: memtablePostingCount}
	f.start()
	return f
}

func (f *fixture) start() {
	f.process = f.node.Start()
	f.options.FS, f.options.Runtime, f.records = f.process.FS(), f.process, f.records[:f.durableCount]
	var err error
	f.log, err = Open(f.options, f.state)
	requireNoError(f.t, err)
}

func (f *fixture) appendRecords(count int) {
	for ; count > 0 && f.process.IsAlive(); count-- {
		record := f.makeIrregularRecord()
		f.records = append(f.records, record)
		f.log.Append(record)
		if f.random.IntN(10) == 0 {
			f.log.Flush()
			f.environment.RunFor(f.environment.DrawDuration(0, 10*time.Millisecond))
		}
	}
}

// startCheckpoint syncs the log. The state becomes durable only if isConfirmed.
func (f *fixture) startCheckpoint(isConfirmed bool) {
	log, count := f.log, len(f.records)
	log.Sync(func(state []byte, err error) {
		requireNoError(f.t, err)
		if isConfirmed && count >= f.durableCount {
			f.state, f.durableCount = state, count
			log.Confirm(state)
		}
	})
}

func (f *fixture) saveCheckpoint() {
	f.startCheckpoint(true)
	f.environment.RunFor(time.Minute)
}

// listCommitted returns the records that isSelected accepts, in descending order of position.
func listCommitted(records []*meridianv1.TransactionRecord, isSelected func(*meridianv1.TransactionRecord) bool) []*meridianv1.TransactionRecord {
	selected := slices.DeleteFunc(slices.Clone(records), func(record *meridianv1.TransactionRecord) bool { return record.Error != nil || !isSelected(record) })
	slices.SortFunc(selected, func(left, right *meridianv1.TransactionRecord) int {
		return GetPosition(right).Compare(GetPosition(left))
	})
	return selected
}

func assertEntries(t *testing.T, description string, entries []Entry, expected []*meridianv1.TransactionRecord) {
	t.Helper()
	var decoder Decoder
	if len(entries) != len(expected) {
		t.Fatalf("%s: %d records, expected %d", description, len(entries), len(expected))
	}
	for index, entry := range entries {
		if record, err := decoder.Decode(entry); err != nil || !record.EqualVT(expected[index]) {
			t.Fatalf("%s: record %d is %v (error %v), expected %v", description, index, record, err, expected[index])
		}
	}
}

func assertScan(t *testing.T, view *View, records []*meridianv1.TransactionRecord, after, through int64) {
	t.Helper()
	var entries []Entry
	requireNoError(t, view.Scan(after, through, func(entry Entry) error {
		entries = append(entries, Entry{entry.Position, slices.Clone(entry.Body)})
		return nil
	}))
	slices.SortFunc(entries, func(left, right Entry) int { return right.Compare(left.Position) })
	assertEntries(t, "Scan", entries, listCommitted(records, func(record *meridianv1.TransactionRecord) bool {
		return after < record.Timestamp && record.Timestamp <= through
	}))
}

func hasKey(record *meridianv1.TransactionRecord, index Index, key uint64) bool {
	return index == IndexAccount && record.Result != nil && record.Actor == key || slices.ContainsFunc(record.Effects, func(found *meridianv1.Effect) bool {
		if effect.IsOnBook(found.Type) {
			return index == IndexBook && uint64(found.Commodity) == key
		}
		return index == IndexAccount && found.Account == key || index == IndexItem && found.ItemId == key && key != 0
	})
}

// assertList reads all pages of a key.
func assertList(t *testing.T, view *View, records []*meridianv1.TransactionRecord, selection Selection) {
	t.Helper()
	var entries []Entry
	for next := &MaxPosition; next != nil; {
		selection.Before = *next
		listing, err := view.List(selection)
		requireNoError(t, err)
		entries, next = append(entries, listing.Entries...), listing.Next
	}
	assertEntries(t, "List", entries, listCommitted(records, func(record *meridianv1.TransactionRecord) bool {
		return hasKey(record, selection.Index, selection.Key) && record.Timestamp >= selection.MinTimestamp && selection.Accept(record)
	}))
}

func isOnlyRecord(found []*meridianv1.TransactionRecord, expected *meridianv1.TransactionRecord) bool {
	return len(found) == 1 && found[0].EqualVT(expected)
}

func acceptAll(*meridianv1.TransactionRecord) bool { return true }

// assertView compares view with records, around the record sample.
func assertView(t *testing.T, view *View, records []*meridianv1.TransactionRecord, sample *meridianv1.TransactionRecord) {
	t.Helper()
	found, err := view.FindRequest(sample.Actor, command.RequestID(sample.RequestId))
	requireNoError(t, err)
	if isStored := (sample.Result != nil || sample.Error != nil) && slices.Contains(records, sample); isStored != (found != nil) || isStored && !isOnlyRecord(found, sample) {
		t.Fatalf("FindRequest returned %v for %v, which is stored: %t", found, sample, isStored)
	}
	assertScan(t, view, records, sample.Timestamp-int64(30*time.Millisecond), sample.Timestamp)
	assertList(t, view, records, Selection{Index: IndexAccount, Key: sample.Actor, Limit: 37, Accept: acceptAll})
	for _, found := range sample.Effects {
		selection := Selection{Index: IndexItem, Key: found.ItemId, Limit: 1, Accept: acceptAll}
		if effect.IsOnBook(found.Type) {
			selection = Selection{Index: IndexBook, Key: uint64(found.Commodity), MinTimestamp: sample.Timestamp, Limit: 200, Accept: acceptAll}
		}
		assertList(t, view, records, selection)
	}
}

func (f *fixture) assertLog(log *Log, records []*meridianv1.TransactionRecord, sampleCount int) {
	f.t.Helper()
	view := log.NewView()
	defer view.Close()
	assertScan(f.t, view, records, 0, math.MaxInt64)
	for range min(sampleCount, len(f.records)) {
		assertView(f.t, view, records, f.records[f.random.IntN(len(f.records))])
	}
}

func TestQueriesMatchReference(t *testing.T) {
	f := newFixture(t, 1, 700)
	for range 3 {
		f.appendRecords(7000)
		f.assertLog(f.log, f.records, 20)
		f.saveCheckpoint()
		f.node.PowerOff()
		f.start()
	}
	for _, record := range f.records {
		if found := f.log.FindRequest(record.Actor, command.RequestID(record.RequestId)); isOnlyRecord(found, record) != (record.Fingerprint != 0) {
			t.Fatalf("FindRequest returned %v for %v", found, record)
		}
	}
	oldest := f.log.version.runs[0]
	if late := oldest.trees[indexLate]; oldest.level < 2 || oldest.trees[IndexItem].height < 2 || late.firstNode == late.endNode {
		t.Fatalf("the oldest run %+v lacks two merges, two levels of branches or late records", oldest.trees)
	}
}

func TestPowerLossKeepsLastCheckpoint(t *testing.T) {
	for seed := range uint64(12) {
		f := newFixture(t, seed, 60)
		for range 12 {
			f.node.PowerOffDuringIO(1 + f.random.IntN(300))
			for f.process.IsAlive() {
				f.startCheckpoint(f.random.IntN(4) > 0)
				f.appendRecords(1 + f.random.IntN(100))
			}
			f.node.PowerOff()
			f.start()
			f.assertLog(f.log, f.records, 3)
		}
		if f.durableCount == 0 {
			t.Fatalf("seed %d: no checkpoint completed", seed)
		}
	}
}

func TestViewAndExportIgnoreLaterRecords(t *testing.T) {
	f := newFixture(t, 2, 200)
	f.appendRecords(1500)
	f.saveCheckpoint()
	view, state, records := f.log.NewView(), f.state, slices.Clone(f.records)
	f.appendRecords(500)
	requireNoError(t, f.log.Export(state, "export"))
	f.appendRecords(3000)
	f.saveCheckpoint()
	f.assertLog(f.log, f.records, 10)
	for range 20 {
		assertView(t, view, records, f.records[f.random.IntN(2*len(records))])
	}
	view.Close()

	f.node.PowerOff()
	f.start()
	options := f.options
	options.Directory = "export"
	exported, err := Open(options, state)
	requireNoError(t, err)
	f.assertLog(exported, records, 20)
	for range 2000 {
		exported.Append(f.makeIrregularRecord())
	}
	exported.Flush()
	f.environment.RunFor(time.Minute)
	f.assertLog(f.log, f.records, 10)
}

func TestConfirmDeletesMergedRuns(t *testing.T) {
	f := newFixture(t, 3, 100)
	for range 20 {
		f.appendRecords(100)
		f.saveCheckpoint()
	}
	f.saveCheckpoint()
	names, err := f.log.directory.listNames()
	requireNoError(t, err)
	runNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, runSuffix) })
	if expectedCount := len(f.log.version.runs); len(runNames) != expectedCount || expectedCount > 3*mergeWidth {
		t.Fatalf("the directory has %d runs, expected the %d of the current version", len(runNames), expectedCount)
	}
}

func TestListPagesThroughSparseMatches(t *testing.T) {
	f := newFixture(t, 4, 10_000)
	f.accountCount = 1
	f.appendRecords(maxExaminedCount * 3 / 2)
	view := f.log.NewView()
	defer view.Close()
	selection := Selection{Index: IndexAccount, Key: f.drawAccount(), Before: MaxPosition, Limit: 1000,
		Accept: func(record *meridianv1.TransactionRecord) bool { return record.TransactionId>>originBits%100 == 0 }}
	if listing, err := view.List(selection); err != nil || listing.Next == nil || len(listing.Entries) == selection.Limit {
		t.Fatalf("List returned %d entries, next %v and error %v, expected a short page", len(listing.Entries), listing.Next, err)
	}
	assertList(t, view, f.records, selection)
}

func TestEveryEarlierRequestIsFound(t *testing.T) {
	f := newFixture(t, 9, 300)
	for count := 1; count <= 3000; count++ {
		// All IDs are of the past here, so the lookups take the fast path for new IDs.
		record := f.makeRecord()
		if found := f.log.FindRequest(record.Actor, command.RequestID(record.RequestId)); found != nil {
			t.Fatalf("FindRequest of a new ID returned %v", found)
		}
		f.log.Append(record)
		if f.records = append(f.records, record); count%700 == 0 {
			f.saveCheckpoint()
			f.node.PowerOff()
			f.start()
		}
		for _, earlier := range []*meridianv1.TransactionRecord{record, f.records[max(0, count-1-f.random.IntN(100))], f.records[f.random.IntN(count)]} {
			if found := f.log.FindRequest(earlier.Actor, command.RequestID(earlier.RequestId)); earlier.Result != nil && !isOnlyRecord(found, earlier) {
				t.Fatalf("after %d records, FindRequest returned %v, expected %v", count, found, earlier)
			}
		}
	}
}

func TestNewRequestNeedsNoRead(t *testing.T) {
	f := newFixture(t, 5, 1000)
	f.appendRecords(5000)
	f.saveCheckpoint()
	readCount := 0
	f.options.FS = errorfs.Wrap(f.options.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		readCount++
		return nil
	}))
	log, err := Open(f.options, f.state)
	requireNoError(t, err)
	const lookupCount = 10_000
	readCount = 0
	for range lookupCount {
		timestamp := f.timestamp + int64(time.Millisecond) + f.random.Int64N(int64(2*time.Hour))
		if found := log.FindRequest(f.drawAccount(), command.RequestID(f.makeRequestID(timestamp))); found != nil {
			t.Fatalf("FindRequest of a new ID returned %v", found)
		}
	}
	// Only a false positive of a Bloom filter causes a read.
	if readCount > lookupCount/20 {
		t.Fatalf("%d lookups of new IDs made %d reads", lookupCount, readCount)
	}
}

// fatalRecorder is a Runtime whose Fatal only records the error.
type fatalRecorder struct {
	platform.Runtime
	err error
}

func (r *fatalRecorder) Fatal(err error) { r.err = err }

func readEverything(options Options, state []byte, records []*meridianv1.TransactionRecord) error {
	log, err := Open(options, state)
	if err != nil {
		return err
	}
	view := log.NewView()
	defer view.Close()
	for _, record := range records {
		if _, lookupError := view.FindRequest(record.Actor, command.RequestID(record.RequestId)); err == nil {
			err = lookupError
		}
	}
	if err = errors.Join(err, view.Scan(0, math.MaxInt64, func(Entry) error { return nil })); err != nil && options.Runtime.(*fatalRecorder).err == nil {
		return errors.New("a failed read did not call Fatal")
	}
	return err
}

func TestDamagedFilesAreReportedAsCorrupt(t *testing.T) {
	f := newFixture(t, 6, 2000)
	f.appendRecords(6000)
	f.saveCheckpoint()
	oldest := f.log.version.runs[0]
	runPath, segmentPath := "history/"+makeRunName(oldest.number), "history/"+makeSegmentName(0)
	disk := f.node.Disk()
	f.node.PowerOff()
	image := disk.SaveImage()
	for name, damage := range map[string]func() error{
		"segment bit":     func() error { return disk.FlipBit(segmentPath, 5000) },
		"leaf bit":        func() error { return disk.FlipBit(runPath, int64(oldest.trees[indexRequest].firstNode)*nodeBytes+100) },
		"summary bit":     func() error { return disk.FlipBit(runPath, int64(oldest.trees[indexLate].endNode)*nodeBytes+9) },
		"missing segment": func() error { return disk.Files().Remove(segmentPath) },
		"missing run":     func() error { return disk.Files().Remove(runPath) },
		"wrong segment":   func() error { return vfs.Copy(disk.Files(), "history/"+makeSegmentName(1), segmentPath) },
		"empty segment":   func() error { return directory{fs: disk.Files()}.writeFile(segmentPath, strings.NewReader("")) },
	} {
		disk.RestoreImage(image)
		requireNoError(t, damage())
		process := f.node.Start()
		f.options.FS, f.options.Runtime = process.FS(), &fatalRecorder{Runtime: process}
		if err := readEverything(f.options, f.state, f.records); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("%s: error %v, expected ErrCorrupt", name, err)
		}
		f.node.Kill()
	}
}

// openOnDisk opens an empty log with real goroutines and files, and closes it when the test ends.
func openOnDisk(t testing.TB, options Options) *Log {
	system := platform.NewSystem(func(err error) { t.Error(err) })
	options.FS, options.Directory, options.Runtime = vfs.Default, t.TempDir(), system
	log, err := Open(options, nil)
	requireNoError(t, err)
	t.Cleanup(func() {
		closed := make(chan struct{})
		log.Close(func() { close(closed) })
		<-closed
		system.Stop()
	})
	return log
}

func TestViewsAreConcurrentWithAppends(t *testing.T) {
	log, source := openOnDisk(t, Options{SegmentBytes: 100 << 10, MemtablePostingCount: 500}), newGenerator(7, 40)
	var records []*meridianv1.TransactionRecord
	var readers sync.WaitGroup
	for count := 1; count <= 10_000; count++ {
		records = append(records, source.makeIrregularRecord())
		log.Append(records[count-1])
		log.Flush()
		if count%3000 == 0 {
			log.Sync(func(state []byte, _ error) { log.Confirm(state) })
		}
		if count%250 == 0 {
			view, visible := log.NewView(), records
			readers.Go(func() {
				defer view.Close()
				assertView(t, view, visible, visible[count-1])
			})
		}
	}
	readers.Wait()
}
