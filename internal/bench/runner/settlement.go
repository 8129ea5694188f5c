package runner

import (
	"context"
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	historyPageSize = 1000
	// maxSettlementRecordCount bounds the history that is read, newest first. It covers market-crash whole.
	maxSettlementRecordCount = 2_500_000
	// settlementGraceTime lets the last fills of a run settle.
	settlementGraceTime = time.Second
)

// payableKey identifies the goods or the money that a book owes an account.
type payableKey struct {
	account uint64
	isMoney bool
}

// delivery is the part of a settlement that has not been matched to a fill yet.
type delivery struct{ timestamp, amount int64 }

// settlementMatcher measures the delay from each fill to the settlement that delivers the maker's
// proceeds. Settlements pay fills in order, so it can match them while reading the history backwards.
type settlementMatcher struct {
	deliveries map[payableKey][]delivery
	delays     histogram
}

// addRecord takes a book's records from the newest to the oldest.
func (m *settlementMatcher) addRecord(record *meridianv1.TransactionRecord) {
	for _, effect := range record.Effects {
		switch {
		case effect.Type == meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED:
			m.addDelivery(payableKey{effect.Account, true}, delivery{record.Timestamp, effect.Amount})
			m.addDelivery(payableKey{effect.Account, false}, delivery{record.Timestamp, effect.Quantity})
		case effect.Type != meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED:
		case effect.Side == meridianv1.Side_SIDE_SELL:
			m.addFill(payableKey{effect.Account, true}, record.Timestamp, effect.Price*effect.Quantity-effect.Amount)
		default:
			m.addFill(payableKey{effect.Account, false}, record.Timestamp, effect.Quantity)
		}
	}
}

func (m *settlementMatcher) addDelivery(key payableKey, added delivery) {
	if added.amount > 0 {
		m.deliveries[key] = append(m.deliveries[key], added)
	}
}

func (m *settlementMatcher) addFill(key payableKey, timestamp, amount int64) {
	queue := m.deliveries[key]
	if len(queue) == 0 {
		m.delays.addInfinite()
		return
	}
	m.delays.add(time.Duration(queue[0].timestamp - timestamp))
	if queue[0].amount -= amount; queue[0].amount <= 0 {
		m.deliveries[key] = queue[1:]
	}
}

// measureSettlementDelays reads the history of a book since startTime.
func measureSettlementDelays(ctx context.Context, ledger *client.Client, commodity uint32, startTime time.Time) (*histogram, error) {
	matcher := &settlementMatcher{deliveries: map[payableKey][]delivery{}}
	query := &meridianv1.ListHistory{Commodity: commodity, Limit: historyPageSize, MinTimestamp: startTime.UnixNano()}
	for recordCount := 0; recordCount < maxSettlementRecordCount; {
		response, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}})
		if err != nil {
			return nil, fmt.Errorf("read the history of commodity %d: %w", commodity, err)
		}
		for _, record := range response.History.GetRecords() {
			matcher.addRecord(record)
			recordCount++
		}
		if query.Before = response.History.GetNext(); query.Before == nil {
			break
		}
	}
	return &matcher.delays, nil
}
