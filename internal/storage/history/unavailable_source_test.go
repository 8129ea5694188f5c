package history

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

func TestOpenAndDuplicateCheckWaitForTheSourceOfARestoredFile(t *testing.T) {
	f := newFixture(t, 1, 500)
	f.appendRecords(1000)
	f.saveCheckpoint()
	f.log.Close(func() {})
	f.environment.RunFor(time.Minute)
	failureCount := 3
	f.options.FS = errorfs.Wrap(f.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || failureCount == 0 {
			return nil
		}
		failureCount--
		return diskio.ErrSourceUnavailable
	}))
	log, err := Open(f.options, f.state)
	requireNoError(t, err)
	old := f.records[slices.IndexFunc(f.records, func(record *meridianv1.TransactionRecord) bool {
		return record.Result != nil && len(record.RequestId) > 0
	})]
	failureCount = 3
	if found := log.FindRequest(old.Actor, command.RequestID(old.RequestId)); len(found) == 0 || failureCount > 0 {
		t.Errorf("FindRequest returned %v with %d failures left, expected the record after all failures", found, failureCount)
	}
}
