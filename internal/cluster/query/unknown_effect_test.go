package query

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func TestAuditOfUnknownEffectStopsTheNode(t *testing.T) {
	log, err := history.Open(history.Options{FS: vfs.NewMem(), Directory: "history", Runtime: environment.New(1).AddNode(1).Start()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	log.Append(&meridianv1.TransactionRecord{Timestamp: 5, TransactionId: 7, Effects: []*meridianv1.Effect{{Type: 199, Account: 1, Currency: 1, Amount: 5}}})
	log.Flush()
	var failure error
	slots := command.SlotRange{Last: command.SlotCount - 1}
	source := Source{Slots: slots, Clock: 9, ClosedTimestamp: 9, History: log.NewView(), Fail: func(err error) { failure = err }}
	defer source.History.Close()
	request := shardRequest{operation: operationTallyHistory, slots: slots, minTimestamp: 1, maxTimestamp: 9, limit: 1 << 20}
	if reply, err := Execute(source, request.encode()); err != nil || reply[0] != replyFailed || !errors.Is(failure, effect.ErrUnknownType) {
		t.Fatalf("reply %q and failure %v, expected %v", reply, failure, effect.ErrUnknownType)
	}
}
