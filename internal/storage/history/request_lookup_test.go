package history

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (g *generator) makeRandomRequestID() (requestID command.RequestID) {
	binary.LittleEndian.PutUint64(requestID[:], g.random.Uint64())
	binary.LittleEndian.PutUint64(requestID[8:], g.random.Uint64())
	requestID[6] = 0x40 | requestID[6]&0xF
	return requestID
}

// lookUpRequest returns what a leader logs before a command.
func (f *fixture) lookUpRequest(actor uint64, requestID command.RequestID) *RequestLookup {
	lookup, mayLog := f.log.ScreenRequest(actor, requestID, f.timestamp)
	if mayLog {
		return lookup
	}
	view := f.log.NewView()
	defer view.Close()
	records, err := view.FindRequest(actor, requestID)
	requireNoError(f.t, err)
	return view.StartRequestLookup(actor, requestID).WithRecords(records)
}

func TestLoggedLookupGivesTheResultOfAFullSearchWithoutTheArchive(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10, 8<<10)
	leader, follower := replicas[0], replicas[1]
	replicas.grow(10, 300)
	var lookups []*RequestLookup
	for _, record := range leader.records {
		lookups = append(lookups, leader.lookUpRequest(record.Actor, command.RequestID(record.RequestId)))
	}
	// This ID gets its record between the lookup and the command.
	requestID := leader.makeRandomRequestID()
	later := &meridianv1.TransactionRecord{Timestamp: leader.timestamp, TransactionId: 1 << 40, Actor: 1, RequestId: requestID[:], Fingerprint: 1, Result: &meridianv1.ActionResult{}}
	lookups = append(lookups, leader.lookUpRequest(1, requestID))
	leader.records = append(leader.records, later)
	leader.log.Append(later)
	replicas.appendRecords(500)
	replicas.restart(follower)
	store.isDown = true
	for index, lookup := range lookups {
		record := leader.records[index]
		if lookup != nil {
			requireNoError(t, follower.log.SetRequestLookup(lookup.Append(nil)))
		}
		if found := follower.log.FindRequest(record.Actor, command.RequestID(record.RequestId)); isOnlyRecord(found, record) != (record.Fingerprint != 0) {
			t.Fatalf("FindRequest returned %v for %v after the lookup %+v", found, record, lookup)
		}
	}
}

func TestNewUUIDv7NeedsNoArchive(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10)
	f := replicas[0]
	// Some records have IDs that are an hour ahead.
	replicas.grow(10, 300)
	replicas.restart(f)
	store.isDown = true
	for _, delay := range []time.Duration{time.Millisecond, time.Hour - time.Second} {
		for range 1000 {
			requestID := command.RequestID(f.makeRequestID(f.timestamp + int64(delay)))
			if lookup := f.lookUpRequest(1, requestID); lookup != nil {
				requireNoError(t, f.log.SetRequestLookup(lookup.Append(nil)))
			}
			if found := f.log.FindRequest(1, requestID); found != nil {
				t.Fatalf("FindRequest returned %v for a new ID", found)
			}
		}
	}
}

func TestFiltersInMemoryPassNewRandomIDsAndNoUsedOne(t *testing.T) {
	const sampleCount = 20_000
	f := newFixture(t, 5, 20_000)
	readCount := 0
	f.log.directory.fs = errorfs.Wrap(f.process.FS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	}))
	for range 60_000 {
		record, requestID := f.makeRecord(), f.makeRandomRequestID()
		record.RequestId = requestID[:]
		f.records = append(f.records, record)
		f.log.Append(record)
	}
	f.saveCheckpoint()
	runs, doubtfulCount := f.log.version.runs, 0
	readCount = 0
	for range sampleCount {
		if lookup, mayLog := f.log.ScreenRequest(1, f.makeRandomRequestID(), 0); !mayLog || lookup == nil {
			doubtfulCount++
		}
	}
	if maxCount := len(runs) * sampleCount / 500; doubtfulCount > maxCount || readCount > 0 || runs[0].level == 0 {
		t.Errorf("%d IDs need a search of %d runs after %d reads, expected at most %d, no read and a merged run", doubtfulCount, len(runs), readCount, maxCount)
	}
	for _, record := range f.records[:sampleCount] {
		if _, mayLog := f.log.ScreenRequest(record.Actor, command.RequestID(record.RequestId), 0); mayLog && record.Result != nil {
			t.Fatalf("the ID of %v passes as new", record)
		}
	}
}

// newRandomIDLog returns a log with only random request IDs, most of which are in archived runs of the default node size.
func newRandomIDLog(t *testing.T, store *memoryStore) (replicaSet, *fixture) {
	replicas := newReplicaSet(t, store, 64<<10)
	f := replicas[0]
	f.options.Archive.RunNodeBytes, f.options.Archive.RunPartBytes = 0, cachedBlockBytes
	for _, recordCount := range []int{30_000, 4000, 4000} {
		for range recordCount {
			record, requestID := f.makeRecord(), f.makeRandomRequestID()
			record.RequestId = requestID[:]
			f.records = append(f.records, record)
			f.log.Append(record)
		}
		requireNoError(t, replicas.drainArchives())
	}
	return replicas, f
}

// countArchiveDependentIDs returns how many of count new random IDs cannot be looked up without the archive.
func (f *fixture) countArchiveDependentIDs(count int) (dependentCount int) {
	view := f.log.NewView()
	defer view.Close()
	view.IsLocalOnly = true
	for range count {
		if _, err := view.FindRequest(1, f.makeRandomRequestID()); errors.Is(err, ErrArchiveReadNeeded) {
			dependentCount++
		} else {
			requireNoError(f.t, err)
		}
	}
	return dependentCount
}

func TestCopiesOfFiltersKeepNewRandomIDsFromTheArchive(t *testing.T) {
	const sampleCount, maxDependentCount = 2000, 20
	replicas, f := newRandomIDLog(t, newMemoryStore())
	f.options.Cache = NewCache(1)
	replicas.restart(f)
	copies := f.log.version.filterCopies
	if count := f.countArchiveDependentIDs(sampleCount); count > maxDependentCount || len(copies) < 2 {
		t.Fatalf("%d IDs need the archive with %d copies, expected at most %d", count, len(copies), maxDependentCount)
	}
	assertAllRequests(t, f.log, f.records[:10_000])

	for _, copied := range copies {
		for node := range copied.getFilterNodeCount() {
			requireNoError(t, f.node.Disk().FlipBit("history/"+makeFilterName(copied.number), int64(node)*nodeBytes+100))
		}
	}
	f.options.Cache = NewCache(1)
	replicas.restart(f)
	if count := f.countArchiveDependentIDs(sampleCount); count != sampleCount {
		t.Fatalf("%d IDs need the archive with damaged copies, expected all %d", count, sampleCount)
	}
	assertAllRequests(t, f.log, f.records[:2000])
	requireNoError(t, replicas.drainArchives())
	if count := f.countArchiveDependentIDs(sampleCount); count > maxDependentCount {
		t.Errorf("%d IDs need the archive after a new fetch, expected at most %d", count, maxDependentCount)
	}
}

func TestFiltersAreNotCopiedToAFullDisk(t *testing.T) {
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
	f := replicas[0]
	f.node.Disk().LimitSpace("history", minFreeBytesAfterFetch)
	if replicas.grow(4, 300); len(f.log.version.filterCopies) > 0 || f.log.version.firstLocalAddress == 0 {
		t.Fatalf("the log has the files %v, expected dropped runs and no copy of a filter", f.listFileNames())
	}
	assertAllRequests(t, f.log, f.records)
}
