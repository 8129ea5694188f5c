package shardserver

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/storage/scrub"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// ListChecks passes done a check for each immutable file of the durable checkpoint. It is safe on any goroutine.
// done runs on the apply queue, or never if the replica has stopped.
func (s *Server) ListChecks(done func([]scrub.Check)) {
	s.post(func() {
		tables, storeError := s.store.ListVerifiers()
		historyFiles, historyError := s.history.ListVerifiers(s.checkpoints.durable.historyState)
		if err := errors.Join(storeError, historyError); err != nil {
			s.fail(err)
			return
		}
		var checks []scrub.Check
		for _, verify := range slices.Concat(tables, historyFiles) {
			checks = append(checks, scrub.Check{Verify: verify, ReportDamage: s.group.ReportLatentDamage})
		}
		done(checks)
	})
}

// reportDamage reports damage that fails only the query or the background work that found it. It is safe on any goroutine.
func (s *Server) reportDamage(err error) {
	s.group.ReportLatentDamage(fmt.Errorf("shard %d: %w", s.id, err))
}

// recoverSnapshotRead is deferred by a query that reads a store.Snapshot, which has reported its failure.
func recoverSnapshotRead() {
	if value := recover(); value != nil {
		if _, isReadFailure := value.(store.ReadFailure); !isReadFailure {
			panic(value)
		}
	}
}
