package query

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// fixedReplyCluster answers every call with its record.
type fixedReplyCluster struct {
	routing.Cluster
	record *meridianv1.TransactionRecord
}

func (c fixedReplyCluster) Submit(calls []routing.Call) {
	reply := shardReply{entries: []history.Entry{{Position: history.GetPosition(c.record), Body: history.AppendBody(nil, c.record)}}}
	for _, call := range calls {
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, reply.encode())
	}
}

func TestSettlementOfAnEarlierReleaseIsFlaggedAndNotTraced(t *testing.T) {
	system := platform.NewSystem(func(err error) { t.Error(err) })
	defer system.Stop()
	for _, builtAt := range []uint64{0, 90} {
		goods := &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED, Account: 1, Commodity: 2, Quantity: 5, Key: builtAt}
		stack := &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET, Account: 1, Commodity: 2, Quantity: 5, ItemId: 7}
		cluster := fixedReplyCluster{record: &meridianv1.TransactionRecord{Timestamp: 100, TransactionId: 3, Effects: []*meridianv1.Effect{goods}}}
		listing := &traceListing{records: []*meridianv1.TransactionRecord{{Timestamp: 100, TransactionId: 3, Effects: []*meridianv1.Effect{stack}}}}
		err := newTraceLoader(NewService(cluster, system), false).loadCreation(t.Context(), listing)
		links := newItemTrace(7, 1, history.MaxPosition).listAncestors(listing.records[0], listing, map[*meridianv1.TransactionRecord]bool{})
		if isOld := builtAt == 0; err != nil || stack.Flag != isOld || (len(links) == 0) != isOld {
			t.Errorf("key %d gave flag %t, %d ancestors and error %v", builtAt, stack.Flag, len(links), err)
		}
	}
}
