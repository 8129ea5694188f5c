package economy

import (
	"fmt"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// LargeMoveMessage starts the message of the CODE_OVERLOADED with which EvaluateWithinLimit refuses a command.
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

// chargeMovedItem subtracts item from the limit of EvaluateWithinLimit, and returns the refusal if that is exceeded.
func (v *evaluator) chargeMovedItem(item *Item) *meridianv1.Error {
	if v.remainingMoveBytes -= fixedItemBytes + len(item.Attributes); v.remainingMoveBytes >= 0 {
		return nil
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
