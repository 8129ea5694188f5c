package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// A page of a merged shard that is out of time ends before a predecessor, as one does before an unavailable archive.
func TestPagesThatEndEarlyHaveTheImportOnce(t *testing.T) {
	const itemID = 640
	simulation := environment.New(1)
	process := simulation.AddNode(1).Start()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	openLog := func(directory string, state []byte, timestamp int64, effects ...*meridianv1.Effect) *history.Log {
		log, err := history.Open(history.Options{FS: process.FS(), Directory: directory, Runtime: process}, state)
		requireNoError(err)
		for index, added := range effects {
			log.Append(&meridianv1.TransactionRecord{Timestamp: timestamp + 10*int64(index), TransactionId: 7, Effects: []*meridianv1.Effect{added}})
		}
		log.Flush()
		return log
	}
	halves := []history.Export{{Directory: "left", Slots: command.SlotRange{Last: 99}}, {Directory: "right", Slots: command.SlotRange{First: 100, Last: command.SlotCount - 1}}}
	for index := range halves {
		half := &halves[index]
		log := openLog(half.Directory+"-log", nil, 10+10*int64(index), &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, Account: 1, Currency: 1, Amount: 5})
		log.Sync(func(state []byte, err error) {
			half.State = state
			log.Confirm(state)
			requireNoError(errors.Join(err, log.ExportForMerging(state, half.Directory)))
		})
		simulation.RunFor(time.Minute)
	}
	state, err := history.MergeExports(process.FS(), "merged", halves[0], halves[1])
	requireNoError(err)
	merged := openLog("merged", state, 30,
		&meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED, Account: 1, ItemId: itemID, Items: &meridianv1.ItemColumns{Types: []uint32{5}}},
		&meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED, Account: 1, ItemId: itemID})

	for _, limit := range []int{1, 10} {
		source := Source{Slots: command.SlotRange{Last: command.SlotCount - 1}, ClosedTimestamp: 99, History: merged.NewView(), Imports: new(ImportCache)}
		source.History.SetDeadline(process.MonotonicTime() + 4*time.Second)
		simulation.RunFor(2 * time.Second)
		var timestamps []int64
		for before := new(history.MaxPosition); before != nil && len(timestamps) < 10; {
			var reply shardReply
			requireNoError(source.listRecords(&shardRequest{operation: operationListItem, key: itemID, before: *before, limit: limit, isPaged: true}, &reply))
			for _, entry := range reply.entries {
				timestamps = append(timestamps, entry.Timestamp)
			}
			before = reply.next
		}
		if source.History.Close(); !slices.Equal(timestamps, []int64{40, 30}) {
			t.Errorf("with limit %d, the pages have the timestamps %v, expected the move at 40 and the import at 30", limit, timestamps)
		}
	}
}
