package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// The default limits of a workBudget, in the units of package work.
const (
	// freeWorkUnits is what every command may use. It does not count against the budget.
	freeWorkUnits = 8 << 10
	// maxTickWorkUnits is the budget between two ticks.
	maxTickWorkUnits = 4 << 20
)

// workBudget bounds the time for which commands that visit many rows hold the shard (journal/design/work-budget.md).
//
// A tick renews it, and a leader has one tick in flight. So the entries ahead of a new call hold at most two budgets, however
// many they are and however slow the machine is. A command beyond the budget is refused like a large move, and its gateway
// submits it again with a reservation, which replaces the budget.
type workBudget struct {
	// usedUnits is the work since the last tick, beyond freeWorkUnits for each command.
	usedUnits int
}

// startCommand gives meter the limit of c.
func (b *workBudget) startCommand(c *command.Command, meter *work.Meter, limits *Limits) {
	switch {
	case !c.HasMoveLimit:
		meter.Reset(0)
	case c.ReservedMoveBytes != 0:
		meter.Reset(int(c.ReservedMoveBytes))
	default:
		meter.Reset(limits.FreeWorkUnits + max(0, limits.MaxTickWorkUnits-b.usedUnits))
	}
}

// finishCommand counts the work in meter, whatever the command's result, and returns the refusal if that exceeds its limit.
func (b *workBudget) finishCommand(meter *work.Meter, limits *Limits) (refusal *meridianv1.Error) {
	if meter.IsExceeded() {
		refusal = economy.NewLargeMoveRefusal(meter.GetUsedUnits())
	}
	b.usedUnits += max(0, meter.GetSpentUnits()-limits.FreeWorkUnits)
	meter.Reset(0)
	return refusal
}

func (b *workBudget) append(buffer []byte) []byte {
	if b.usedUnits == 0 {
		return buffer
	}
	return codec.AppendUint(buffer, uint64(b.usedUnits))
}

func (b *workBudget) read(reader *codec.Reader) { b.usedUnits = int(reader.Uint()) }

// NeedsWorkLimit reports whether c can visit more rows than its size shows. A gateway sets HasMoveLimit on such a command.
func NeedsWorkLimit(c *command.Command) bool {
	switch c.Type {
	case command.TypeTransaction:
		return economy.MayMoveItems(c)
	case command.TypeCheckout, command.TypeExtendLease, command.TypeReturn:
		return len(c.IDs) > 0
	default:
		return c.Type == command.TypeRead || c.UsesBook()
	}
}

func (s *sharedState) hasWorkBudget() bool { return s.entryVersion >= command.EntryVersion8 }

// chargeBookCommand returns the refusal of c if budget does not cover its work on a local book.
func (s *sharedState) chargeBookCommand(c *command.Command, budget *workBudget) *meridianv1.Error {
	// Each fill takes at least one unit of the quantity, so most orders are known to be free.
	if !s.hasWorkBudget() || c.Type == command.TypePlaceOrder && c.Order.Quantity <= int64(s.limits.FreeWorkUnits/(work.ExaminedRow+work.ChangedOrder)) {
		return nil
	}
	var meter work.Meter
	budget.startCommand(c, &meter, &s.limits)
	s.market.ChargeCommand(c, &meter)
	return budget.finishCommand(&meter, &s.limits)
}

// checkGuardsWithinBudget is checkGuards within the budget of the logged commands.
func (t *transactionProtocol) checkGuardsWithinBudget(f *fragment) (economy.Verdict, *meridianv1.Error) {
	if !t.hasWorkBudget() {
		return t.checkGuards(f)
	}
	t.loggedWork.startCommand(&f.command, t.economy.GetMeter(), &t.limits)
	verdict, refusal := t.checkGuards(f)
	// The economy has returned the same refusal.
	t.loggedWork.finishCommand(t.economy.GetMeter(), &t.limits)
	return verdict, refusal
}
