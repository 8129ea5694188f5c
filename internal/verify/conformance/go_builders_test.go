package conformance

import (
	"context"
	"errors"
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

// The Go driver's calls of the builders. Every other driver passes the same arguments.

const (
	oreType, packageType, contractType = 34, 901, 902
	oreAttributes                      = "\xff<ore>!"
	largeID                            = 0xBFFF_FFFF_FFFF_FFFF
)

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
		all.RequireItem(7, item).RequireItemAndContents(8, item)
	}
	for _, bounds := range [][2]int64{{0, 0}, {54, 0}, {0, 55}, {-56, 57}} {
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
		"place_order":   client.NewPlaceOrder(actor, &meridianv1.PlaceOrder{Price: 1}),
		"cancel_orders": client.NewCancelOrders(actor, 1, 2, 3),
		"amend_order":   client.NewAmendOrder(actor, &meridianv1.AmendOrder{Price: 2}),
		"set_book_fees": client.NewSetBookFees(7, &meridianv1.SetBookFees{Commodity: 3}),
		"read_account":  client.NewRead(nil, query),
		"read_book":     client.NewRead(&meridianv1.BookQuery{Commodity: 4}, query),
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

func encodeTransaction(transaction *client.Transaction, err error) []byte {
	if err != nil {
		return nil
	}
	return encodeProto(transaction.Request())
}

func parseContractCommand(command message) (client.Party, contract.Escrow, *meridianv1.Item) {
	actor := client.Party{Account: command.Account, Epoch: command.Epoch}
	return actor, contract.Escrow{Account: command.Escrow, ContractType: contractType}, decodeProto[meridianv1.Item](command.Item)
}

func buildOffers(command message) map[string][]byte {
	actor, escrow, goods := parseContractCommand(command)
	amount, bound := command.Amount, makeTime(command.Time)
	exchange := contract.Exchange{Currency: 1, Price: amount, Reward: 5, Requested: []client.Stack{makeStack(oreType, 2, oreAttributes)}, ExpireTime: bound}
	courier := contract.Courier{Currency: 1, Reward: 5, Collateral: amount, Deadline: bound, PackageType: packageType}
	craft := client.Craft{Outputs: []client.Stack{{Type: oreType, Quantity: amount}}, Currency: 1, Fee: 5}
	return map[string][]byte{
		"exchange": encodeTransaction(contract.NewExchangeOffer(actor, escrow, exchange, goods)),
		"courier":  encodeTransaction(contract.NewCourierOffer(actor, escrow, courier, goods)),
		"job":      encodeTransaction(contract.NewJobStart(actor, escrow, craft, bound, goods)),
	}
}

func buildSteps(ctx context.Context, ledger *client.Client, command message) (map[string][]byte, error) {
	actor, escrow, item := parseContractCommand(command)
	steps := map[string][]byte{}
	var err error
	switch command.Kind {
	case "exchange":
		var open *contract.Contract[contract.Exchange]
		if open, err = contract.Read[contract.Exchange](ctx, ledger, escrow, command.ItemID); err == nil {
			steps["acceptance"] = encodeTransaction(contract.NewExchangeAcceptance(actor, open, item))
			steps["cancellation"] = encodeTransaction(contract.NewExchangeCancellation(actor, open))
		}
	case "courier":
		var open *contract.Contract[contract.Courier]
		if open, err = contract.Read[contract.Courier](ctx, ledger, escrow, command.ItemID); err == nil {
			steps["acceptance"] = encodeTransaction(contract.NewCourierAcceptance(actor, open, 0))
			steps["delivery"] = encodeTransaction(contract.NewCourierDelivery(actor, open, item))
			steps["cancellation"] = encodeTransaction(contract.NewCourierCancellation(actor, open), nil)
		}
	default:
		var open *contract.Contract[contract.Job]
		if open, err = contract.Read[contract.Job](ctx, ledger, escrow, command.ItemID); err == nil {
			steps["delivery"] = encodeTransaction(contract.NewJobDelivery(actor, open), nil)
			steps["cancellation"] = encodeTransaction(contract.NewJobCancellation(actor.Epoch, open), nil)
		}
	}
	if errors.Is(err, contract.ErrNotFound) {
		return nil, nil
	}
	return steps, err
}
