package economy

import "github.com/dovetailforge/meridian/internal/ledger/command"

// IsFrozen reports whether the local account accountID is frozen.
func (e *Economy) IsFrozen(accountID uint64) bool { return e.findOrAdmitAccount(accountID).isFrozen }

// VisitOrders calls visit, until it returns false, for the orders in the order index of the local account accountID
// that follow afterOrderID of afterBook.
func (e *Economy) VisitOrders(accountID uint64, afterBook command.BookID, afterOrderID uint64, visit func(book command.BookID, orderID uint64) bool) {
	e.getAccount(accountID).visitOrderIndex(afterBook, afterOrderID, func(book command.BookID, orderID uint64) bool {
		return book == afterBook && orderID == afterOrderID || orderID == 0 || orderID == feeBookOrderID || visit(book, orderID)
	})
}
