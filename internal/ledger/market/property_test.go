package market

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const (
	scenarioBookCount    = 4
	scenarioAccountCount = 8
)

// logEntry is one input of the market. apply returns everything that a shard could observe of it.
type logEntry struct {
	apply    func(*Market) string
	expected string
}

type indexKey struct {
	account   uint64
	commodity uint32
	orderID   uint64
}

// scenario runs random inputs on a market that never restarts or evicts, and compares it with a
// referenceBook, with the accounts' side of the protocol, and with a replica that checkpoints, evicts,
// crashes and replays the log.
type scenario struct {
	*fixture
	random     *rand.Rand
	references map[uint32]*referenceBook
	// orderIndex is the accounts' order index. The value of order ID 0 is the marker count.
	orderIndex map[indexKey]int64
	// escrowMoney and escrowGoods are the sums of the effects that change a book's holdings.
	escrowMoney, escrowGoods map[uint32]int64
	inFlight                 map[command.ShardID]*command.Command

	replica     *Market
	replicaRows *rows.Memory
	log         []logEntry
	// durable and pending are the replica's last checkpoint and the one in progress, or nil.
	durable, pending *logPosition
}

type logPosition struct {
	index   int
	slotMap *command.SlotMap
}

func TestRandomInputsMatchTheReferenceAndARestartingReplica(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, seed)
			for range 1500 {
				s.runStep()
				s.disturbReplica()
				s.checkBook(s.pickCommodity(), s.pickAccount())
			}
			s.checkStoredTotals()
			s.checkEverythingSettles()
		})
	}
}

func newScenario(t *testing.T, seed uint64) *scenario {
	s := &scenario{
		fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), references: map[uint32]*referenceBook{},
		orderIndex: map[indexKey]int64{}, escrowMoney: map[uint32]int64{}, escrowGoods: map[uint32]int64{},
		inFlight: map[command.ShardID]*command.Command{}, replicaRows: rows.NewMemory(), durable: &logPosition{slotMap: command.NewSlotMap(3)},
	}
	for commodity := range uint32(scenarioBookCount) {
		s.references[commodity+1] = newReferenceBook()
	}
	s.SetSlotMap(s.durable.slotMap)
	s.restartReplica()
	return s
}

// pickCommodity is skewed, so that some books are idle long enough to be evicted.
func (s *scenario) pickCommodity() uint32 {
	return 1 + s.random.Uint32N(1+s.random.Uint32N(scenarioBookCount))
}

func (s *scenario) pickAccount() uint64 { return 1 + s.random.Uint64N(scenarioAccountCount) }

// applyInput runs input on both markets. It runs last on the one that never restarts, so s.effects and
// whatever input captures then hold that market's results.
func (s *scenario) applyInput(input func(*Market, *effect.List) any) {
	s.t.Helper()
	apply := func(m *Market) string {
		s.effects.Reset()
		result := fmt.Appendf(nil, "%+v %v %d ", input(m, &s.effects), m.AppendDestinations(nil), m.NextExpireTime())
		for _, added := range s.effects.Effects() {
			encoded, _ := added.MarshalVT()
			result = fmt.Appendf(result, "%x ", encoded)
		}
		return string(result)
	}
	actual, expected := apply(s.replica), apply(s.Market)
	requireEqual(s.t, "replica's result", actual, expected)
	s.log = append(s.log, logEntry{apply, expected})
	for _, added := range s.effects.Effects() {
		sign := map[meridianv1.EffectType]int64{meridianv1.EffectType_EFFECT_TYPE_ESCROW_CHANGED: 1, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED: -1}[added.Type]
		s.escrowMoney[added.Commodity] += sign * added.Amount
		s.escrowGoods[added.Commodity] += sign * added.Quantity
	}
}

func (s *scenario) runStep() {
	s.timestamp += s.random.Int64N(int64(time.Second))
	switch choice := s.random.IntN(100); {
	case choice < 55:
		s.executeCommand(s.generateCommand())
	case choice < 92:
		s.advanceSettlement(command.ShardID(1+s.random.IntN(4)), []int64{0, 50, math.MaxInt64}[min(2, s.random.IntN(30))])
	case choice < 95:
		s.expireOrders()
	case choice < 99:
		s.retryPayables()
	default:
		slotMap := command.NewSlotMap(1 + s.random.IntN(4))
		s.applyInput(func(m *Market, _ *effect.List) any { m.SetSlotMap(slotMap); return nil })
		for _, destination := range slices.Sorted(maps.Keys(s.inFlight)) {
			s.advanceSettlement(destination, math.MaxInt64)
		}
	}
}

func (s *scenario) generateCommand() *command.Command {
	commodity, actor, orderID := s.pickCommodity(), s.pickAccount(), s.random.Uint64()
	if orders := s.references[commodity].orders; len(orders) > 0 && s.random.IntN(10) > 0 {
		picked := orders[s.random.IntN(len(orders))]
		orderID = picked.id
		if s.random.IntN(10) > 0 {
			actor = picked.account
		}
	}
	price, quantity := 95+s.random.Int64N(10), 1+s.random.Int64N(12)
	var c *command.Command
	switch choice := s.random.IntN(100); {
	case choice < 70:
		c = newPlacement(s.pickAccount(), buy+meridianv1.Side(s.random.IntN(2)), price, quantity)
		c.Flag = s.random.IntN(8) == 0
		c.Order.ExpireTime = s.random.Int64N(2) * (s.timestamp/int64(time.Minute) + 1 + s.random.Int64N(2)) * int64(time.Minute)
	case choice < 78:
		c = newCancellation(actor, orderID)
	case choice < 81:
		c = newCancellation(actor)
	case choice < 96:
		c = newAmendment(actor, orderID, price, quantity, s.random.Int64N(30))
	default:
		c = &command.Command{Type: command.TypeHaltBook, Actor: actor, Flag: s.random.IntN(8) == 0}
	}
	c.Order.Commodity = commodity
	return c
}

func (s *scenario) executeCommand(c *command.Command) {
	transactionID, timestamp, creditLimit := s.random.Uint64(), s.timestamp, []int64{0, 100, 1 << 52}[min(2, s.random.IntN(10))]
	var outcome command.BookOutcome
	var code meridianv1.Code
	s.applyInput(func(m *Market, effects *effect.List) any {
		code = m.Execute(c, transactionID, timestamp, creditLimit, &outcome, effects).GetCode()
		return []any{code, outcome}
	})
	actual := referenceResult{
		code: code, money: outcome.MoneyChange, goods: outcome.QuantityDelivered - outcome.QuantityTaken,
		filledQuantity: outcome.FilledQuantity, filledValue: outcome.FilledValue, remainder: outcome.RestingQuantity,
	}
	for _, e := range s.effects.Effects() {
		if e.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED {
			actual.fills = append(actual.fills, orderTerms{id: e.OrderId, account: e.Account, side: e.Side, price: e.Price, quantity: e.Quantity})
		}
	}
	requireEqual(s.t, "result", actual, s.references[c.Order.Commodity].executeCommand(c, transactionID, creditLimit))
	if c.Type == command.TypePlaceOrder && outcome.RestingQuantity > 0 {
		s.changeIndex(indexKey{c.Actor, c.Order.Commodity, transactionID}, 1)
	}
	for _, orderID := range outcome.ClosedOrderIDs {
		s.changeIndex(indexKey{c.Actor, c.Order.Commodity, orderID}, -1)
	}
	if outcome.HasPayable {
		s.changeIndex(indexKey{c.Actor, c.Order.Commodity, 0}, 1)
	}
}

func (s *scenario) changeIndex(key indexKey, change int64) {
	if s.orderIndex[key] += change; s.orderIndex[key] < 0 {
		s.t.Fatalf("order index entry %+v was removed more often than added", key)
	} else if s.orderIndex[key] == 0 {
		delete(s.orderIndex, key)
	}
}

func (s *scenario) expireOrders() {
	now := s.timestamp
	s.applyInput(func(m *Market, effects *effect.List) any { return m.ExpireOrders(now, effects) })
	for _, reference := range s.references {
		reference.expireOrders(now)
	}
}

func (s *scenario) retryPayables() {
	s.applyInput(func(m *Market, _ *effect.List) any { m.RetryPayables(); return nil })
}

// advanceSettlement builds a settlement for destination, or decides the one in flight.
func (s *scenario) advanceSettlement(destination command.ShardID, acceptLimit int64) {
	settlement := s.inFlight[destination]
	delete(s.inFlight, destination)
	switch {
	case settlement == nil && s.HasPayables(destination):
		var built command.Command
		s.applyInput(func(m *Market, _ *effect.List) any { m.BuildSettlement(destination, &built); return built.Append(nil) })
		s.inFlight[destination] = &command.Command{Legs: slices.Clone(built.Legs), Operations: slices.Clone(built.Operations)}
		for _, leg := range built.Legs {
			requireEqual(s.t, "shard of a leg", s.slotMap.FindShard(command.AccountSlot(leg.Account)), destination)
		}
	case settlement != nil && s.random.IntN(10) > 0:
		s.applySettlement(settlement, appendAcceptedMoney(nil, settlement, acceptLimit))
	}
}

func (s *scenario) applySettlement(settlement *command.Command, accepted []int64) {
	s.applyInput(func(m *Market, effects *effect.List) any {
		m.CommitSettlement(settlement, accepted, effects)
		return nil
	})
	for index, operation := range settlement.Operations {
		if operation.Type == command.OperationCloseOrder {
			s.changeIndex(indexKey{operation.Account, operation.Asset, operation.Key}, -max(1, operation.Amount))
			continue
		}
		s.references[operation.Asset].payableMoney[operation.Account] -= accepted[index]
		s.references[operation.Asset].payableGoods[operation.Account] -= int64(operation.Key)
		if accepted[index] < operation.Amount {
			s.changeIndex(indexKey{operation.Account, operation.Asset, 0}, 1)
		}
	}
}

func (s *scenario) disturbReplica() {
	s.replica.Trim()
	switch choice := s.random.IntN(100); {
	case choice < 2:
		s.restartReplica()
	case choice < 20 && s.pending == nil:
		s.pending = &logPosition{len(s.log), s.slotMap}
		s.replica.BeginCheckpoint(s.replicaRows)
	case choice < 20:
		finishCheckpoint(s.replica, s.replicaRows)
		s.durable, s.pending = s.pending, nil
	case choice < 25 && s.pending != nil:
		s.replica.WriteCheckpoint()
	}
}

func (s *scenario) restartReplica() {
	s.replicaRows.Discard()
	s.replica, s.pending = openMarket(s.t, Config{Rows: s.replicaRows, Slots: allSlots, MemoryLimitBytes: 1}), nil
	s.replica.SetSlotMap(s.durable.slotMap)
	for _, entry := range s.log[s.durable.index:] {
		requireEqual(s.t, "replayed result", entry.apply(s.replica), entry.expected)
	}
}

// checkBook compares a view with the reference, and checks that the account's index leads to its payable.
func (s *scenario) checkBook(commodity uint32, account uint64) {
	var view, replicaView meridianv1.BookView
	s.Read(newRead(commodity, account), &view)
	s.replica.Read(newRead(commodity, account), &replicaView)
	requireEqual(s.t, "replica's view", &replicaView, &view)
	view.Candles = nil
	requireEqual(s.t, "view", &view, s.references[commodity].getView(commodity, account))
	for key := range s.orderIndex {
		if key.account == account && key.commodity == commodity {
			return
		}
	}
	if view.PayableMoney != 0 || view.PayableQuantity != 0 || len(view.Orders) > 0 {
		s.t.Fatalf("the order index of account %d has no entry that leads to %v", account, &view)
	}
}

func dumpRows(memory *rows.Memory) map[string]string {
	dump := map[string]string{}
	memory.Scan(nil, nil, func(key, value []byte) bool { dump[string(key)] = string(value); return true })
	return dump
}

// checkStoredTotals checks that both markets store the same rows, whose totals equal those of the effects.
func (s *scenario) checkStoredTotals() {
	if s.pending != nil {
		finishCheckpoint(s.replica, s.replicaRows)
	}
	s.replica.BeginCheckpoint(s.replicaRows)
	finishCheckpoint(s.replica, s.replicaRows)
	s.takeCheckpoint()
	requireEqual(s.t, "replica's rows", dumpRows(s.replicaRows), dumpRows(s.rows))
	bookCount := 0
	err := ScanRows(s.rows, allSlots, func(totals BookTotals) {
		bookCount++
		reference := s.references[totals.Commodity]
		requireEqual(s.t, "stored money", totals.EscrowMoney.Int64()+totals.PayableMoney.Int64(), s.escrowMoney[totals.Commodity])
		requireEqual(s.t, "stored goods", totals.EscrowQuantity.Int64()+totals.PayableQuantity.Int64(), s.escrowGoods[totals.Commodity])
		requireEqual(s.t, "burned fees", totals.BurnedFees.Int64(), reference.burnedFees)
		requireEqual(s.t, "open order count", totals.OpenOrderCount, len(reference.orders))
	})
	requireEqual(s.t, "ScanRows error", err, nil)
	requireEqual(s.t, "book count", bookCount, scenarioBookCount)
}

// checkEverythingSettles cancels every order, and checks that settlement then leaves nothing behind.
func (s *scenario) checkEverythingSettles() {
	for commodity := uint32(1); commodity <= scenarioBookCount; commodity++ {
		for account := uint64(1); account <= scenarioAccountCount; account++ {
			c := newCancellation(account)
			c.Order.Commodity = commodity
			s.executeCommand(c)
		}
	}
	for s.retryPayables(); len(s.AppendDestinations(nil)) > 0; {
		s.advanceSettlement(s.AppendDestinations(nil)[0], math.MaxInt64)
	}
	requireEqual(s.t, "order index", s.orderIndex, map[indexKey]int64{})
	for _, b := range s.books.All() {
		requireEqual(s.t, "money, goods and traders left", []int64{s.escrowMoney[b.id.Commodity()], s.escrowGoods[b.id.Commodity()], int64(countTraders(b))}, []int64{0, 0, 0})
		b.releaseVectors()
		requireEqual(s.t, "cache lines left after releaseVectors", countCacheLines(reflect.ValueOf(*b.bookContents)), 0)
	}
}

// countCacheLines returns the capacity of the vectors in value.
func countCacheLines(value reflect.Value) (lineCount int64) {
	if value.Kind() == reflect.Slice {
		for _, element := range value.Seq2() {
			lineCount += countCacheLines(element)
		}
	} else if value.Kind() == reflect.Struct {
		for description, field := range value.Fields() {
			if lineCount += countCacheLines(field); description.Name == "lineCount" {
				lineCount += field.Int()
			}
		}
	}
	return lineCount
}
