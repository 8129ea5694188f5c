package history

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// archiveSimulation runs the replicas of a shard against a store that never loses an object, but answers wrongly. Every answer of a
// replica must be right or ErrArchiveUnavailable, and no replica may report damage that the simulation has not caused.
type archiveSimulation struct {
	t        *testing.T
	random   *rand.Rand
	replicas replicaSet
	objects  *memoryStore
	// entries is the shard's log. Each replica has applied all, and checkpointCounts has how many are in its state.
	entries          []simulatedEntry
	checkpointCounts map[*fixture]int
	records          []*meridianv1.TransactionRecord
	generator        *generator
	delayedProposals []ArchiveManifest
	// faultPercent is the chance that a call of the store fails.
	faultPercent int
	isUnmounted  bool
	// duringCall, if it is not nil, runs before the next read of the store returns.
	duringCall func()
	counts     map[string]int
}

// simulatedEntry has records or a proposal.
type simulatedEntry struct {
	records  []*meridianv1.TransactionRecord
	proposal *ArchiveManifest
}

var archiveSeedCount = flag.Uint64("archive-seeds", 24, "number of seeds of the simulation of the archive")

var errUnmounted = errors.New("the share is not mounted")

func (s *archiveSimulation) drawFault() bool { return s.random.IntN(100) < s.faultPercent }

// PutObject implements ObjectStore. An upload to an unmounted share succeeds, and is not in the archive.
func (s *archiveSimulation) PutObject(name string, content *io.SectionReader) error {
	if s.isUnmounted {
		return nil
	}
	if !s.drawFault() {
		if err := s.objects.PutObject(name, content); err != nil || !s.drawFault() {
			return err
		}
	}
	return errInjected
}

// ReadObject implements ObjectStore.
func (s *archiveSimulation) ReadObject(name string, offset, length int64, output io.Writer) error {
	if event := s.duringCall; event != nil {
		s.duringCall = nil
		event()
	}
	var content bytes.Buffer
	if err := s.objects.ReadObject(name, offset, length, &content); err != nil || s.isUnmounted {
		return fs.ErrNotExist
	}
	var err error
	if s.drawFault() {
		if err = []error{fs.ErrNotExist, ErrTruncatedObject, errInjected, nil}[s.random.IntN(4)]; err == nil {
			content.Bytes()[s.random.IntN(content.Len())]++
		} else {
			content.Truncate(s.random.IntN(content.Len()))
		}
	}
	_, writeError := content.WriteTo(output)
	return errors.Join(err, writeError)
}

func (s *archiveSimulation) commitEntry(entry simulatedEntry) {
	s.entries = append(s.entries, entry)
	for _, f := range s.replicas {
		s.applyEntry(f, entry)
	}
}

func (s *archiveSimulation) applyEntry(f *fixture, entry simulatedEntry) {
	for _, record := range entry.records {
		f.records = append(f.records, record)
		f.log.Append(record)
	}
	if entry.proposal != nil {
		f.log.MergeArchiveManifest(transmitProposal(s.t, *entry.proposal))
	}
	f.log.Flush()
	f.environment.RunFor(time.Second)
}

func (s *archiveSimulation) saveCheckpoint(f *fixture) {
	f.saveCheckpoint()
	s.checkpointCounts[f] = len(s.entries)
}

// restartReplica cuts the power, and replays the entries after the checkpoint.
func (s *archiveSimulation) restartReplica(f *fixture, isRedundant bool) {
	f.node.PowerOff()
	f.options.Archive = &Archive{
		Store: s, IsRedundant: isRedundant, LocalSegmentCount: s.random.Uint64N(4), RunNodeBytes: nodeBytes, RunPartBytes: 8 * nodeBytes,
		ListObjectNames: func(string) ([]string, error) { return nil, nil },
		WaitBeforeRetry: func(error) bool { return true },
		VerifyStore: func() error {
			// A share can be unmounted between the check and a call.
			if s.isUnmounted && s.random.IntN(4) > 0 {
				return errUnmounted
			}
			return nil
		},
	}
	f.options.ReportDamage = func(err error) { s.t.Fatalf("an intact replica reports damage: %v", err) }
	wasUnmounted := s.isUnmounted
	s.isUnmounted = false
	s.replicas.start(f)
	s.isUnmounted = wasUnmounted
	for _, entry := range s.entries[s.checkpointCounts[f]:] {
		s.applyEntry(f, entry)
	}
}

func (s *archiveSimulation) advanceArchive(f *fixture) {
	for range 1 + s.random.IntN(12) {
		if _, err := f.options.Archive.Advance(); errors.Is(err, platform.ErrCorrupt) || err != nil && s.faultPercent == 0 && !s.isUnmounted {
			s.t.Fatalf("Advance returned %v at a fault chance of %d%%", err, s.faultPercent)
		}
	}
}

// closeDuringRead closes the log while a read of its archiver stalls.
func (s *archiveSimulation) closeDuringRead(f *fixture) {
	s.duringCall = func() {
		s.counts["close during a read"]++
		f.log.Close(func() {})
		f.environment.RunFor(time.Minute)
	}
	s.advanceArchive(f)
	s.duringCall = nil
	s.restartReplica(f, f.options.Archive.IsRedundant)
}

// checkLossIsDamage hides the oldest segment of a replica that has all segments, and has no archive that is redundant.
func (s *archiveSimulation) checkLossIsDamage(f *fixture) {
	s.restartReplica(f, false)
	if f.log.HasDroppedSegments() || f.log.confirmedSegmentCount.Load() < 2 {
		return
	}
	if f.log.getArchiveManifest().redundantPageCount > 0 {
		s.counts["loss after a redundant archive"]++
	}
	options, path := f.options, f.log.directory.getPath(makeSegmentName(0))
	options.Archive = nil
	requireNoError(s.t, options.FS.Rename(path, "hidden"))
	if _, err := Open(options, f.state); !errors.Is(err, platform.ErrCorrupt) {
		s.t.Fatalf("Open returned %v without segment 0, expected ErrCorrupt", err)
	}
	requireNoError(s.t, errors.Join(options.FS.Rename("hidden", path), f.log.directory.sync()))
}

// checkAnswers repeats old request IDs, and reads the pages of an account. The first page may be read in an outage.
func (s *archiveSimulation) checkAnswers(f *fixture) {
	view := f.log.NewView()
	defer view.Close()
	var sample *meridianv1.TransactionRecord
	for range 8 {
		if sample = s.records[s.random.IntN(len(s.records))]; sample.Fingerprint == 0 {
			continue
		}
		found, err := view.FindRequest(sample.Actor, command.RequestID(sample.RequestId))
		if !errors.Is(err, ErrArchiveUnavailable) && !isOnlyRecord(found, sample) {
			s.t.Fatalf("FindRequest returned %v and error %v, expected %v", found, err, sample)
		}
	}
	defer func(percent int, isUnmounted bool) { s.faultPercent, s.isUnmounted = percent, isUnmounted }(s.faultPercent, s.isUnmounted)
	var entries []Entry
	s.isUnmounted = s.isUnmounted || s.random.IntN(2) == 0
	for next := &MaxPosition; next != nil; s.faultPercent, s.isUnmounted = 0, false {
		listing, err := view.List(Selection{Index: IndexAccount, Key: sample.Actor, Before: *next, Limit: 1000, MayEndEarly: true, Accept: acceptAll})
		if errors.Is(err, ErrArchiveUnavailable) && (s.isUnmounted || s.faultPercent > 0) {
			continue
		}
		requireNoError(s.t, err)
		entries, next = append(entries, listing.Entries...), listing.Next
	}
	assertEntries(s.t, "List", entries, listCommitted(s.records, func(record *meridianv1.TransactionRecord) bool { return hasKey(record, IndexAccount, sample.Actor) }))
}

func (s *archiveSimulation) appendRecords() {
	first := len(s.records)
	for range 1 + s.random.IntN(80) {
		s.records = append(s.records, s.generator.makeIrregularRecord())
	}
	s.commitEntry(simulatedEntry{records: s.records[first:]})
}

func (s *archiveSimulation) runEvent() {
	f := s.replicas[s.random.IntN(len(s.replicas))]
	switch draw := s.random.IntN(100); {
	case draw < 10:
		s.appendRecords()
	case draw < 26:
		s.saveCheckpoint(f)
	case draw < 56:
		s.advanceArchive(f)
	case draw < 74:
		if proposal, isNew := f.log.ProposeArchiveManifest(); isNew {
			s.delayedProposals = append(s.delayedProposals, proposal)
			s.commitEntry(simulatedEntry{proposal: &proposal})
		}
	case draw < 76 && len(s.delayedProposals) > 0:
		s.commitEntry(simulatedEntry{proposal: &s.delayedProposals[s.random.IntN(len(s.delayedProposals))]})
	case draw < 81:
		s.faultPercent, s.isUnmounted = []int{0, 0, 5, 30}[s.random.IntN(4)], s.random.IntN(10) == 0
	case draw < 82:
		slices.Reverse(s.replicas)
		for _, listed := range s.replicas {
			listed.log.SetLeader(listed == s.replicas[0])
		}
	case draw < 85:
		s.restartReplica(f, f.options.Archive.IsRedundant != (s.random.IntN(3) == 0))
	case draw < 88 && !f.options.Archive.IsRedundant:
		s.closeDuringRead(f)
	case draw < 90 && !f.options.Archive.IsRedundant:
		s.checkLossIsDamage(f)
	default:
		s.checkAnswers(f)
	}
}

func TestSimulatedArchiveFaultsCauseNoLossOrWrongAnswer(t *testing.T) {
	counts := map[string]int{}
	for seed := range *archiveSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &archiveSimulation{
				t: t, random: rand.New(rand.NewPCG(seed, 1)), objects: newMemoryStore(), checkpointCounts: map[*fixture]int{}, generator: newGenerator(seed, 10), counts: counts,
			}
			s.replicas = newReplicaSet(t, s, 8<<10, []int64{8 << 10, 12 << 10}[seed%2])
			for _, f := range s.replicas {
				s.restartReplica(f, true)
			}
			s.appendRecords()
			for range 600 {
				s.runEvent()
			}
			s.faultPercent, s.isUnmounted = 0, false
			for _, f := range s.replicas {
				if f.log.version.firstLocalAddress > 0 {
					counts["deleted local run"]++
				}
				s.restartReplica(f, false)
			}
			// The replicas copy everything back, and then need no archive.
			requireNoError(t, s.replicas.drainArchives())
			clear(s.objects.objects)
			for _, f := range s.replicas {
				s.replicas.restart(f)
				f.assertLog(f.log, s.records, 3)
				assertAllRequests(t, f.log, s.records)
			}
		})
	}
	for _, name := range []string{"close during a read", "loss after a redundant archive", "deleted local run"} {
		if counts[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}
