package history

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestRequestOfDeletedSegmentIsNotRecentWhenItsTimeComes(t *testing.T) {
	f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
	f.options.Archive.IsRedundant = true
	f.appendRecords(1)
	timestamp := f.records[0].Timestamp
	requestTime := timestamp + int64(24*time.Hour)
	early := &meridianv1.TransactionRecord{
		Timestamp: timestamp + 1, TransactionId: 1 << 40, Actor: 1, RequestId: f.makeRequestID(requestTime), Result: &meridianv1.ActionResult{},
	}
	f.log.Append(early)
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	if f.log.IsRecentRequest(early.Actor, command.RequestID(early.RequestId), requestTime) {
		t.Error("the archived request is recent, so its duplicate check would wait for the archive")
	}
	if !f.log.IsRecentRequest(early.Actor, command.RequestID(f.makeRequestID(requestTime)), requestTime) {
		t.Error("a new request is not recent")
	}
}
