package economy

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// sessionRetryAfterMilliseconds is about the time for which a session drains or is still unknown.
const sessionRetryAfterMilliseconds = 5

// errWait is the result of a guard that depends on the outcome of a reserved plan.
var errWait = new(meridianv1.Error)

func panicInvariant(format string, arguments ...any) {
	panic("economy: " + fmt.Sprintf(format, arguments...))
}

// panicCorrupt stops a replica that has read a row which it cannot decode.
func panicCorrupt(err error) { panic("economy: corrupt " + err.Error()) }

func newAccountError(code meridianv1.Code, accountID uint64, format string, arguments ...any) *meridianv1.Error {
	message := fmt.Sprintf("account %d: ", accountID) + fmt.Sprintf(format, arguments...)
	return &meridianv1.Error{Code: code, Account: accountID, Message: message}
}

func newItemError(code meridianv1.Code, accountID, itemID uint64, format string, arguments ...any) *meridianv1.Error {
	err := newAccountError(code, accountID, "item %d %s", itemID, fmt.Sprintf(format, arguments...))
	err.ItemId = itemID
	return err
}

func newNotOwnedError(accountID, itemID uint64) *meridianv1.Error {
	return newItemError(meridianv1.Code_CODE_ITEM_NOT_OWNED, accountID, itemID, "is not owned by the account")
}

func newDepthError(accountID, itemID uint64, depth int) *meridianv1.Error {
	return newItemError(meridianv1.Code_CODE_DEPTH_EXCEEDED, accountID, itemID,
		"would put an item at depth %d, above the limit of %d", depth, command.MaxContainerDepth)
}

func newItemCountError(accountID uint64) *meridianv1.Error {
	return newAccountError(meridianv1.Code_CODE_CAPACITY_EXCEEDED, accountID,
		"the transaction moves more than %d items, contents included", command.MaxTransactionItemCount)
}

// newSessionUnavailableError reports that accountID depends on session, which is draining or unknown.
func newSessionUnavailableError(accountID uint64, session command.Session, status sessionStatus) *meridianv1.Error {
	cause := "is being revoked"
	if status == sessionUnknown {
		cause = "is not open on the account's shard"
	}
	err := newAccountError(meridianv1.Code_CODE_UNAVAILABLE, accountID,
		"incarnation %d of location %d %s", session.Incarnation, session.Location, cause)
	err.RetryAfterMs = sessionRetryAfterMilliseconds
	return err
}
