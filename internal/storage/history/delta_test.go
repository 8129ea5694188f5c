package history

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestLogBuiltFromDeltasAnswersLikeItsSource(t *testing.T) {
	source, follower := newFixture(t, 1, 700), newFixture(t, 2, 450)
	for range 40 {
		source.log.ResetDelta(true)
		source.appendRecords(source.random.IntN(300))
		requireNoError(t, follower.log.ApplyDelta(source.log.Delta()))
		follower.log.Flush()
		follower.environment.RunFor(10 * time.Millisecond)
	}
	source.assertLog(follower.log, source.records, 40)
	for _, record := range source.records {
		if found := follower.log.FindRequest(record.Actor, command.RequestID(record.RequestId)); isOnlyRecord(found, record) != (record.Fingerprint != 0) {
			t.Fatalf("FindRequest returned %v for %v", found, record)
		}
	}
	if lateness := follower.log.maxLateness; lateness == 0 || lateness != source.log.maxLateness {
		t.Fatalf("maxLateness %d, expected the source's %d, which is not 0", lateness, source.log.maxLateness)
	}
}
