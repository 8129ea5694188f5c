package history

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// faultyStore fails calls, and acknowledges uploads that it has dropped, damaged or truncated. It keeps an object once that was
// stored whole, as a redundant archive does.
type faultyStore struct {
	*memoryStore
	random   *rand.Rand
	isFaulty bool
	intact   map[string]bool
}

func (s *faultyStore) drawFault() bool { return s.isFaulty && s.random.IntN(8) == 0 }

func (s *faultyStore) PutObject(name string, content *io.SectionReader) error {
	if s.drawFault() {
		return errInjected
	}
	if s.intact[name] || s.drawFault() {
		return nil
	}
	err := s.memoryStore.PutObject(name, content)
	switch object := s.objects[name]; {
	case !s.drawFault():
		s.intact[name] = true
	case s.random.IntN(2) == 0:
		object[s.random.IntN(len(object))]++
	default:
		s.objects[name] = object[:len(object)/2]
	}
	return err
}

func (s *faultyStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if s.drawFault() {
		return errInjected
	}
	return s.memoryStore.ReadObject(name, offset, length, output)
}

// advanceUntilPowerLoss runs the archiver and the proposals, and cuts the power during one of their file operations or after them.
func (s *shardSet) advanceUntilPowerLoss() {
	for range 6 {
		_, _ = s.options.Archive.Advance() // The store fails.
		for _, shard := range s.shards {
			proposal, _ := shard.log.ProposeArchiveManifest()
			shard.log.MergeArchiveManifest(transmitProposal(s.t, proposal))
		}
	}
	s.saveCheckpoints()
	s.node.PowerOffDuringIO(1 + s.random.IntN(60))
	for step := 0; step < 12 && s.process.IsAlive(); step++ {
		if _, err := s.options.Archive.Advance(); errors.Is(err, platform.ErrCorrupt) && s.process.IsAlive() {
			s.t.Fatal(err)
		}
	}
	s.cutPower()
}

func TestOnlyVerifiedFilesOfARedundantArchiveAreDeleted(t *testing.T) {
	for seed := range uint64(6) {
		s := newShardSet(t, seed, true)
		store, archive := &faultyStore{memoryStore: s.store, random: s.random, intact: map[string]bool{}}, s.options.Archive
		archive.Store, archive.IsRedundant = store, seed > 0
		for round := range 30 {
			s.commitTransactions(60)
			switch round % 10 {
			case 2:
				s.splitShard(0)
			case 6:
				s.mergeShards(0)
			}
			s.saveCheckpoints()
			store.isFaulty = true
			s.advanceUntilPowerLoss()
			store.isFaulty = false
			// Open has found every file that the archive does not replace.
			for _, shard := range s.shards {
				if verifiedBytes, err := VerifyArchive(s.options.FS, shard.State, shard.Directory, store); err != nil || verifiedBytes > 0 && !archive.IsRedundant {
					t.Fatalf("seed %d, round %d: a replica needs %d bytes of the archive, with error %v", seed, round, verifiedBytes, err)
				}
			}
		}
		hasDroppedRuns := slices.ContainsFunc(s.shards[0].log.listLogs(), func(log *Log) bool { return log.version.firstLocalAddress > 0 })
		if hasDroppedRuns != archive.IsRedundant || s.shards[0].log.HasDroppedSegments() != archive.IsRedundant || len(store.intact) == 0 {
			t.Errorf("seed %d: hasDroppedRuns is %t with %d intact objects, expected deletions only with a redundant archive", seed, hasDroppedRuns, len(store.intact))
		}
		store.isDown = !archive.IsRedundant
		s.assertShard(s.shards[0])
	}
}
