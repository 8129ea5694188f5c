package history

import (
	"slices"
	"testing"
)

// The archive is lost after it has got indexes, and before the replica has deleted a segment.
func TestMergedShardFillsAnEmptyArchiveThatReplacesItsOwn(t *testing.T) {
	s := newShardSet(t, 1, true)
	s.options.Archive.LocalSegmentCount = 40
	for round := range 6 {
		s.commitTransactions(600)
		if s.drainArchive(); round == 0 {
			s.splitShard(0)
		}
	}
	s.mergeShards(0)
	s.drainArchive()
	hasRuns := func(listed *predecessor) bool { return listed.log.getArchiveManifest().HasRuns() }
	if merged := s.shards[0].log; merged.HasDroppedSegments() || !slices.ContainsFunc(merged.ancestry.predecessors, hasRuns) {
		t.Fatalf("HasDroppedSegments is %t, expected false and a predecessor with an archived run", merged.HasDroppedSegments())
	}

	clear(s.store.objects)
	s.options.Archive.LocalSegmentCount = 2
	s.cutPower()
	merged := s.shards[0].log
	for range 10 {
		s.commitTransactions(200)
		for range 50 {
			_, _ = s.options.Archive.Advance()
			proposal, _ := merged.ProposeArchiveManifest()
			merged.MergeArchiveManifest(transmitProposal(t, proposal))
		}
	}
	s.drainArchive()
	for _, closed := range merged.ancestry.predecessors {
		if closed.log.version.firstLocalAddress == 0 {
			t.Errorf("predecessor %v keeps all its local runs", closed.log.ancestry.id)
		}
	}
	s.cutPower()
	s.assertShard(s.shards[0])
}
