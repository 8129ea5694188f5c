package economy

import (
	"fmt"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// LargeMoveMessage starts the message of the CODE_OVERLOADED for a command that exceeds the limit of EvaluateWithinLimit or of a
// work.Meter. The gateway answers it with a reservation, so no client sees it.
const LargeMoveMessage = "the items that the transaction moves or burns exceed the free part of the budget for large moves"

const (
	// fixedItemBytes is what a moved item counts for in addition to its attributes.
	fixedItemBytes   = 128
	largeMoveRetryMs = 50
	largeMovePrefix  = LargeMoveMessage + ", with a size in bytes of at least "
)

// NewLargeMoveRefusal returns the refusal of a move of at least movedBytes.
func NewLargeMoveRefusal(movedBytes int) *meridianv1.Error {
	return &meridianv1.Error{Code: meridianv1.Code_CODE_OVERLOADED, Message: largeMovePrefix + fmt.Sprint(movedBytes), RetryAfterMs: largeMoveRetryMs}
}

// GetRefusedMoveBytes returns the argument of NewLargeMoveRefusal, or 0 for any other refusal or nil.
func GetRefusedMoveBytes(refusal *meridianv1.Error) (movedBytes int) {
	if size, isLargeMove := strings.CutPrefix(refusal.GetMessage(), largeMovePrefix); isLargeMove {
		_, _ = fmt.Sscan(size, &movedBytes)
	}
	return movedBytes
}

// MayMoveItems reports whether the limit of EvaluateWithinLimit applies to an operation of c.
func MayMoveItems(c *command.Command) bool {
	for index := range c.Operations {
		if operationType := c.Operations[index].Type; operationType.Has(command.SendsItems) || operationType == command.OperationBurnSubtree {
			return true
		}
	}
	return false
}

// GetMeter returns the meter that Evaluate and TryRead charge. Once it is exceeded, Evaluate returns VerdictNo with
// NewLargeMoveRefusal, and TryRead returns false.
func (e *Economy) GetMeter() *work.Meter { return &e.meter }

// chargeWork charges the meter with units, and returns the refusal if it is exceeded.
func (e *Economy) chargeWork(units int) *meridianv1.Error {
	if e.meter.Charge(units) {
		return nil
	}
	return NewLargeMoveRefusal(e.meter.GetUsedUnits())
}

// chargeMovedItem subtracts item from the limit of EvaluateWithinLimit and charges the meter. It returns the refusal if either is exceeded.
func (v *evaluator) chargeMovedItem(item *Item) *meridianv1.Error {
	if v.remainingMoveBytes -= fixedItemBytes + len(item.Attributes); v.remainingMoveBytes >= 0 {
		return v.economy.chargeWork(work.MovedItem)
	}
	refusal := NewLargeMoveRefusal(v.maxMovedBytes - v.remainingMoveBytes)
	if v.economy.entryVersion < command.EntryVersion5 {
		refusal.Message = LargeMoveMessage
	}
	return refusal
}

// GetMovedBytes returns the size of the items that the plan moves or burns. Only those that leave their account count with
// their attributes. A restored plan has the same size.
func (p *Plan) GetMovedBytes() int {
	movedBytes := fixedItemBytes * (p.vote.movedItemCount + len(p.vote.cargo))
	for index := range p.vote.cargo {
		movedBytes += len(p.vote.cargo[index].Attributes)
	}
	return movedBytes
}
