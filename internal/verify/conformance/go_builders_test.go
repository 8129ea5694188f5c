package conformance

import (
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// The Go driver's calls of the builders. Every other driver passes the same arguments.

const largeID = 0xBFFF_FFFF_FFFF_FFFF

func makeTime(nanoseconds int64) time.Time {
	if nanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanoseconds).In(time.FixedZone("", -5*3600))
}

func newItem(id, version uint64, quantity int64, contentsVersion uint64) *meridianv1.Item {
	return &meridianv1.Item{Id: id, Version: version, Quantity: quantity, ContentsVersion: contentsVersion}
}

func makeStack(itemType uint32, quantity int64, attributes string) client.Stack {
	return client.Stack{Type: itemType, Quantity: quantity, Attributes: []byte(attributes)}
}

func makeDestination(account, containerID uint64) client.Destination {
	return client.Destination{Account: account, ContainerID: containerID}
}

func buildEveryOperation(actor, other client.Party) *meridianv1.Request {
	all := client.NewTransaction(actor, "all").AddParty(other).AddParty(client.Party{Account: 10})
	all.DrawOn(11).DrawOn(12).DrawOn(11).SetReason(13).SetMetadata([]byte("meta")).AddRelatedAccounts(14, 15)
	created := all.MintItem(makeStack(16, 17, "new"), makeDestination(7, 18)).ReferToCreatedItem()
	inside := makeDestination(7, created)
	all.MintItem(makeStack(19, 20, ""), inside).MintIntoStack(7, largeID, makeStack(21, 22, "units"))
	all.BurnItem(7, created, 23).BurnStack(7, 24).BurnWithContents(7, 25).MoveItem(7, 26, makeDestination(8, 27)).MoveItem(7, created, inside)
	all.SplitItem(7, 28, 29, makeDestination(8, 30)).SplitItem(7, created, 31, inside).MergeItems(7, 32, 33).MergeItems(7, created, created)
	all.SetAttributes(7, 34, []byte("old")).SetAttributes(7, created, nil)
	all.MintMoney(7, 1, math.MaxInt64).BurnMoney(7, 2, 35).BurnMoneyUpTo(7, 3, 36).Pay(7, 8, 4, 37).SetClaim(9, 38, 39)
	all.SetDrawLocations(11, &meridianv1.LocationRange{First: 40, Last: 41}, &meridianv1.LocationRange{First: 42, Last: 43}).RequireClaim(9, 44, 45)
	for _, item := range []*meridianv1.Item{newItem(46, 47, 48, 49), newItem(50, 0, 0, 51), newItem(52, 53, 0, 0)} {
		all.RequireItem(7, item).RequireItemAndContents(8, item).RequireEmptyItem(9, item)
	}
	for _, bounds := range [][2]int64{{0, 0}, {5400, 0}, {0, 5500}, {-5600, 5700}} {
		all.RequireTime(makeTime(bounds[0]), makeTime(bounds[1]))
	}
	return all.Request()
}

func buildRequests() map[string][]byte {
	actor, other, query := client.Party{Account: 7, Epoch: 3}, client.Party{Account: 8, Epoch: 4}, &meridianv1.AccountQuery{Account: 5}
	kill := client.Kill{
		HullID: 1, DroppedItemIDs: []uint64{2, 3}, DroppedUnits: []client.Ingredient{{ItemID: 4, Quantity: 5}},
		DestroyedItemIDs: []uint64{6}, Location: 9, WreckType: 10, Attackers: []uint64{11, 12},
	}
	freeCraft := client.Craft{Inputs: []client.Ingredient{{ItemID: 1, Quantity: 2}}, Outputs: []client.Stack{{Type: 3, Quantity: 4}}}
	totalKill, craft := kill, freeCraft
	totalKill.DestroysRemainder, craft.Currency, craft.Fee = true, 5, 6
	trade := client.NewTrade(client.Offer{Party: actor, Items: []*meridianv1.Item{newItem(1, 2, 3, 4)}},
		client.Offer{Party: other, Items: []*meridianv1.Item{newItem(5, 6, 7, 8)}, Currency: 9, Amount: 10})
	encoded := map[string][]byte{}
	for name, request := range map[string]*meridianv1.Request{
		"operations":    buildEveryOperation(actor, other),
		"checkout":      client.NewCheckout(7, &meridianv1.Checkout{ItemIds: []uint64{1, 2}, AllItems: true, ReplaceEpoch: 3}),
		"extend_lease":  client.NewExtendLease(actor, 1, 2),
		"return":        client.NewReturn(actor, 1, 2),
		"release":       client.NewRelease(actor),
		"place_order":   client.NewPlaceOrder(actor, &meridianv1.PlaceOrder{Price: -1, Side: meridianv1.Side_SIDE_SELL}),
		"cancel_orders": client.NewCancelOrdersInMarket(actor, 9, 1, 2, 3),
		"amend_order":   client.NewAmendOrder(actor, &meridianv1.AmendOrder{Price: 2}),
		"read_account":  client.NewRead(nil, query),
		"read_book":     client.NewRead(&meridianv1.BookQuery{Commodity: 4}, query),
		"best_prices":   client.NewReadBestPrices(4, 9),
		"hangars":       client.NewLoot(actor, client.NewHangar(1, largeID, nil), client.NewHangar(2, 3, []byte("a"))).Request(),
		"resolve":       client.NewResolve(7, []byte("0123456789abcdef")),
		"loot":          client.NewLoot(actor, makeStack(1, 2, "a"), makeStack(3, 4, "")).Request(),
		"trade":         trade.Request(),
		"craft":         client.NewCraft(actor, craft).Request(),
		"free_craft":    client.NewCraft(actor, freeCraft).Request(),
		"kill":          client.NewKill(actor, kill).Request(),
		"total_kill":    client.NewKill(actor, totalKill).Request(),
		"claim":         client.NewClaim(actor, other, 1, 2).Request(),
	} {
		encoded[name] = encodeProto(request)
	}
	return encoded
}
