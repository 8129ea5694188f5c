package economy

import (
	"math"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// feeBookOrderID marks, in the order index, a book that pays or has paid its fees to the account. A fee becomes payable
// on the book's shard alone, so only this entry leads ListOrders to it. It is never removed, because a payable can outlast
// its schedule. Only a read after command.Command.IncludeFeeBooks returns it.
const feeBookOrderID = math.MaxUint64

// holdFeeRecipient makes reads of the order index of the recipient of a command.TypeSetBookFees wait for the decision, if it is local.
func (v *evaluator) holdFeeRecipient() {
	for index := range v.plan.legs {
		if local := &v.plan.legs[index]; local.accountID == v.command.Number {
			local.holds |= holdsOrders
		}
	}
}

func (m *committer) commitFeeRecipient() {
	for index := range m.plan.legs {
		if local := &m.plan.legs[index]; local.accountID == m.command.Number {
			local.account.addFeeBook(m.command.Order.BookID())
		}
	}
}

func (a account) addFeeBook(book command.BookID) {
	key := makeOrderKey(book, feeBookOrderID)
	if _, found := a.findEntry(key); !found {
		a.addKey(key)
	}
}

// AddFeeBook indexes book in a local account, outside a transaction. It needs no hold as long as no
// read includes fee books.
func (e *Economy) AddFeeBook(accountID uint64, book command.BookID) {
	e.getAccount(accountID).addFeeBook(book)
}
