package correction

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// Each case sends the corrections that release 57a4dd7e makes for its history.
func TestFurtherPlansOfALegacyTicket(t *testing.T) {
	world := startWorld(t)
	var index uint32
	for name, run := range map[string]func(*testCase){
		"a refund that may have been netted is deferred":           checkPossiblyNettedRefundIsDeferred,
		"a chargeback that a short wallet may have paid is listed": checkPossiblyPaidChargebackIsDeferred,
		"the reversal of an even sale to a vendor stands":          checkEvenVendorSaleStaysReversed,
		"a short wallet is not charged a deferred price":           checkShortWalletKeepsDeferredPrice,
		"an unapplied step charges no deferred price":              checkUnappliedStepChargesNoDeferredPrice,
		"the refund of a sale without a unit price stands":         checkLegacyRefundOfUnpricedSaleStands,
		"a chargeback behind an unpriced exchange stands":          checkChargebackBehindUnpricedExchangeStands,
		"a chargeback of a courier's goods stands":                 checkChargebackOfCourierGoodsStands,
		"a chargeback of a shared sale to a vendor stands":         checkChargebackOfSharedVendorSaleStands,
		"a sale between a plan and its apply stays reversed":       checkSaleBeforeLegacyApplyStaysReversed,
		"a later sale to a vendor leaves nothing undecided":        checkLaterVendorSaleLeavesNothingUndecided,
		"a burn stands that a wider legacy plan has kept":          checkBurnBeforeWiderLegacyPlanStands,
		"a refund stands whose wider step was not applied":         checkRefundBeforeUnappliedWiderStepStands,
		"a rounding hides no netted step":                          checkRoundingHidesNoNettedStep,
		"the inputs behind a single intermediate stay restored":    checkRestorationBehindSingleIntermediateStands,
		"a reseller is not charged without its unpriced refund":    checkUnpaidUnpricedRefundOffsetsChargeback,
		"the inputs of goods that a vendor bought stay restored":   checkRestorationBehindVendorSaleStands,
	} {
		index += 10
		t.Run(name, func(t *testing.T) { run(newTestCase(t, world, index)) })
	}
	world.auditSupply()
}

// expectUndecidedAmounts applies a new plan, and requires that nothing is due afterwards but the ranges expected, by account.
func (c *testCase) expectUndecidedAmounts(expected ...string) {
	c.Helper()
	c.applyCompletely()
	var actual []string
	for _, deferral := range c.createOwnPlan().Deferrals {
		if _, rest, isUndecided := strings.Cut(deferral.Reason, "a change between "); isUndecided {
			amounts, _, _ := strings.Cut(rest, " is due")
			actual = append(actual, amounts)
		}
	}
	if !slices.Equal(actual, expected) {
		c.Fatalf("the plan defers the ranges %q, expected %q", actual, expected)
	}
}

func (c *testCase) mintDeferredMoney(amount int64) {
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, amount).SetClaim(c.first, 7, c.first).Request())
}

// sellDeferredOre has c.second buy ore for 300 that only the present rules defer, and sell it to a vendor for vendorPrice.
func (c *testCase) sellDeferredOre(vendorPrice int64) {
	loot := client.NewLoot(client.Party{Account: c.first}, client.Stack{Type: c.ore, Quantity: 10}).SetReason(c.selection.Reasons[0]).SetClaim(c.first, 7, c.first)
	itemID := c.call(loot.Request()).Action.CreatedItemIds[0]
	c.call(c.newSale(itemID, 300).Request())
	c.call(newTransaction(c.second, "vendor").BurnStack(c.second, itemID).MintMoney(c.second, 1, vendorPrice).Request())
}

// The legacy plan took a part of the mint, and did not refund the earlier purchase, as if its units had been in an open exchange.
func TestKnownIssuePartialLegacyChargebackHidesAnUnpaidRefund(t *testing.T) {
	c := newTestCase(t, startWorld(t), 10)
	expectedBalance := c.getBalance(c.first) + 200
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, c.mintFaultyOre(c.second, 10), client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 300).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 500).Request())
	c.applyCompletely()
	var violation error
	if balance := c.getBalance(c.first); balance != expectedBalance {
		violation = fmt.Errorf("the buyer has %d after the refund, expected %d", balance, expectedBalance)
	}
	knownissue.ExpectFailure(t, violation)
}

// The plan has taken 500 of the mint without the refund, or all 700 beside a refund of 200, or anything between.
func checkPossiblyNettedRefundIsDeferred(c *testCase) {
	c.mintDeferredMoney(700)
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, c.mintFaultyOre(c.second, 10), client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 300).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 500).Request())
	c.expectUndecidedAmounts("+0 and +200")
	c.expectState("0/10000 0/10000 0/10000")
}

func checkPossiblyPaidChargebackIsDeferred(c *testCase) {
	c.mintDeferredMoney(700)
	c.call(newTransaction(c.first, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 100).Request())
	c.expectUndecidedAmounts("-100 and +0")
	c.expectState("0/10700 0/10000 0/10000")
}

func checkEvenVendorSaleStaysReversed(c *testCase) {
	c.sellDeferredOre(300)
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 300).Request())
	c.expectDeferrals(1, "charged back earlier is not returned")
	c.expectState("0/10000 0/10000 0/10000")
}

func checkShortWalletKeepsDeferredPrice(c *testCase) {
	c.sellDeferredOre(700)
	planTimestamp := c.mintFunds(1, c.third+1)
	c.call(c.newLegacyStep(c.first, planTimestamp).BurnMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyStep(c.second, planTimestamp).BurnMoney(c.second, 1, 100).Request())
	c.expectUndecidedAmounts()
	c.expectState("0/10000 0/10300 0/10000")
}

func checkUnappliedStepChargesNoDeferredPrice(c *testCase) {
	c.sellDeferredOre(700)
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 300).Request())
	c.expectUndecidedAmounts()
	c.expectState("0/10000 0/10400 0/10000")
}

// c.second has sold the ore on at its price, so the plan has no step for that account.
func checkLegacyRefundOfUnpricedSaleStands(c *testCase) {
	itemID := c.mintFaultyOre(c.first, 10)
	c.call(c.newSale(itemID, 300).SetClaim(c.first, 7, c.first).Request())
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, itemID, client.Destination{Account: c.third}).Pay(c.third, c.second, 1, 300).Request())
	planTimestamp := c.mintFunds(1, c.third+1)
	c.call(c.newLegacyStep(c.first, planTimestamp).BurnMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyStep(c.third, planTimestamp).BurnStack(c.third, itemID).MintMoney(c.third, 1, 300).Request())
	c.expectUndecidedAmounts()
	c.expectState("0/10000 0/10000 0/10000")
}

// The step of c.second, a refund of 300 and a chargeback of 400, was not applied.
func checkUnpaidUnpricedRefundOffsetsChargeback(c *testCase) {
	itemID := c.mintFaultyOre(c.first, 10)
	c.call(c.newSale(itemID, 300).SetClaim(c.first, 7, c.first).Request())
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, itemID, client.Destination{Account: c.third}).Pay(c.third, c.second, 1, 400).Request())
	planTimestamp := c.mintFunds(1, c.third+1)
	c.call(c.newLegacyStep(c.first, planTimestamp).BurnMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyStep(c.third, planTimestamp).BurnStack(c.third, itemID).MintMoney(c.third, 1, 400).Request())
	c.expectUndecidedAmounts("-300 and +0")
	c.expectState("0/10000 0/10000 0/10000")
}

// The step of c.third refunds ore that is consumed by then, so its apply refunds the later purchase instead.
func checkSaleBeforeLegacyApplyStaysReversed(c *testCase) {
	itemID, consumedID := c.mintFaultyOre(c.first, 10), c.mintFaultyOre(c.first, 10)
	c.call(c.newSale(itemID, 300).Request())
	c.call(newTransaction(c.first, "trade").MoveItem(c.first, consumedID, client.Destination{Account: c.third}).Pay(c.third, c.first, 1, 300).Request())
	planTimestamp := c.mintFunds(1, c.third+1)
	c.call(newTransaction(c.third, "consume").BurnStack(c.third, consumedID).Request())
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, itemID, client.Destination{Account: c.third}).Pay(c.third, c.second, 1, 300).SetClaim(c.second, 7, c.second).Request())
	c.call(c.newLegacyStep(c.first, planTimestamp).BurnMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyStep(c.third, planTimestamp).BurnStack(c.third, itemID).MintMoney(c.third, 1, 300).Request())
	c.expectUndecidedAmounts("+0 and +300", "-300 and +0")
	c.expectState("0/10300 0/10000 0/9700")
}

func checkChargebackBehindUnpricedExchangeStands(c *testCase) {
	itemID := c.mintFaultyOre(c.first, 10)
	acceptance, err := contract.NewExchangeAcceptance(client.Party{Account: c.second}, c.offerStacks(contract.Exchange{Currency: 1, Price: 300}, itemID))
	c.commitStep(acceptance.SetClaim(c.second, 7, c.second), err)
	c.call(newTransaction(c.second, "vendor").BurnStack(c.second, itemID).MintMoney(c.second, 1, 700).Request())
	planTimestamp := c.mintFunds(1, c.third+1)
	c.call(c.newLegacyStep(c.first, planTimestamp).BurnMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyStep(c.second, planTimestamp).BurnMoney(c.second, 1, 400).Request())
	c.expectUndecidedAmounts()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkChargebackOfCourierGoodsStands(c *testCase) {
	itemID := c.mintFaultyOre(c.first, 10)
	open := c.shipStack(c.first, c.second, itemID)
	c.call(newTransaction(c.second, "vendor").BurnStack(c.second, itemID).MintMoney(c.second, 1, 700).Request())
	c.commitStep(contract.NewCourierCancellation(client.Party{Account: c.second}, open), nil)
	c.call(c.newLegacyCorrection(c.second).BurnMoney(c.second, 1, 700).Request())
	c.expectUndecidedAmounts()
	c.expectState("0/11000 0/9000 0/10000")
}

// The other ticket has selected the vendor's payment.
func checkChargebackOfSharedVendorSaleStands(c *testCase) {
	itemID, other := c.mintFaultyOre(c.first, 10), c.selection
	other.Reasons = []uint32{c.selection.Reasons[0] + 1}
	c.registerTicket(c.Name()+"-other", other)
	c.registerTicket(c.Name(), c.selection)
	c.call(newTransaction(c.first, "vendor").SetReason(other.Reasons[0]).BurnStack(c.first, itemID).MintMoney(c.first, 1, 700).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 700).Request())
	c.expectDeferrals(1, "also has faulty units of ticket")
}

func checkRestorationBehindVendorSaleStands(c *testCase) {
	shipID := c.craftShip(c.mintStack(c.first, c.ore, 50, 0), c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	c.call(newTransaction(c.first, "vendor").BurnStack(c.first, shipID).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 700).MintItem(client.Stack{Type: c.ore, Quantity: 50}, client.Destination{Account: c.first}).Request())
	c.expectUndecidedAmounts()
	c.expectState("50/10000 0/10000 0/10000")
}

// The ship stands for a job's contract item: half of it is covered, and half is deferred.
func checkRestorationBehindSingleIntermediateStands(c *testCase) {
	shipID := c.craftShip(c.mintStack(c.first, c.ore, 50, 0), c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	craft := newTransaction(c.first, "craft").BurnStack(c.first, shipID).MintItem(client.Stack{Type: c.ship, Quantity: 10}, client.Destination{Account: c.first})
	outputID := c.call(craft.Request()).Action.CreatedItemIds[0]
	c.call(newTransaction(c.first, "vendor").BurnItem(c.first, outputID, 5).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	correction := c.newLegacyCorrection(c.first).BurnStack(c.first, outputID).BurnMoney(c.first, 1, 700)
	c.call(correction.MintItem(client.Stack{Type: c.ore, Quantity: 50}, client.Destination{Account: c.first}).Request())
	c.expectUndecidedAmounts()
	c.expectState("50/10000 0/10000 0/10000")
}

func checkLaterVendorSaleLeavesNothingUndecided(c *testCase) {
	itemID := c.mintFaultyOre(c.first, 10)
	c.call(c.newSale(itemID, 300).Request())
	open := c.shipStack(c.second, c.third, itemID)
	c.call(newTransaction(c.first, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 50).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 50).Request())
	c.commitStep(contract.NewCourierCancellation(client.Party{Account: c.third}, open), nil)
	c.call(newTransaction(c.third, "vendor").BurnStack(c.third, itemID).MintMoney(c.third, 1, 700).Request())
	c.expectDeferrals(1, "no unit price")
}

// burnUnderNarrowerFlags reverses a sale that only rule version 0 prices. A wider plan then charges c.third a bounty, and no other account.
func (c *testCase) burnUnderNarrowerFlags(buyerBounty int64) {
	itemID := c.mintFaultyOre(c.first, 10)
	c.call(c.newSale(itemID, 300).SetClaim(c.first, 7, c.first).Request())
	planTimestamp := c.mintFunds(1, c.third+1)
	c.call(c.newLegacyStep(c.first, planTimestamp).BurnMoney(c.first, 1, 300).Request())
	c.call(c.newLegacyStep(c.second, planTimestamp).BurnStack(c.second, itemID).MintMoney(c.second, 1, 300).Request())
	c.selection.Reasons = append(c.selection.Reasons, c.selection.Reasons[0]+1)
	bounty := newTransaction(c.third, "bounty").SetReason(c.selection.Reasons[1]).MintMoney(c.third, 1, 50)
	if buyerBounty > 0 {
		bounty.MintMoney(c.second, 1, buyerBounty)
	}
	c.call(bounty.Request())
	c.call(c.newLegacyCorrection(c.third).BurnMoney(c.third, 1, 50).Request())
}

func checkBurnBeforeWiderLegacyPlanStands(c *testCase) {
	c.burnUnderNarrowerFlags(0)
	c.expectDeferrals(1, "burned earlier, and not restored")
	c.expectState("0/10000 0/10000 0/10000")
}

func checkRefundBeforeUnappliedWiderStepStands(c *testCase) {
	c.burnUnderNarrowerFlags(50)
	c.expectUndecidedAmounts()
	c.expectState("0/10000 0/10000 0/10000")
}

// c.second has bought three units for 1,000, and got 1,000 for them, so the plan has no step for that account.
func checkRoundingHidesNoNettedStep(c *testCase) {
	itemID := c.mintFaultyOre(c.first, 3)
	c.call(c.newSale(itemID, 1000).Request())
	c.call(newTransaction(c.second, "vendor").BurnItem(c.second, itemID, 1).MintMoney(c.second, 1, 900).SetClaim(c.second, 7, c.second).Request())
	c.call(newTransaction(c.second, "vendor").BurnStack(c.second, itemID).MintMoney(c.second, 1, 100).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 1000).Request())
	c.applyCompletely()
	if seller, buyer := c.getBalance(c.first), c.getBalance(c.second); seller > 10_001 || seller < 10_000 || buyer != 10_000 {
		c.Fatalf("the seller has %d and the buyer %d, expected 10000 each, within a rounding of 1 for the seller", seller, buyer)
	}
}
