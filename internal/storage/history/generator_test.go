package history

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const startTimestamp = 1_800_000_000 * int64(time.Second)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generator makes records like those of one of 12 shards under the peak workload.
type generator struct {
	random       *rand.Rand
	accountCount uint64
	timestamp    int64
	counters     [12]uint64
	itemCounters [command.SlotCount]uint64
}

func newGenerator(seed, accountCount uint64) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, 0)), accountCount: accountCount, timestamp: startTimestamp}
}

func (g *generator) drawAccount() uint64 { return 3_000_000 + g.random.Uint64N(g.accountCount)*97 }

// makeRequestID returns a UUIDv7 of timestamp.
func (g *generator) makeRequestID(timestamp int64) []byte {
	id := binary.BigEndian.AppendUint64(nil, uint64(timestamp/nanosecondsPerMillisecond)<<16|0x7000|g.random.Uint64N(1<<12))
	return binary.BigEndian.AppendUint64(id, g.random.Uint64())
}

func (g *generator) makeItemEffect(effectType meridianv1.EffectType, account uint64) *meridianv1.Effect {
	slot := command.AccountSlot(account) / 12
	g.itemCounters[slot]++
	counter := 20_000 + g.itemCounters[slot]
	if effectType != meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED {
		counter = 1 + g.random.Uint64N(counter)
	}
	return &meridianv1.Effect{Type: effectType, Account: account, ItemId: command.MakeItemID(slot, counter),
		ItemType: 1 + g.random.Uint32N(5000), Quantity: 1 + g.random.Int64N(100), Version: 1}
}

func (g *generator) makeRecord() *meridianv1.TransactionRecord {
	// The records of one log entry have consecutive timestamps.
	if g.timestamp++; g.random.IntN(20) == 0 {
		g.timestamp += g.random.Int64N(int64(4 * time.Millisecond))
	}
	origin := 0
	if g.random.IntN(100) < 30 {
		origin = 1 + g.random.IntN(len(g.counters)-1)
	}
	g.counters[origin]++
	actor := g.drawAccount()
	record := &meridianv1.TransactionRecord{Timestamp: g.timestamp, TransactionId: g.counters[origin]<<originBits | uint64(origin+1),
		Actor: actor, RequestId: g.makeRequestID(g.timestamp - int64(30*time.Millisecond)), Reason: 3}
	if origin != 0 {
		g.addParticipantEffects(record)
		return record
	}
	record.Session = &meridianv1.Session{Location: 1 + g.random.Uint64N(3000), Incarnation: 1}
	record.Leases = []*meridianv1.Lease{{Account: actor, Epoch: 2}}
	record.Fingerprint, record.Result = g.random.Uint64(), &meridianv1.ActionResult{TransactionId: record.TransactionId}
	g.addCoordinatorEffects(record)
	return record
}

func (g *generator) addCoordinatorEffects(record *meridianv1.TransactionRecord) {
	record.Kind = "loot"
	if g.random.IntN(3) == 0 {
		record.Kind = "craft"
		for range 1 + g.random.IntN(4) {
			record.Effects = append(record.Effects, g.makeItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, record.Actor))
		}
	}
	for range 1 + g.random.IntN(3) {
		minted := g.makeItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, record.Actor)
		record.Effects, record.Result.CreatedItemIds = append(record.Effects, minted), append(record.Result.CreatedItemIds, minted.ItemId)
	}
	if g.random.IntN(2) == 0 {
		record.Effects = append(record.Effects, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, Account: record.Actor, Currency: 1, Amount: g.random.Int64N(1e6)})
	}
}

func (g *generator) addParticipantEffects(record *meridianv1.TransactionRecord) {
	if g.random.IntN(2) == 0 {
		record.Kind = ".place_order"
		commodity := 1 + g.random.Uint32N(3)
		record.Effects = []*meridianv1.Effect{
			{Type: meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED, Account: record.Actor, Commodity: commodity, OrderId: record.TransactionId, Side: meridianv1.Side_SIDE_SELL, Price: g.random.Int64N(1e4), Quantity: 10},
			{Type: meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED, Commodity: commodity, Quantity: 10},
		}
		return
	}
	record.Kind = "trade"
	account := g.drawAccount()
	for range 1 + g.random.IntN(5) {
		received := g.makeItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, account)
		received.Counterparty = record.Actor
		record.Effects = append(record.Effects, received)
	}
}

// makeIrregularRecord is makeRecord with some late, large, rejected and oddly identified records.
func (g *generator) makeIrregularRecord() *meridianv1.TransactionRecord {
	record := g.makeRecord()
	switch draw := g.random.IntN(100); {
	case draw < 10:
		record.Timestamp -= g.random.Int64N(int64(20 * time.Millisecond))
	case draw < 12:
		record.Timestamp -= g.random.Int64N(record.Timestamp - startTimestamp + 1)
	case draw < 13:
		record.Metadata = make([]byte, g.random.IntN(3*pageBytes))
	case draw < 15:
		for range g.random.IntN(1000) {
			record.Metadata = binary.BigEndian.AppendUint64(record.Metadata, g.random.Uint64())
		}
	case draw < 18 && record.Result != nil:
		record.Result, record.Effects, record.Error = nil, nil, &meridianv1.Error{Code: meridianv1.Code_CODE_INSUFFICIENT_FUNDS, Message: "balance 0"}
	case draw < 21:
		binary.BigEndian.PutUint64(record.RequestId, g.random.Uint64())
	case draw < 24:
		record.RequestId = g.makeRequestID(record.Timestamp + int64(time.Hour))
	}
	return record
}
