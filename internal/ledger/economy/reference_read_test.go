package economy

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (r *reference) read(c *command.Command) *meridianv1.ReadResult {
	result := &meridianv1.ReadResult{}
	for _, named := range c.Legs {
		a, view := r.copyAccount(named.Account), &meridianv1.AccountView{Account: named.Account}
		for _, o := range c.Operations {
			if o.Account == a.id {
				r.addToView(a, o, view)
			}
		}
		result.Accounts = append(result.Accounts, view)
	}
	return result
}

func (r *reference) addToView(a *referenceAccount, o operation, view *meridianv1.AccountView) {
	var itemIDs []uint64
	switch o.Type {
	case command.OperationReadWallets:
		for _, currency := range slices.Sorted(maps.Keys(a.wallets)) {
			if a.wallets[currency] != 0 {
				view.Wallets = append(view.Wallets, &meridianv1.Wallet{Currency: currency, Balance: a.wallets[currency]})
			}
		}
	case command.OperationReadInventory:
		itemIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(a.items)), func(id uint64) bool {
			return id <= o.Item || o.Asset != 0 && a.items[id].Type != o.Asset || o.Key != 0 && a.items[id].Container != o.Container
		})
		view.ItemCount, view.Version, view.HasMoreItems = uint64(len(a.items)), a.version, len(itemIDs) > int(o.Amount)
		if view.HasMoreItems && (o.Asset != 0 || o.Key != 0) {
			view.NextAfterItemId = itemIDs[o.Amount] - 1
		}
		itemIDs = itemIDs[:min(len(itemIDs), int(o.Amount))]
	case command.OperationReadItem:
		itemIDs = []uint64{o.Item}
	case command.OperationReadStatus:
		if view.Status = (&meridianv1.AccountStatus{Epoch: a.epoch, Frozen: a.isFrozen, DrawLocations: a.drawLocations}); r.isLive(a) {
			view.Status.Session = &meridianv1.Session{Location: a.session.Location, Incarnation: a.session.Incarnation}
		}
	case command.OperationReadOrders:
		for _, key := range slices.SortedFunc(maps.Keys(a.orders), func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) }) {
			if a.orders[key] == 0 || slices.Compare(key[:], []uint64{uint64(o.Asset), o.Key}) <= 0 {
				continue
			}
			if view.HasMoreOrders = len(view.Orders) == int(o.Amount); !view.HasMoreOrders {
				view.Orders = append(view.Orders, &meridianv1.OrderReference{Commodity: uint32(key[0]), OrderId: key[1]})
			}
		}
	case command.OperationReadClaim:
		if a.claims[o.Key] != 0 {
			view.Claims = append(view.Claims, &meridianv1.Claim{Key: o.Key, Holder: a.claims[o.Key]})
		}
	}
	for _, id := range itemIDs {
		if item, found := a.items[id]; found {
			view.Items = append(view.Items, &meridianv1.Item{
				Id: id, Type: item.Type, Quantity: item.Quantity, ContainerId: item.Container, Version: item.Version,
				Attributes: item.Attributes, CheckedOut: r.isCheckedOut(a, item), ContentsVersion: 1 + item.contentsChangeCount,
			})
		}
	}
}
