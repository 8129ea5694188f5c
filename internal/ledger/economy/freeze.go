package economy

import (
	"math"

	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// IsFrozen reports whether the local account accountID is frozen.
func (e *Economy) IsFrozen(accountID uint64) bool { return e.findOrAdmitAccount(accountID).isFrozen }

// VisitOrders calls visit, until it returns false, for the orders in the order index of the local account accountID
// that follow afterOrderID of afterCommodity.
func (e *Economy) VisitOrders(accountID uint64, afterCommodity uint32, afterOrderID uint64, visit func(commodity uint32, orderID uint64) bool) {
	after := makeOrderKey(afterCommodity, afterOrderID)
	e.getAccount(accountID).getIndex().Ascend(after, paged.Key{High: lastOrderKey, Low: math.MaxUint64}, func(cursor paged.Cursor) bool {
		key := cursor.Key()
		return key == after || key.Low == 0 || key.Low == feeBookOrderID || visit(uint32(key.High-firstOrderKey), key.Low)
	})
}
