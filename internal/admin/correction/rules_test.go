package correction

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

func (c *testCase) expectUnits(account uint64, itemType uint32, expected int64) {
	if c.Helper(); c.countUnits(account, itemType) != expected {
		c.Fatalf("account %d has %d units of type %d, expected %d", account, c.countUnits(account, itemType), itemType, expected)
	}
}

// newSale starts a trade in which the first account sends itemID to the second, for price.
func (c *testCase) newSale(itemID uint64, price int64) *client.Transaction {
	return newTransaction(c.first, "trade").MoveItem(c.first, itemID, client.Destination{Account: c.second}).Pay(c.second, c.first, 1, price)
}

func (c *testCase) expectRefusal(ticket string, selection Selection) {
	c.Helper()
	if _, err := CreatePlan(c.Context(), c.operator, ticket, selection, func(int64) {}); !strings.Contains(fmt.Sprint(err), "widen the flags") {
		c.Fatalf("error %v, expected the refusal of ticket %q", err, ticket)
	}
}

// mintSharedStack merges 100 units of c.selection and 100 of the returned selection.
func (c *testCase) mintSharedStack() (itemID uint64, other Selection) {
	other = c.selection
	other.Reasons = []uint32{c.selection.Reasons[0] + 1}
	itemID = c.mintFaultyOre(c.first, 100)
	c.call(newTransaction(c.first, "stack").MergeItems(c.first, itemID, c.mintStack(c.first, c.ore, 100, other.Reasons[0])).Request())
	return itemID, other
}

// sellHalves sells 100 units of itemID to the third account, and the rest to the second, which merges them into 500 clean ones.
func (c *testCase) sellHalves(itemID uint64) {
	c.call(newTransaction(c.first, "trade").SplitItem(c.first, itemID, 100, client.Destination{Account: c.third}).Pay(c.third, c.first, 1, 1000).Request())
	c.call(c.newSale(itemID, 1000).Request())
	c.call(newTransaction(c.second, "stack").MergeItems(c.second, c.mintStack(c.second, c.ore, 500, 0), itemID).Request())
}

func checkDividedStackRefusesSecondTicket(c *testCase) {
	itemID, other := c.mintSharedStack()
	c.sellHalves(itemID)
	c.applyCompletely()
	c.expectRefusal("divided-stack", other)
	c.selection.Reasons = slices.Concat(c.selection.Reasons, other.Reasons)
	c.applyCompletely()
	c.expectState("0/10000 500/10000 0/10000")
}

func checkDividedOrderRefusesSecondTicket(c *testCase) {
	itemID, other := c.mintSharedStack()
	c.placeOrder(c.second, meridianv1.Side_SIDE_BUY, 0, 100, 10)
	c.placeOrder(c.third, meridianv1.Side_SIDE_BUY, 0, 100, 10)
	c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, itemID, 200, 10)
	c.applyCompletely()
	c.expectRefusal("divided-order", other)
}

func checkLaterDividedStackIsDeferred(c *testCase) {
	itemID, other := c.mintSharedStack()
	c.registerTicket(c.Name(), c.selection)
	c.registerTicket("later-divided-stack", other)
	c.sellHalves(itemID)
	c.expectDeferrals(1, "also has faulty units of ticket")
	c.expectState("0/12000 600/9000 100/9000")
}

func checkVendorPaymentHasOneTicket(c *testCase) {
	money := c.selection
	c.selection.ItemTypes, money.Currencies = []uint32{c.ore}, []uint32{1}
	c.call(newTransaction(c.first, "vendor").SetReason(money.Reasons[0]).BurnStack(c.first, c.mintFaultyOre(c.first, 100)).MintMoney(c.first, 1, 700).Request())
	c.applyCompletely()
	c.expectRefusal("vendor-payment", money)
	c.selection.Currencies = money.Currencies
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkPartOfAJobIsReversed(c *testCase) {
	c.selection.CraftKinds = []string{"job_start", "job_delivery"}
	faulty, owner := c.mintFaultyOre(c.first, 10), client.Party{Account: c.second}
	c.call(c.newSale(faulty, 3000).Request())
	job := client.Craft{
		Inputs:  []client.Ingredient{{ItemID: faulty, Quantity: 10}, {ItemID: c.mintStack(c.second, c.ore, 2000, 0), Quantity: 2000}},
		Outputs: []client.Stack{{Type: c.ship, Quantity: 1000}}, Currency: 1, Fee: 1000,
	}
	contractID := c.commitStep(contract.NewJobStart(owner, c.getEscrow(), job, time.Now().Add(-time.Hour)))[0]
	output := c.commitStep(contract.NewJobDelivery(owner, readContract[contract.Job](c, contractID)), nil)[0]
	c.call(newTransaction(c.second, "consume").BurnItem(c.second, output, 1).Request())
	c.applyCompletely()
	c.expectState("0/10003 1998/9996 0/10000")
}

func checkMixedVendorSaleIsDeferred(c *testCase) {
	sale := newTransaction(c.first, "vendor").BurnStack(c.first, c.mintStack(c.first, c.ship, 1, 0)).BurnStack(c.first, c.mintFaultyOre(c.first, 999))
	c.call(sale.MintMoney(c.first, 1, 5999).Request())
	rare := c.call(client.NewLoot(client.Party{Account: c.second}, client.Stack{Type: c.ore, Quantity: 1, Attributes: []byte("rare")}).Request()).Action.CreatedItemIds[0]
	c.call(newTransaction(c.second, "vendor").BurnStack(c.second, rare).BurnStack(c.second, c.mintFaultyOre(c.second, 9)).MintMoney(c.second, 1, 5009).Request())
	c.expectDeferrals(2, "no unit price")
	c.expectState("0/15999 0/15009 0/10000")
}

func checkPartOfMixedOutputsIsDeferred(c *testCase) {
	c.selection.ItemTypes = []uint32{c.ship}
	purchase, owner := newTransaction(c.first, "vendor").SetReason(c.selection.Reasons[0]).BurnMoney(c.first, 1, 5999), client.Destination{Account: c.first}
	c.call(purchase.MintItem(client.Stack{Type: c.ship, Quantity: 1}, owner).MintItem(client.Stack{Type: c.ore, Quantity: 999}, owner).Request())
	c.expectDeferrals(1, "no unit price")
	c.selection.ItemTypes = nil
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkPartOfASingleInputIsDeferred(c *testCase) {
	inputs := []client.Ingredient{{ItemID: c.mintFaultyOre(c.first, 5), Quantity: 5}, {ItemID: c.mintStack(c.first, c.blueprint, 1, 0), Quantity: 1}}
	craft := client.NewCraft(client.Party{Account: c.first}, client.Craft{Inputs: inputs, Outputs: []client.Stack{{Type: c.ship, Quantity: 1000}}})
	c.call(newTransaction(c.first, "consume").BurnItem(c.first, c.call(craft.Request()).Action.CreatedItemIds[0], 1).Request())
	c.expectDeferrals(1, "no whole number")
}

func checkFaultyPaymentRestoresSoldItems(c *testCase) {
	c.call(newTransaction(c.first, "buyback").SetReason(c.selection.Reasons[0]).BurnStack(c.first, c.mintStack(c.first, c.ore, 7, 0)).MintMoney(c.first, 1, 5000).Request())
	c.expectDeferrals(1, "add buyback to --craft-kind")
	c.selection.CraftKinds = append(c.selection.CraftKinds, "buyback")
	c.applyCompletely()
	c.expectState("7/10000 0/10000 0/10000")
}

func checkTaxedBountyIsChargedBack(c *testCase) {
	loot := client.NewLoot(client.Party{Account: c.first}, client.Stack{Type: c.ore, Quantity: 10}).SetReason(c.selection.Reasons[0])
	c.call(loot.MintMoney(c.first, 1, 1000).Pay(c.first, c.third, 1, 100).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
	// The seller of clean units keeps their price, also if that was minted for the purchase.
	c.call(c.newSale(c.mintStack(c.first, c.ore, 5, 0), 300).MintMoney(c.second, 1, 300).SetReason(c.selection.Reasons[0]).Request())
	c.expectDeferrals(1, "add trade to --craft-kind")
}

func checkPaidVendorPurchaseIsRefunded(c *testCase) {
	purchase := newTransaction(c.first, "vendor").SetReason(c.selection.Reasons[0]).Pay(c.first, c.third, 1, 500)
	c.call(purchase.MintItem(client.Stack{Type: c.ore, Quantity: 10}, client.Destination{Account: c.first}).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkMergedCargoIsDeferred(c *testCase) {
	cargo := c.mintFaultyOre(c.first, 10)
	open := c.shipStack(c.first, c.second, cargo)
	c.call(newTransaction(c.second, "stack").MergeItems(c.second, c.mintStack(c.second, c.ore, 1, 0), cargo).Request())
	c.expectDeferrals(1, "is open")
	c.commitStep(contract.NewCourierCancellation(client.Party{Account: c.second}, open), nil)
	c.expectDeferrals(1, "no unit price")
	c.expectState("0/11000 11/9000 0/10000")
}

func checkNetPriceAndFeesAreReversed(c *testCase) {
	c.call(c.newSale(c.mintFaultyOre(c.first, 100), 10_000).Pay(c.first, c.second, 1, 9000).Request())
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 300).MoveItem(c.first, c.mintFaultyOre(c.first, 20), client.Destination{Account: c.second}).
		Pay(c.first, c.third, 1, 15).BurnMoney(c.second, 1, 7).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkOtherTradesAreDeferred(c *testCase) {
	c.call(newTransaction(c.first, "grant").MintMoney(c.first, 2, 50).Request())
	ship := c.mintStack(c.first, c.ship, 1, c.selection.Reasons[0])
	c.call(newTransaction(c.first, "loot").MintItem(client.Stack{Type: c.blueprint, Quantity: 1}, client.Destination{Account: c.first, ContainerID: ship}).Request())
	newGift := func() *client.Transaction {
		return newTransaction(c.first, "trade").MoveItem(c.first, c.mintFaultyOre(c.first, 1), client.Destination{Account: c.second})
	}
	trades := []*client.Transaction{
		c.newSale(ship, 500),
		c.newSale(c.mintFaultyOre(c.first, 1), 100).Pay(c.first, c.second, 2, 50),
		c.newSale(c.mintFaultyOre(c.first, 1), 100).Pay(c.second, c.third, 1, 2000),
		c.newSale(c.mintFaultyOre(c.first, 1), 100).SetClaim(c.first, 1, c.second),
		newGift().MoveItem(c.second, c.mintStack(c.second, c.blueprint, 1, 0), client.Destination{Account: c.first}),
		newGift().Pay(c.third, c.first, 1, 100),
		newGift().BurnMoney(c.second, 1, 100),
	}
	for _, trade := range trades {
		c.call(trade.Request())
	}
	c.expectDeferrals(len(trades), "no unit price")
}

func checkUpgradedItemIsDeferred(c *testCase) {
	ship := c.mintStack(c.first, c.ship, 1, c.selection.Reasons[0])
	c.call(newTransaction(c.first, "craft").BurnStack(c.first, c.mintStack(c.first, c.ore, 500, 0)).SetAttributes(c.first, ship, []byte("armor=2")).Request())
	c.expectDeferrals(1, "on its attributes")
}

func checkBurnOfBarteredUnitsIsUndone(c *testCase) {
	laterReason := c.selection.Reasons[0] + 1
	bartered := c.mintStack(c.second, c.ore, 10, laterReason)
	barter := newTransaction(c.first, "trade").MoveItem(c.second, bartered, client.Destination{Account: c.first})
	c.call(barter.MoveItem(c.first, c.mintStack(c.first, c.ship, 1, 0), client.Destination{Account: c.second}).Request())
	c.craftShip(bartered, c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	c.applyCompletely()
	c.expectUnits(c.first, c.ore, 10)
	// The ore has no price to refund, so the craft stands again.
	c.selection.Reasons = append(c.selection.Reasons, laterReason)
	c.applyCompletely()
	c.expectUnits(c.first, c.ore, 0)
	c.expectUnits(c.first, c.ship, 1)
	c.expectDeferrals(1, "burned earlier, and restored")
}

func checkSaleFeeIsChargedBack(c *testCase) {
	c.call(client.NewSetBookFees(c.first, &meridianv1.SetBookFees{Commodity: c.ore, Fees: &meridianv1.BookFees{SaleRatePpm: 250_000, Recipient: c.third}}))
	c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, c.mintFaultyOre(c.first, 3), 3, 7)
	bought := c.placeOrder(c.second, meridianv1.Side_SIDE_BUY, 0, 3, 7).CreatedItemIds[0]
	c.call(newTransaction(c.second, "consume").BurnItem(c.second, bought, 1).Request())
	c.waitUntil(func() bool { return c.getBalance(c.first) == 10_015 && c.getBalance(c.third) == 10_006 })
	c.applyCompletely()
	c.expectState("0/10005 0/9993 0/10002")
}

func checkSparedOrderRests(c *testCase) {
	c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, c.mintFaultyOre(c.first, 100), 100, 10)
	c.mintFaultyOre(c.first, 50)
	plan := c.createOwnPlan()
	plan.Steps[0].Burns[0].Holdings[1].Quantity = 0
	if result := c.applyPlan(plan); result.CancelledOrderCount != 0 || result.Remainder.findBalance(c.ore).InBooks != "100" {
		c.Fatalf("result %+v with the balances %+v, expected the order to rest", result, result.Remainder.Balances)
	}
	c.expectState("0/10000 0/10000 0/10000")
}

func checkRetiredInputIsDeferred(c *testCase) {
	c.craftShip(c.mintFaultyOre(c.first, 10), c.mintStack(c.first, c.blueprint, 1, 0))
	c.mintFaultyOre(c.first, 90)
	olderPlan := c.createOwnPlan()
	removeRules := c.publishRules(&meridianv1.ItemTypeRule{Type: c.ore, LastType: c.ship})
	result := c.applyPlan(olderPlan)
	if removeRules(); len(result.Failures) > 0 || len(result.Remainder.Deferrals) != 1 || !strings.Contains(result.Remainder.Deferrals[0].Reason, "the catalog lacks") {
		c.Fatalf("failures %v and deferrals %+v, expected only the deferral of the ship", result.Failures, result.Remainder.Deferrals)
	}
	c.expectUnits(c.first, c.ore, 0)
	c.expectUnits(c.first, c.ship, 1)
	c.applyCompletely()
	c.expectUnits(c.first, c.blueprint, 1)
}

func checkLaterCatalogUndoesNothing(c *testCase) {
	c.call(newTransaction(c.first, "vendor").SetReason(c.selection.Reasons[0]).BurnStack(c.first, c.mintStack(c.first, c.ore, 7, 0)).MintMoney(c.first, 1, 5000).Request())
	c.applyCompletely()
	defer c.publishRules(&meridianv1.ItemTypeRule{Type: c.ship})()
	c.expectDeferrals(0, "")
}

func checkFullWalletBlocksNoBurn(c *testCase) {
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 1000).Request())
	c.mintFunds(math.MaxInt64-9400, c.second)
	if result := c.applyPlan(c.createOwnPlan()); len(result.Failures) != 1 || len(result.Remainder.Steps) != 1 || result.Remainder.Steps[0].Wallets[0].Amount != 600 {
		c.Fatalf("failures %v and due steps %+v, expected only a refund of 600", result.Failures, result.Remainder.Steps)
	}
	c.expectUnits(c.second, c.ore, 0)
	c.call(newTransaction(c.second, "consume").BurnMoney(c.second, 1, math.MaxInt64).Request())
}

func checkLargeContainerIsEmptied(c *testCase) {
	const boxCount, moduleCount = 21, 990
	hangar := c.mintStack(c.first, c.ship, 1, c.selection.Reasons[0])
	inHangar := client.Destination{Account: c.first, ContainerID: hangar}
	// No transaction can move the rack with its contents. The ore is moved by one transaction and burned by another.
	created := c.call(newTransaction(c.first, "grant").MintItem(client.Stack{Type: c.ore, Quantity: 5}, inHangar).MintItem(client.Stack{Type: c.blueprint, Quantity: 1}, inHangar).Request())
	c.call(newTransaction(c.first, "stack").MergeItems(c.first, created.Action.CreatedItemIds[0], c.mintFaultyOre(c.first, 10)).Request())
	for range boxCount {
		box := newTransaction(c.first, "grant").MintItem(client.Stack{Type: c.blueprint, Quantity: 1}, client.Destination{Account: c.first, ContainerID: created.Action.CreatedItemIds[1]})
		for range moduleCount {
			box.MintItem(client.Stack{Type: c.blueprint, Quantity: 1}, client.Destination{Account: c.first, ContainerOperation: 1})
		}
		c.call(box.Request())
	}
	c.applyCompletely()
	c.expectUnits(c.first, c.ore, 5)
	c.expectUnits(c.first, c.ship, 0)
	c.expectUnits(c.first, c.blueprint, 1+boxCount*(1+moduleCount))
}

func checkLargeOrdersAreTraced(c *testCase) {
	for range 2 {
		c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, c.mintFaultyOre(c.first, math.MaxInt64), math.MaxInt64, 1)
	}
	c.call(client.NewAction(client.Party{Account: c.first}, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Commodity: c.ore, All: true}}}))
	c.waitUntil(func() bool { return len(c.listItems(c.first)) == 2 })
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkCancelledOrdersKeepTheirUnits(c *testCase) {
	hangars := []uint64{c.mintStack(c.first, c.ship, 1, 0), c.mintStack(c.first, c.ship, 1, 0)}
	for index, itemID := range []uint64{c.mintFaultyOre(c.first, 10), c.mintStack(c.first, c.ore, 10, 0)} {
		placed := &meridianv1.PlaceOrder{Commodity: c.ore, Side: meridianv1.Side_SIDE_SELL, ItemId: itemID, Quantity: 10, Price: 5, DeliveryContainerId: hangars[index]}
		c.call(client.NewPlaceOrder(client.Party{Account: c.first}, placed))
	}
	c.call(client.NewAction(client.Party{Account: c.first}, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Commodity: c.ore, All: true}}}))
	c.waitUntil(func() bool { return c.countUnits(c.first, c.ore) == 20 })
	c.applyCompletely()
	if items := c.listItems(c.first); !slices.ContainsFunc(items, func(item *meridianv1.Item) bool { return item.ContainerId == hangars[1] && item.Quantity == 10 }) {
		c.Fatalf("the account has %v, expected the clean units in item %d", items, hangars[1])
	}
}
