package market

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const (
	ore                      = 34
	seller, buyer, bystander = 1, 2, 3
)

var allSlots = command.SlotRange{Last: command.SlotCount - 1}

// fixture drives a market in a cluster of one shard.
type fixture struct {
	*Market
	t                      testing.TB
	rows                   *rows.Memory
	transactionID          uint64
	timestamp, creditLimit int64
	effects                effect.List
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, rows: rows.NewMemory(), timestamp: 1, creditLimit: command.MaxDirectProceeds}
	f.Market = openMarket(t, Config{Rows: f.rows, Slots: allSlots})
	return f
}

func openMarket(t testing.TB, config Config) *Market {
	t.Helper()
	m, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func newPlacement(actor uint64, side meridianv1.Side, price, quantity int64) *command.Command {
	return &command.Command{Type: command.TypePlaceOrder, Actor: actor, Order: command.Order{Commodity: ore, Side: side, Price: price, Quantity: quantity}}
}

// newCancellation cancels all orders of actor if orderIDs is empty.
func newCancellation(actor uint64, orderIDs ...uint64) *command.Command {
	return &command.Command{Type: command.TypeCancelOrders, Actor: actor, Order: command.Order{Commodity: ore}, IDs: orderIDs, Flag: len(orderIDs) == 0}
}

func newAmendment(actor, orderID uint64, price, quantity, additionalFunds int64) *command.Command {
	order := command.Order{Commodity: ore, OrderID: orderID, Price: price, Quantity: quantity, AdditionalFunds: additionalFunds}
	return &command.Command{Type: command.TypeAmendOrder, Actor: actor, Order: order}
}

func newRead(commodity uint32, account uint64) *command.Command {
	query := command.BookQuery{Account: account, Depth: command.MaxBookDepth, CandleCount: command.MaxCandleCount}
	return &command.Command{Type: command.TypeRead, Order: command.Order{Commodity: commodity}, BookQuery: query}
}

func (f *fixture) tryCommand(c *command.Command) (outcome command.BookOutcome, code meridianv1.Code) {
	f.transactionID++
	f.effects.Reset()
	code = f.Execute(c, f.transactionID, f.timestamp, f.creditLimit, &outcome, &f.effects).GetCode()
	return outcome, code
}

func (f *fixture) runCommand(c *command.Command) command.BookOutcome {
	f.t.Helper()
	outcome, code := f.tryCommand(c)
	requireEqual(f.t, "code", code, meridianv1.Code_CODE_OK)
	return outcome
}

func (f *fixture) requireRejection(c *command.Command, expected meridianv1.Code) {
	f.t.Helper()
	_, code := f.tryCommand(c)
	requireEqual(f.t, "code", code, expected)
	requireEqual(f.t, "effect count", len(f.effects.Effects()), 0)
}

func (f *fixture) placeOrder(actor uint64, side meridianv1.Side, price, quantity int64) command.BookOutcome {
	f.t.Helper()
	return f.runCommand(newPlacement(actor, side, price, quantity))
}

func (f *fixture) readBook(account uint64) *meridianv1.BookView {
	view := &meridianv1.BookView{}
	f.Read(newRead(ore, account), view)
	return view
}

func (f *fixture) buildSettlement() *command.Command {
	settlement := &command.Command{}
	f.BuildSettlement(1, settlement)
	return settlement
}

// commitSettlement commits settlement with wallets that accept at most acceptLimit each.
func (f *fixture) commitSettlement(settlement *command.Command, acceptLimit int64) {
	f.effects.Reset()
	f.CommitSettlement(settlement, appendAcceptedMoney(nil, settlement, acceptLimit), &f.effects)
}

func appendAcceptedMoney(accepted []int64, settlement *command.Command, acceptLimit int64) []int64 {
	for index := range settlement.Operations {
		if operation := &settlement.Operations[index]; operation.Type == command.OperationSettle {
			accepted = append(accepted, min(operation.Amount, acceptLimit))
		} else {
			accepted = append(accepted, 0)
		}
	}
	return accepted
}

// countingWriter counts the changes that it passes on.
type countingWriter struct {
	rows.Writer
	count int
}

func (w *countingWriter) Set(key, value []byte) { w.count++; w.Writer.Set(key, value) }
func (w *countingWriter) Delete(key []byte)     { w.count++; w.Writer.Delete(key) }

// takeCheckpoint returns the number of rows that it set or deleted.
func (f *fixture) takeCheckpoint() int {
	writer := &countingWriter{Writer: f.rows}
	f.BeginCheckpoint(writer)
	finishCheckpoint(f.Market, f.rows)
	return writer.count
}

func finishCheckpoint(m *Market, memory *rows.Memory) {
	for complete := false; !complete; {
		complete = m.WriteCheckpoint()
	}
	memory.Commit()
	m.EndCheckpoint()
}

func (f *fixture) restartMarket() {
	f.takeCheckpoint()
	f.Market = openMarket(f.t, f.config)
}

func requireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	isEqual := false
	if message, isMessage := any(actual).(proto.Message); isMessage {
		isEqual = proto.Equal(message, any(expected).(proto.Message))
	} else {
		isEqual = reflect.DeepEqual(actual, expected)
	}
	if !isEqual {
		t.Fatalf("%s is\n%+v, expected\n%+v", name, actual, expected)
	}
}

func countTraders(b *book) int { return int(b.traders.length) - 1 - int(b.traders.free.length) }
