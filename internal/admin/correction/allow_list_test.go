package correction

import (
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// expectCheckRefusal requires that the check refuses a plan of step and reversals, with expected in its error.
func (c *testCase) expectCheckRefusal(expected string, step Step, reversals ...*Reversal) {
	c.Helper()
	plan := c.createOwnPlan()
	plan.Steps, plan.Reversals = []Step{step}, reversals
	if err := checkPlan(c.Context(), c.operator, plan, math.MaxUint64); !strings.Contains(fmt.Sprint(err), expected) {
		c.Errorf("error %v, expected %q", err, expected)
	}
}

func (c *testCase) newOreAdjustment(account uint64, change int64) Adjustment {
	return Adjustment{Account: ID(account), ItemType: c.ore, Change: big.NewRat(change, 1)}
}

func (c *testCase) newOreBurn(account, itemID uint64) Step {
	return Step{Account: ID(account), Burns: []Burn{{c.ore, (*Total)(big.NewInt(1)), []Holding{{ItemID: ID(itemID), Quantity: 1}}}}}
}

func (c *testCase) newMintReversal() *Reversal {
	return &Reversal{Rule: ruleMint, Adjustments: []Adjustment{c.newOreAdjustment(c.first, -1)}}
}

func checkMintsWithACostAreDeferred(c *testCase) {
	c.selection.ItemTypes, c.selection.Currencies = []uint32{c.ore}, []uint32{1}
	newPurchase := func() *client.Transaction {
		return newTransaction(c.first, "shop").SetReason(c.selection.Reasons[0]).MintItem(client.Stack{Type: c.ore, Quantity: 1}, client.Destination{Account: c.first})
	}
	mints := []*client.Transaction{
		newPurchase().BurnMoney(c.second, 1, 500),
		newPurchase().Pay(c.second, c.third, 1, 500),
		newPurchase().BurnStack(c.second, c.mintStack(c.second, c.ship, 1, 0)),
		newPurchase().MoveItem(c.second, c.mintStack(c.second, c.ship, 1, 0), client.Destination{Account: c.third}),
		newPurchase().SetClaim(c.third, 1, c.third),
		newPurchase().SetAttributes(c.second, c.mintStack(c.second, c.blueprint, 1, 0), []byte("runs=0")),
		newPurchase().MintMoney(c.first, 2, 500).BurnMoney(c.first, 2, 500),
		newTransaction(c.first, "shop").SetReason(c.selection.Reasons[0]).BurnStack(c.first, c.mintStack(c.first, c.ship, 1, 0)).MintMoney(c.second, 1, 500),
	}
	for _, mint := range mints {
		c.call(mint.Request())
	}
	c.expectDeferrals(len(mints), "add shop to --craft-kind")
	c.expectCheckRefusal("exceeds the selected mints", c.newOreBurn(c.first, 0), c.newMintReversal())
	chargeback := &Reversal{Rule: ruleMint, Adjustments: []Adjustment{{Account: ID(c.second), Currency: 1, Change: big.NewRat(-500, 1)}}}
	c.expectCheckRefusal("exceeds the selected mints", Step{Account: ID(c.second), Wallets: []WalletChange{{1, -500}}}, chargeback)
}

func checkIndirectTradesAreDeferred(c *testCase) {
	ship := client.Stack{Type: c.ship, Quantity: 1}
	addPrices := []func(*client.Transaction) *client.Transaction{
		func(trade *client.Transaction) *client.Transaction { return trade.SetClaim(c.third, 1, c.first) },
		func(trade *client.Transaction) *client.Transaction { return trade.MintMoney(c.first, 1, 500) },
		func(trade *client.Transaction) *client.Transaction { return trade.MintMoney(c.third, 1, 500) },
		func(trade *client.Transaction) *client.Transaction {
			return trade.MintItem(ship, client.Destination{Account: c.first})
		},
		func(trade *client.Transaction) *client.Transaction {
			return trade.MoveItem(c.third, c.mintStack(c.third, c.ship, 1, 0), client.Destination{Account: c.third + 1})
		},
		func(trade *client.Transaction) *client.Transaction {
			return trade.BurnStack(c.third, c.mintStack(c.third, c.ship, 1, 0))
		},
		func(trade *client.Transaction) *client.Transaction {
			return trade.SetAttributes(c.first, c.mintStack(c.first, c.ship, 1, 0), []byte("armor=2"))
		},
	}
	for index, addPrice := range addPrices {
		itemID := c.mintFaultyOre(c.first, 1)
		c.call(addPrice(newTransaction(c.first, "trade").MoveItem(c.first, itemID, client.Destination{Account: c.second})).Request())
		c.expectDeferrals(index+1, "no unit price")
		gift := &Reversal{Rule: ruleGift, TransactionID: c.findLastTransactionID(itemID), Adjustments: []Adjustment{c.newOreAdjustment(c.first, 1), c.newOreAdjustment(c.second, -1)}}
		c.expectCheckRefusal("it does not cover", c.newOreBurn(c.second, itemID), c.newMintReversal(), gift)
	}
}

func (c *testCase) findLastTransactionID(itemID uint64) (transactionID ID) {
	for record, err := range newEmptyTrace(c.operator, "", c.selection).listItemRecords(c.Context(), itemID) {
		c.requireNoError(err)
		transactionID = ID(record.TransactionId)
		break
	}
	return transactionID
}

func checkUpgradesWithACostAreDeferred(c *testCase) {
	costs := []*client.Transaction{
		newTransaction(c.first, "craft").BurnMoney(c.second, 1, 500),
		newTransaction(c.first, "craft").SetClaim(c.third, 1, c.third),
		newTransaction(c.first, "craft").BurnStack(c.first, c.mintStack(c.first, c.ship, 1, 0)).MintItem(client.Stack{Type: c.blueprint, Quantity: 1}, client.Destination{Account: c.first}),
	}
	for index, upgrade := range costs {
		itemID := c.mintFaultyOre(c.first, 1)
		c.call(upgrade.SetAttributes(c.first, itemID, []byte("grade=2")).Request())
		c.expectDeferrals(index+1, "on its attributes")
		c.expectCheckRefusal("has set at a cost", c.newOreBurn(c.first, itemID), c.newMintReversal())
	}
}

func checkGiftsAndMintedSalesAreReversed(c *testCase) {
	toSecond := client.Destination{Account: c.second}
	newMintedTransfer := func() *client.Transaction {
		transfer := newTransaction(c.first, "shop").SetReason(c.selection.Reasons[0]).MintItem(client.Stack{Type: c.ore, Quantity: 10}, client.Destination{Account: c.first})
		return transfer.MoveItem(c.first, transfer.ReferToCreatedItem(), toSecond)
	}
	freeUpgradeID := c.mintFaultyOre(c.third, 1)
	for _, transaction := range []*client.Transaction{
		newMintedTransfer().MintMoney(c.third, 1, 70),
		newMintedTransfer().Pay(c.second, c.first, 1, 300),
		newTransaction(c.first, "mail").MoveItem(c.first, c.mintFaultyOre(c.first, 5), toSecond).MoveItem(c.first, c.mintFaultyOre(c.first, 5), client.Destination{Account: c.third}).BurnMoney(c.first, 1, 9),
		newTransaction(c.first, "kill").BurnStack(c.first, c.mintStack(c.first, c.ship, 1, 0)).MoveItem(c.first, c.mintFaultyOre(c.first, 5), toSecond).MintItem(client.Stack{Type: c.blueprint, Quantity: 1}, toSecond),
		newTransaction(c.third, "craft").SetAttributes(c.third, freeUpgradeID, []byte("name=a")),
	} {
		c.call(transaction.Request())
	}
	c.applyCompletely()
	c.expectState("0/9991 0/10000 0/10000")
}

func checkItemListUndoesNoCorrection(c *testCase) {
	c.call(newTransaction(c.first, "vendor").SetReason(c.selection.Reasons[0]).BurnStack(c.first, c.mintStack(c.first, c.ore, 7, 0)).MintMoney(c.first, 1, 5000).Request())
	c.applyCompletely()
	c.applyItemListTicket(c.second, c.selection.StartTimestamp)
	c.expectDeferrals(0, "")
	c.expectState("7/10000 0/10000 0/10000")
}

func checkEarlierTicketRefusesSecond(c *testCase) {
	oreID, later := c.mintFaultyOre(c.first, 100), c.selection
	c.registerTicket(c.Name(), c.selection)
	later.StartTimestamp, later.Reasons = c.mintFunds(1, c.third), []uint32{c.selection.Reasons[0] + 1}
	c.craftShip(oreID, c.mintStack(c.first, c.blueprint, 1, later.Reasons[0]))
	if _, err := CreatePlan(c.Context(), c.dialRole("reader"), "later-ticket", later, func(int64) {}); !strings.Contains(fmt.Sprint(err), "widen the flags") {
		c.Fatalf("error %v, expected the refusal of a reader's plan of the later ticket", err)
	}
	c.selection.Reasons = append(c.selection.Reasons, later.Reasons...)
	c.applyCompletely()
	if items := c.listItems(c.first); len(items) != 0 {
		c.Fatalf("the crafter has %v, expected no item", items)
	}
}

// Release 57a4dd7e accepted the later ticket, which must then keep the craft that it may have reversed.
func checkAcceptedLaterTicketKeepsItsCraft(c *testCase) {
	oreID, earlier := c.mintFaultyOre(c.first, 100), c.selection
	c.registerTicket("earlier-ticket", earlier)
	c.selection.StartTimestamp, c.selection.Reasons = c.mintFunds(1, c.third), []uint32{earlier.Reasons[0] + 1}
	c.craftShip(oreID, c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	accepted, err := newTrace(c.operator, c.Name(), c.selection)
	c.requireNoError(err)
	accepted.earlierTickets = map[tickets.ID]earlierTicket{}
	c.requireNoError((&applier{trace: accepted}).registerSelection(c.Context()))
	c.applyCompletely()
	c.expectUnits(c.first, c.ship, 0)
	c.registerTicket("earlier-ticket", earlier)
	c.expectDeferrals(0, "")
	if plan := c.createPlan("earlier-ticket", earlier); len(plan.Steps) != 0 || len(plan.Deferrals) == 0 {
		c.Fatalf("the earlier ticket has the steps %+v and the deferrals %+v, expected only deferrals", plan.Steps, plan.Deferrals)
	}
}
