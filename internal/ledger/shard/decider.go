package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/market"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// decider is the participant that decides a transaction last, after all its accounts have voted yes. It is never
// queued or reserved, and never waits for another shard. Its methods add their effects to scratch.effects, and
// record their changes in its delta. market.Decider implements it, and documents the methods.
type decider interface {
	Decide(c *command.Command, encoded []byte, transactionID uint64, creditLimit int64, outcome *command.BookOutcome) (timestamp int64, refusal *meridianv1.Error)
	Read(c *command.Command, view *meridianv1.BookView)
	MustLogRead(c *command.Command, timestamp int64) bool

	deciderState
	deciderSettlements
	deciderFreezes
}

// deciderState is how a decider's state follows the log, deltas, checkpoints, splits and the memory limit.
type deciderState interface {
	BeginEntry(version byte)
	Prefetch(commands []*command.Command)

	ResetDelta(isRecording bool)
	Delta() []byte
	ApplyDelta(delta []byte) error
	rows.Checkpointer

	SetSlots(slots command.SlotRange)
	SetSlotMap(slotMap *command.SlotMap)

	SetMemoryLimit(limitBytes int64)
	GetMemoryUsage() (residentBytes, dirtyBytes int64)
	Trim()
}

// deciderSettlements is how the shard delivers what decisions owe to accounts that took no part in them (settlement.go).
type deciderSettlements interface {
	AppendDestinations(list []command.ShardID) []command.ShardID
	HasPayables(destination command.ShardID) bool
	BuildSettlement(destination command.ShardID, c *command.Command)
	CommitSettlement(c *command.Command, encoded []byte, acceptedMoney []int64)
	RetryPayables()
	SetReporting(isReporting bool)
	AppendSettledOrders(notification []byte, settle *command.Operation, effects []*meridianv1.Effect) []byte
	GetPayableSequences() (oldest, last uint64)
}

// deciderFreezes is how the shard removes a frozen account from later decisions (freezes.go).
type deciderFreezes interface {
	CloseOrder(commodity uint32, orderID uint64)
	ListUncheckedBooks(limit int) []uint32
	FindUncheckedAccount(commodity uint32, afterAccount uint64) uint64
	MarkChecked(commodity uint32)
}

// openDecider loads the decider from the checkpoint in reader.
func (s *Shard) openDecider(reader rows.Reader) error {
	books, err := market.Open(market.Config{Rows: reader, Slots: s.slots})
	if err != nil {
		return fmt.Errorf("open the market: %w", err)
	}
	books.SetSlotMap(s.slotMap)
	s.decider = market.NewDecider(books, market.Host{
		Clock: &s.clock, Effects: &s.scratch.effects, RecordExpiry: func() { s.recordOwnTransaction(kindExpiry) }, StartBookCheck: s.startBookCheck,
	})
	return nil
}
