package history

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// listNames returns the names of the log's files in ascending order.
func (d directory) listNames() ([]string, error) {
	names, err := d.listNamesByPrefix()
	return names[d.prefix], err
}

// testShard is one replica of a shard.
type testShard struct {
	Export
	log *Log
}

// shardSet is the shards of a cluster on one simulated node, which split and merge. Its records are whole transactions.
type shardSet struct {
	*fixture
	store          *memoryStore
	shards         []*testShard
	directoryCount int
}

func newShardSet(t *testing.T, seed uint64, isArchived bool) *shardSet {
	s := &shardSet{fixture: newFixture(t, seed, 150), store: newMemoryStore()}
	if s.options.SegmentBytes = 8 << 10; isArchived {
		s.options.Archive = &Archive{
			Store: s.store, IsRedundant: true, LocalSegmentCount: 2, RunNodeBytes: nodeBytes, RunPartBytes: 8 * nodeBytes,
			WaitBeforeRetry: func(error) bool { return false },
		}
	}
	s.shards = []*testShard{{Export: Export{Directory: s.makeDirectoryName(), Slots: command.SlotRange{Last: command.SlotCount - 1}}}}
	s.cutPower()
	return s
}

func (s *shardSet) makeDirectoryName() string {
	s.directoryCount++
	return fmt.Sprint("history", s.directoryCount)
}

func (s *shardSet) openShard(opened *testShard) *testShard {
	options := s.options
	options.Directory = opened.Directory
	var err error
	opened.log, err = Open(options, opened.State)
	requireNoError(s.t, err)
	opened.log.SetLeader(true)
	return opened
}

func (s *shardSet) cutPower() {
	s.node.PowerOff()
	if s.options.Archive != nil {
		s.options.Archive.logs.Clear()
	}
	s.process = s.node.Start()
	s.options.FS, s.options.Runtime = s.process.FS(), s.process
	s.process.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	for _, shard := range s.shards {
		s.openShard(shard)
	}
}

// getPart returns what a shard with slots stores of record, or nil.
func getPart(record *meridianv1.TransactionRecord, slots command.SlotRange) *meridianv1.TransactionRecord {
	if part := record.CloneVT(); TrimToSlots(part, slots) || record.Error != nil && slots.Contains(command.AccountSlot(record.Actor)) {
		return part
	}
	return nil
}

// commitTransactions gives a third of the actions an item that reaches another account.
func (s *shardSet) commitTransactions(count int) {
	for range count {
		record := s.makeIrregularRecord()
		if len(record.Metadata) > pageBytes {
			record.Metadata = nil
		}
		if record.Result != nil && s.random.IntN(3) == 0 {
			record.RelatedAccounts = []uint64{7}
			record.Effects = append(record.Effects, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, Account: s.drawAccount(), ItemId: record.Effects[0].ItemId})
		}
		s.records = append(s.records, record)
		for _, shard := range s.shards {
			if part := getPart(record, shard.Slots); part != nil {
				shard.log.Append(part)
				shard.log.Flush()
			}
		}
	}
	s.saveCheckpoints()
}

func (s *shardSet) saveCheckpoints() {
	for _, shard := range s.shards {
		shard.log.Sync(func(state []byte, err error) {
			requireNoError(s.t, err)
			shard.State = state
			shard.log.Confirm(state)
		})
	}
	s.environment.RunFor(time.Minute)
}

func transmitProposal(t *testing.T, proposal ArchiveManifest) ArchiveManifest {
	reader := codec.NewReader(proposal.Append(nil))
	received := ReadArchiveManifest(&reader)
	requireNoError(t, reader.Err())
	return received
}

func (s *shardSet) drainArchive() {
	for round := 0; s.options.Archive != nil && round < 4; round++ {
		requireNoError(s.t, s.advanceArchiveUntilIdle())
		for _, shard := range s.shards {
			for proposal, isNew := shard.log.ProposeArchiveManifest(); isNew; proposal, isNew = shard.log.ProposeArchiveManifest() {
				shard.log.MergeArchiveManifest(transmitProposal(s.t, proposal))
			}
		}
		s.saveCheckpoints()
	}
}

func (s *shardSet) exportShard(shard *testShard) Export {
	return s.exportShardWith(shard, (*Log).Export)
}

func (s *shardSet) exportShardWith(shard *testShard, export func(*Log, []byte, string) error) Export {
	exported := Export{s.makeDirectoryName(), shard.State, shard.Slots}
	requireNoError(s.t, errors.Join(export(shard.log, shard.State, exported.Directory), shard.log.VerifyExport(shard.State, exported.Directory)))
	return exported
}

func (s *shardSet) splitShard(index int) {
	s.saveCheckpoints()
	parent := s.shards[index]
	child := &testShard{Export: s.exportShardWith(parent, func(log *Log, state []byte, directory string) error { return log.ExportWithCopy(state, directory, nil) })}
	parent.Slots.Last = parent.Slots.First + command.Slot(int(parent.Slots.Last-parent.Slots.First)*(1+s.random.IntN(3))/4)
	child.Slots.First = parent.Slots.Last + 1
	s.shards = slices.Insert(s.shards, index+1, s.openShard(child))
}

// mergeShards merges the shard at index with the next one, and deletes the files of both.
func (s *shardSet) mergeShards(index int) {
	s.saveCheckpoints()
	left, right := s.exportShardWith(s.shards[index], (*Log).ExportForMerging), s.exportShardWith(s.shards[index+1], (*Log).ExportForMerging)
	merged := &testShard{Export: Export{Directory: s.makeDirectoryName(), Slots: command.SlotRange{First: left.Slots.First, Last: right.Slots.Last}}}
	var err error
	merged.State, err = MergeExports(s.options.FS, merged.Directory, right, left)
	requireNoError(s.t, errors.Join(err, s.options.FS.RemoveAll(left.Directory), s.options.FS.RemoveAll(right.Directory)))
	for _, closed := range s.shards[index : index+2] {
		closed.log.Close(func() { requireNoError(s.t, s.options.FS.RemoveAll(closed.Directory)) })
	}
	s.shards = slices.Replace(s.shards, index, index+2, s.openShard(merged))
}

// describeEffects returns the sorted effects and results that records have on slots.
func describeEffects(records []*meridianv1.TransactionRecord, slots command.SlotRange) (lines []string) {
	for _, record := range records {
		part := getPart(record, slots)
		if part.GetResult() != nil {
			lines = append(lines, fmt.Sprint(GetPosition(part), part.Fingerprint))
		}
		for _, found := range part.GetEffects() {
			lines = append(lines, fmt.Sprint(GetPosition(part), found.Type, found.Account, found.ItemId, found.Quantity))
		}
	}
	slices.Sort(lines)
	return lines
}

func (s *shardSet) decodeEntry(entry Entry) *meridianv1.TransactionRecord {
	record, err := new(Decoder).Decode(entry)
	requireNoError(s.t, err)
	return record.CloneVT()
}

func (s *shardSet) assertEffects(description string, actual []*meridianv1.TransactionRecord, slots command.SlotRange, isSelected func(*meridianv1.TransactionRecord) bool) {
	s.t.Helper()
	if actualLines, expectedLines := describeEffects(actual, slots), describeEffects(listCommitted(s.records, isSelected), slots); !slices.Equal(actualLines, expectedLines) {
		s.t.Fatalf("%s in the slots %v has %d effects, expected %d: %.500v and %.500v", description, slots, len(actualLines), len(expectedLines), actualLines, expectedLines)
	}
}

// scanInRanges reads a view as the feed does.
func (s *shardSet) scanInRanges(view *View) (records []*meridianv1.TransactionRecord) {
	for after := int64(0); after < math.MaxInt64; {
		through, err := view.FindScanLimit(after, 8*pageBytes)
		if requireNoError(s.t, err); through <= after {
			s.t.Fatalf("the scan limit after %d is %d", after, through)
		}
		requireNoError(s.t, view.Scan(after, through, func(entry Entry) error {
			records = append(records, s.decodeEntry(entry))
			return nil
		}))
		after = through
	}
	return records
}

func (s *shardSet) listAllPages(view *View, selection Selection) (records []*meridianv1.TransactionRecord) {
	for next := &MaxPosition; next != nil; {
		selection.Before, selection.Buffer = *next, new(EntryBuffer)
		listing, err := view.List(selection)
		requireNoError(s.t, err)
		positions := map[Position]bool{}
		for _, entry := range listing.Entries {
			if len(records) > 0 && entry.Compare(GetPosition(records[len(records)-1])) > 0 {
				s.t.Fatalf("the position %v follows %v", entry.Position, GetPosition(records[len(records)-1]))
			}
			records, positions[entry.Position] = append(records, s.decodeEntry(entry)), true
		}
		if next = listing.Next; len(positions) > selection.Limit || next != nil && len(positions) < selection.Limit {
			s.t.Fatalf("a page has %d transactions and next %v, expected %d", len(positions), next, selection.Limit)
		}
	}
	return records
}

// assertListing compares the effects that isKept accepts.
func (s *shardSet) assertListing(view *View, slots command.SlotRange, index Index, key uint64, isKept func(*meridianv1.TransactionRecord, *meridianv1.Effect) bool) {
	s.t.Helper()
	accept := func(record *meridianv1.TransactionRecord) bool {
		isSelected := KeepEffects(record, func(found *meridianv1.Effect) bool { return isKept(record, found) })
		ClearActorFields(record)
		return isSelected
	}
	actual := s.listAllPages(view, Selection{Index: index, Key: key, Limit: 1 + s.random.IntN(20), Accept: accept})
	var expected []*meridianv1.TransactionRecord
	for _, record := range s.records {
		if copied := record.CloneVT(); accept(copied) {
			expected = append(expected, copied)
		}
	}
	if actualLines, expectedLines := describeEffects(actual, slots), describeEffects(expected, slots); !slices.Equal(actualLines, expectedLines) {
		s.t.Fatalf("the key %d of index %d has the effects %.500v, expected %.500v", key, index, actualLines, expectedLines)
	}
}

func (s *shardSet) assertShard(shard *testShard) {
	s.t.Helper()
	view := shard.log.NewView()
	defer view.Close()
	s.assertEffects("a scan", s.scanInRanges(view), shard.Slots, acceptAll)
	s.assertListing(view, shard.Slots, IndexRelatedAccount, 7, func(record *meridianv1.TransactionRecord, found *meridianv1.Effect) bool {
		return len(record.RelatedAccounts) > 0 && found.Account == record.Actor
	})
	for range 4 {
		sample := s.records[s.random.IntN(len(s.records))]
		for _, last := range sample.Effects[max(0, len(sample.Effects)-1):] {
			if last.ItemId != 0 {
				s.assertListing(view, shard.Slots, IndexItem, last.ItemId, func(_ *meridianv1.TransactionRecord, found *meridianv1.Effect) bool {
					return found.ItemId == last.ItemId
				})
			}
		}
		s.assertListing(view, shard.Slots, IndexAccount, sample.Actor, func(_ *meridianv1.TransactionRecord, found *meridianv1.Effect) bool {
			return found.Account == sample.Actor && found.Commodity == 0
		})
	}
	s.assertListing(view, shard.Slots, IndexBook, 2, func(_ *meridianv1.TransactionRecord, found *meridianv1.Effect) bool { return found.Commodity == 2 })
	for _, record := range s.records {
		if record.Fingerprint != 0 && shard.Slots.Contains(command.AccountSlot(record.Actor)) {
			s.assertRequest(shard, view, record)
		}
	}
}

// assertRequest checks the result of record, with a lookup if the leader would log one without a search.
func (s *shardSet) assertRequest(shard *testShard, view *View, record *meridianv1.TransactionRecord) {
	s.t.Helper()
	requestID := command.RequestID(record.RequestId)
	if lookup, _ := shard.log.ScreenRequest(record.Actor, requestID, s.timestamp); lookup != nil {
		requireNoError(s.t, shard.log.SetRequestLookup(lookup.Append(nil)))
	}
	found := shard.log.FindRequest(record.Actor, requestID)
	if len(found) != 1 || found[0].Fingerprint != record.Fingerprint {
		s.t.Fatalf("FindRequest returned %v for %v", found, record)
	}
	if slots := view.NarrowSlots(shard.Slots, found[0]); record.Error == nil && !getPart(found[0], slots).EqualVT(getPart(record, slots)) {
		s.t.Fatalf("FindRequest returned %v, expected all effects on the slots %v of %v", found, slots, record)
	}
}

func TestQueriesMatchReferenceAcrossSplitsAndMerges(t *testing.T) {
	for seed := range uint64(4) {
		s, mergeCount := newShardSet(t, seed, seed%2 == 0), 0
		for range 16 {
			s.commitTransactions(1 + s.random.IntN(300))
			if s.random.IntN(2) == 0 {
				s.drainArchive()
			}
			if index := s.random.IntN(len(s.shards)); len(s.shards) > 1+s.random.IntN(3) {
				s.mergeShards(min(index, len(s.shards)-2))
				mergeCount++
			} else {
				s.splitShard(index)
			}
			if s.random.IntN(2) == 0 {
				s.environment.RunFor(s.environment.DrawDuration(0, 5*time.Millisecond))
				s.cutPower()
			}
			s.assertShard(s.shards[s.random.IntN(len(s.shards))])
		}
		if mergeCount < 5 {
			t.Errorf("seed %d has %d merges, expected at least 5", seed, mergeCount)
		}
	}
}

// newMergedShardSet returns one shard whose two predecessors have transactionCount transactions since their split.
func newMergedShardSet(t *testing.T, transactionCount int) *shardSet {
	s := newShardSet(t, 1, true)
	s.commitTransactions(200)
	s.splitShard(0)
	s.commitTransactions(transactionCount)
	s.mergeShards(0)
	return s
}

func TestPredecessorsMoveToTheArchiveAndNewRequestsDoNotNeedIt(t *testing.T) {
	s := newMergedShardSet(t, 2000)
	merged := s.shards[0]
	s.drainArchive()
	for _, listed := range merged.log.ancestry.predecessors {
		if localCount := listed.opened.getSealedCount() - listed.log.archiveProgress.droppedCount.Load(); localCount != 2 {
			t.Errorf("a new predecessor has %d sealed local segments, expected 2", localCount)
		}
	}
	s.commitTransactions(1000)
	s.drainArchive()
	s.drainArchive()
	s.store.isDown = true
	s.cutPower()
	for _, listed := range merged.log.ancestry.predecessors {
		names, err := listed.log.directory.listNames()
		requireNoError(t, err)
		sealedCount := listed.opened.getSealedCount()
		hasSealedFile := slices.ContainsFunc(names, func(name string) bool {
			number, suffix := parseFileName(name)
			return suffix == receiptSuffix || suffix == segmentSuffix && number < sealedCount
		})
		if runs := listed.log.version.runs; hasSealedFile || len(runs) > 1 && runs[0].endAddress <= makeAddress(sealedCount*listed.opened.pagesPerSegment, 0) {
			t.Errorf("an old predecessor has the files %v, expected only its last segment and the runs of that", names)
		}
	}
	passedCount := 0
	for range 100 {
		actor, requestID := s.drawAccount(), command.RequestID(s.makeRequestID(s.timestamp+int64(time.Second)))
		// The generator's IDs from the future are in the filters of the predecessors.
		lookup, mayLog := merged.log.ScreenRequest(actor, requestID, s.timestamp+int64(time.Second))
		if !mayLog {
			continue
		}
		requireNoError(t, merged.log.SetRequestLookup(lookup.Append(nil)))
		if found := merged.log.FindRequest(actor, requestID); found != nil {
			t.Fatalf("a new request ID has the records %v", found)
		}
		passedCount++
	}
	if passedCount < 80 {
		t.Errorf("%d of 100 new request IDs pass without a search, expected at least 80", passedCount)
	}
	view := merged.log.NewView()
	defer view.Close()
	if _, err := view.List(Selection{Index: IndexAccount, Key: s.records[0].Actor, Before: Position{Timestamp: s.records[500].Timestamp}, Limit: 9, Accept: acceptAll}); !errors.Is(err, ErrArchiveUnavailable) {
		t.Errorf("an old page during an outage has error %v, expected ErrArchiveUnavailable", err)
	}
	s.store.isDown = false
	s.assertShard(merged)
}

func TestMergedLogIgnoresTheProposalsAndLookupsOfItsPredecessors(t *testing.T) {
	s := newShardSet(t, 2, true)
	s.splitShard(0)
	s.commitTransactions(1500)
	requireNoError(t, s.advanceArchiveUntilIdle())
	proposal, _ := s.shards[0].log.ProposeArchiveManifest()
	repeated := &meridianv1.TransactionRecord{Actor: s.drawAccount(), RequestId: s.makeRequestID(s.timestamp), Timestamp: s.timestamp, Result: &meridianv1.ActionResult{}}
	view := s.shards[0].log.NewView()
	lookup := view.StartRequestLookup(repeated.Actor, command.RequestID(repeated.RequestId))
	view.Close()
	s.mergeShards(0)
	merged := s.shards[0].log
	merged.Append(repeated)
	s.commitTransactions(2000)
	merged.MergeArchiveManifest(transmitProposal(t, proposal))
	if manifest := merged.getArchiveManifest(); !proposal.HasRuns() || manifest.HasRuns() || manifest.redundantPageCount != 0 {
		t.Errorf("the merged log has the manifest %+v after the proposal %+v, expected an empty one", manifest, proposal)
	}
	requireNoError(t, merged.SetRequestLookup(lookup.Append(nil)))
	if found := merged.FindRequest(repeated.Actor, command.RequestID(repeated.RequestId)); len(found) != 1 {
		t.Errorf("FindRequest returned %v after a lookup from before the merge, expected %v", found, repeated)
	}
}

func TestHalvesOfASplitShareTheirPredecessors(t *testing.T) {
	s := newMergedShardSet(t, 300)
	for range 5 {
		s.splitShard(0)
		s.mergeShards(0)
	}
	if count := len(s.shards[0].log.ancestry.predecessors); count != 2 {
		t.Errorf("the log has %d predecessors, expected 2", count)
	}
	s.assertShard(s.shards[0])
}

func TestSplitsAndMergesKeepTheCopiesOfFilters(t *testing.T) {
	s := newShardSet(t, 3, true)
	for range 3 {
		s.commitTransactions(500)
		s.drainArchive()
		s.splitShard(0)
		s.mergeShards(0)
		filterCount := 0
		for _, log := range s.shards[0].log.listLogs() {
			for _, archived := range log.version.archived {
				if filterCount += int(archived.getFilterNodeCount()); archived.getFilterNodeCount() > 0 && log.version.findFilterCopy(archived) == nil {
					t.Fatalf("the log %v has no copy of the filter of the archived run %d", log.ancestry.id, archived.number)
				}
			}
		}
		if filterCount == 0 {
			t.Fatal("no archived run has a filter")
		}
	}
}

func TestMissingFileOfAPredecessorIsDamage(t *testing.T) {
	s := newMergedShardSet(t, 300)
	s.saveCheckpoints()
	merged := s.shards[0]
	names, err := merged.log.directory.listNamesByPrefix()
	requireNoError(t, err)
	if len(names) != 2 {
		t.Fatalf("the files are %v, expected those of 2 predecessors", names)
	}
	for _, prefix := range slices.Sorted(maps.Keys(names)) {
		for _, name := range names[prefix] {
			options := s.options
			options.Directory = s.exportShard(merged).Directory
			requireNoError(t, options.FS.Remove(options.FS.PathJoin(options.Directory, prefix+name)))
			_, openError := Open(options, merged.State)
			if verifyError := VerifyFiles(options.FS, merged.State, options.Directory); !errors.Is(openError, platform.ErrCorrupt) || !errors.Is(verifyError, platform.ErrCorrupt) {
				t.Errorf("without %s%s, Open returned %v and VerifyFiles %v, expected ErrCorrupt", prefix, name, openError, verifyError)
			}
		}
	}
}
