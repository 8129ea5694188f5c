package correction

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// testCase has its own accounts, item types and ticket in a shared cluster. Each account starts with 10,000.
type testCase struct {
	*testWorld
	first, second, third uint64
	ore, ship, blueprint uint32
	selection            Selection
}

func TestCorrections(t *testing.T) {
	world := startWorld(t)
	var index uint32
	for name, run := range map[string]func(*testCase){
		"clean units leave a stack first":                         checkCleanUnitsLeaveFirst,
		"a chain of sales is reversed":                            checkSalesAreReversed,
		"a craft returns its clean inputs and its cargo":          checkCraftIsReversed,
		"a sale to a vendor and minted money are charged":         checkMoneyIsChargedBack,
		"no repeat, older plan or other ticket applies twice":     checkAtMostOnce,
		"a step is bounded by the review and by what is due":      checkStepIsBounded,
		"two incidents share a stack, and one of them grows":      checkIncidentsShareAStack,
		"a delivery that the catalog splits is traced":            checkSplitDeliveryIsTraced,
		"a large step takes several transactions":                 checkLargeStep,
		"of two concurrent tickets, one applies":                  checkConcurrentTickets,
		"a registration alone refuses another ticket":             checkRegistrationRefusesAnotherTicket,
		"wider flags charge restored inputs back":                 checkWiderFlagsChargeInputsBack,
		"a consumed output charges restored inputs back":          checkConsumedOutputChargesInputsBack,
		"a purchase from a vendor is refunded":                    checkVendorPurchaseIsRefunded,
		"a lowered holding spares its stack":                      checkLoweredHoldingIsSpared,
		"a courier's package is deferred until its delivery":      checkPackageIsDeferred,
		"a package that the courier has paid for is deferred":     checkForfeitedPackageIsDeferred,
		"an item chargeback skips a courier's package":            checkChargebackSkipsPackage,
		"an open exchange is deferred, and then is a sale":        checkExchangeIsASale,
		"an exchange of a reward for stacks is a sale":            checkRequestedStackIsASale,
		"an exchange with a tax is a sale":                        checkTaxedExchangeIsASale,
		"a start after the ticket's last apply is refused":        checkLaterStartIsRefused,
		"an exchange without a unit price is deferred":            checkBundleIsDeferred,
		"a job is deferred until its delivery":                    checkJobIsDeferred,
		"an end that excludes no corrected mint can be added":     checkEndCanBeAdded,
		"the faulty outputs of a clean job are deferred":          checkCleanJobIsDeferred,
		"a second ticket for one craft is refused":                checkSharedCraftIsRefused,
		"a craft of two registered tickets is deferred":           checkLaterSharedCraftIsDeferred,
		"a stack that divides two tickets refuses the second":     checkDividedStackRefusesSecondTicket,
		"an order that divides two tickets refuses the second":    checkDividedOrderRefusesSecondTicket,
		"a stack of two registered tickets is deferred":           checkLaterDividedStackIsDeferred,
		"a vendor's payment is charged back by one ticket":        checkVendorPaymentHasOneTicket,
		"a part of a job is reversed":                             checkPartOfAJobIsReversed,
		"a sale of mixed goods to a vendor is deferred":           checkMixedVendorSaleIsDeferred,
		"a part of mixed outputs is deferred":                     checkPartOfMixedOutputsIsDeferred,
		"a part of a single clean input is deferred":              checkPartOfASingleInputIsDeferred,
		"a faulty payment restores what was sold for it":          checkFaultyPaymentRestoresSoldItems,
		"a payment to a vendor's account is refunded":             checkPaidVendorPurchaseIsRefunded,
		"cargo that the courier has merged is deferred":           checkMergedCargoIsDeferred,
		"a trade is reversed at its net price, with its fees":     checkNetPriceAndFeesAreReversed,
		"a trade with any other effect is deferred":               checkOtherTradesAreDeferred,
		"wider flags restore a burn that they find deferred":      checkBurnOfBarteredUnitsIsUndone,
		"a bounty is charged back with its tax":                   checkTaxedBountyIsChargedBack,
		"an item upgraded with clean units is deferred":           checkUpgradedItemIsDeferred,
		"a sale fee is charged back from its recipient":           checkSaleFeeIsChargedBack,
		"a spared order keeps resting":                            checkSparedOrderRests,
		"a retired input defers only its craft":                   checkRetiredInputIsDeferred,
		"a later catalog undoes no correction":                    checkLaterCatalogUndoesNothing,
		"a full wallet blocks no burn":                            checkFullWalletBlocksNoBurn,
		"a container above the item limit is emptied":             checkLargeContainerIsEmptied,
		"orders of over 2^63 units are cancelled together":        checkLargeOrdersAreTraced,
		"cancelled orders deliver their own units":                checkCancelledOrdersKeepTheirUnits,
		"a mint at any account's cost is deferred":                checkMintsWithACostAreDeferred,
		"a transfer with any other effect is no gift":             checkIndirectTradesAreDeferred,
		"an upgrade at any account's cost is deferred":            checkUpgradesWithACostAreDeferred,
		"gifts and sales of new mints are reversed":               checkGiftsAndMintedSalesAreReversed,
		"a hashed item list undoes no other correction":           checkItemListUndoesNoCorrection,
		"a ticket from before the start refuses the second":       checkEarlierTicketRefusesSecond,
		"a later ticket that was accepted keeps its craft":        checkAcceptedLaterTicketKeepsItsCraft,
		"a selected job is not burned without its inputs":         checkSelectedJobKeepsItsInputs,
		"a legacy chargeback is retained":                         checkLegacyChargebackIsRetained,
		"a partial legacy chargeback lowers no refund":            checkPartialLegacyChargebackLowersNoRefund,
		"a legacy chargeback offsets no later sale":               checkLegacyChargebackOffsetsNoLaterSale,
		"a netted legacy chargeback is retained":                  checkNettedLegacyChargebackIsRetained,
		"a legacy chargeback offsets no other chargeback":         checkLegacyChargebackOffsetsNoOtherChargeback,
		"a legacy chargeback explains no deferred craft":          checkLegacyChargebackExplainsNoDeferredCraft,
		"a legacy chargeback of a vendor's price is retained":     checkLegacyVendorChargebackIsRetained,
		"a legacy chargeback of a vendor's price offsets no mint": checkLegacyVendorChargebackOffsetsNoLaterMint,
		"a legacy chargeback of a vendor's price offsets no sale": checkLegacyVendorChargebackOffsetsNoEarlierSale,
		"a vendor sale that the legacy rules deferred stands":     checkDeferredVendorSaleAtALossStands,
		"a legacy burn is retained":                               checkLegacyBurnIsRetained,
		"a legacy shared craft is retained":                       checkLegacySharedCraftIsRetained,
		"a repeated ticket keeps a craft deferred":                checkRepeatedTicketKeepsCraftDeferred,
		"a repeated registration is not traced again":             checkRepeatedRegistrationKeepsItsTrace,
		"a plan without steps reserves no units":                  checkEmptyPlanReservesNothing,
		"a hashed item list can be extended":                      checkHashedItemListCanBeExtended,
		"a tax to the escrow defers an exchange":                  checkTaxToTheEscrowIsDeferred,
		"a later start that is registered can be continued":       checkRegisteredLaterStartContinues,
		"unreadable earlier tickets stop only a shared trace":     checkUnreadableEarlierTicketsAreSkipped,
		"shared loot is burned":                                   checkSharedLootIsBurned,
		"a repeated ticket undoes no correction":                  checkRepeatedTicketUndoesNoCorrection,
		"the check refuses each wrong plan":                       checkWrongPlansAreRefused,
	} {
		index += 10
		t.Run(name, func(t *testing.T) { run(newTestCase(t, world, index)) })
	}
	world.auditSupply()
}

// newTestCase uses the three accounts and item types from index on.
func newTestCase(t *testing.T, world *testWorld, index uint32) *testCase {
	c := &testCase{testWorld: &testWorld{t, world.cluster, world.operator}, ore: index, ship: index + 1, blueprint: index + 2}
	c.first, c.second, c.third = uint64(index), uint64(index+1), uint64(index+2)
	c.selection = Selection{StartTimestamp: c.mintFunds(10_000, c.first, c.second, c.third), Reasons: []uint32{faultyReason + index}, CraftKinds: []string{"craft", "vendor"}}
	return c
}

func (c *testCase) mintFaultyOre(account uint64, quantity int64) uint64 {
	return c.mintStack(account, c.ore, quantity, c.selection.Reasons[0])
}

func (c *testCase) createOwnPlan() *Plan { return c.createPlan(c.Name(), c.selection) }

// expectState requires the ore and the balance of the three accounts, as "ORE/BALANCE" each.
func (c *testCase) expectState(expected string) {
	c.Helper()
	var actual []string
	for _, account := range []uint64{c.first, c.second, c.third} {
		actual = append(actual, fmt.Sprintf("%d/%d", c.countUnits(account, c.ore), c.getBalance(account)))
	}
	if strings.Join(actual, " ") != expected {
		c.Fatalf("the accounts have %v, expected %s", actual, expected)
	}
}

// publishRules publishes a catalog, and returns a function that removes its rules.
func (c *testCase) publishRules(rules ...*meridianv1.ItemTypeRule) (removeRules func()) {
	status, err := c.operator.GetCatalog(c.Context())
	c.requireNoError(err)
	c.call(client.NewPublishCatalog(&meridianv1.Catalog{Version: status.EnforcedVersion + 1, ItemTypes: rules}, ""))
	return func() { c.call(client.NewPublishCatalog(&meridianv1.Catalog{Version: status.EnforcedVersion + 2}, "")) }
}

// waitUntil waits for a settlement.
func (c *testCase) waitUntil(isSettled func() bool) {
	for deadline := time.Now().Add(time.Minute); !isSettled(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("no settlement has arrived in a minute")
		}
	}
}

func (c *testCase) placeOrder(account uint64, side meridianv1.Side, itemID uint64, quantity, price int64) *meridianv1.ActionResult {
	return c.call(client.NewPlaceOrder(client.Party{Account: account}, &meridianv1.PlaceOrder{Commodity: c.ore, Side: side, ItemId: itemID, Quantity: quantity, Price: price})).Action
}

func checkCleanUnitsLeaveFirst(c *testCase) {
	stock := c.mintStack(c.first, c.ore, 1000, 0)
	c.call(newTransaction(c.first, "loot").SetReason(c.selection.Reasons[0]).MintIntoStack(c.first, stock, client.Stack{Type: c.ore, Quantity: 100}).Request())
	c.call(newTransaction(c.first, "gift").SplitItem(c.first, stock, 900, client.Destination{Account: c.second}).
		SplitItem(c.first, stock, 130, client.Destination{Account: c.third}).Request())
	c.call(newTransaction(c.first, "consume").BurnItem(c.first, stock, 20).Request())
	c.call(newTransaction(c.first, "loot").MintIntoStack(c.first, stock, client.Stack{Type: c.ore, Quantity: 5}).Request())
	plan := c.createOwnPlan()
	if balance := plan.findBalance(c.ore); balance.InStacks != "80" || balance.Consumed != "20" || plan.ConsumingKinds["consume"] != "20" || len(plan.Steps) != 2 {
		c.Fatalf("plan %+v, expected 80 units in two accounts and 20 consumed", plan)
	}
	c.applyPlan(plan)
	c.expectState("5/10000 900/10000 100/10000")
}

func checkSalesAreReversed(c *testCase) {
	c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, c.mintFaultyOre(c.first, 150), 150, 10)
	bought := c.placeOrder(c.second, meridianv1.Side_SIDE_BUY, 0, 100, 10).CreatedItemIds[0]
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, bought, client.Destination{Account: c.third}).Pay(c.third, c.second, 1, 2000).Request())
	c.call(newTransaction(c.third, "consume").BurnItem(c.third, bought, 40).Request())
	c.waitUntil(func() bool { return c.getBalance(c.first) != 10_000 })
	if result := c.applyPlan(c.createOwnPlan()); result.CancelledOrderCount != 1 || len(result.Remainder.Steps) != 0 {
		c.Fatalf("result %+v, expected one cancelled order and nothing due", result)
	}
	// The sales of the 40 consumed units stand: 400 minus a fee of 4, and 800.
	c.expectState("0/10396 0/10400 0/9200")
}

func checkCraftIsReversed(c *testCase) {
	defer c.publishRules(&meridianv1.ItemTypeRule{Type: c.blueprint, MaxStack: 1}, &meridianv1.ItemTypeRule{Type: 1, LastType: c.blueprint - 1, Container: true})()
	crafter, blueprint := client.Party{Account: c.first}, client.Stack{Type: c.blueprint, Quantity: 1, Attributes: []byte("runs=3")}
	blueprints := c.call(client.NewLoot(crafter, blueprint, blueprint).Request()).Action.CreatedItemIds
	ship := c.call(client.NewCraft(crafter, client.Craft{
		Inputs: []client.Ingredient{
			{ItemID: c.mintFaultyOre(c.first, 4), Quantity: 4}, {ItemID: c.mintStack(c.first, c.ore, 6, 0), Quantity: 6},
			{ItemID: blueprints[0], Quantity: 1}, {ItemID: blueprints[1], Quantity: 1},
		},
		Outputs: []client.Stack{{Type: c.ship, Quantity: 1}}, Currency: 1, Fee: 50,
	}).Request()).Action.CreatedItemIds[0]
	c.call(newTransaction(c.first, "trade").MoveItem(c.first, ship, client.Destination{Account: c.second}).Pay(c.second, c.first, 1, 3000).Request())
	c.call(newTransaction(c.second, "loot").MintItem(client.Stack{Type: c.ore, Quantity: 9}, client.Destination{Account: c.second, ContainerID: ship}).Request())
	c.applyPlan(c.createOwnPlan())
	c.expectState("6/10000 9/10000 0/10000")
	if items := c.listItems(c.first); c.countUnits(c.second, c.ship) != 0 || len(items) != 3 || string(items[1].Attributes) != "runs=3" || items[2].Quantity != 1 {
		c.Fatalf("the crafter has %v, expected the ore and two blueprints with their attributes, and the buyer no ship", items)
	}
}

func checkSplitDeliveryIsTraced(c *testCase) {
	faulty := c.mintFaultyOre(c.first, 25)
	c.placeOrder(c.second, meridianv1.Side_SIDE_BUY, 0, 25, 1)
	defer c.publishRules(&meridianv1.ItemTypeRule{Type: c.ore, MaxStack: 10})()
	c.placeOrder(c.first, meridianv1.Side_SIDE_SELL, faulty, 25, 1)
	c.waitUntil(func() bool { return len(c.listItems(c.second)) > 0 })
	items, isOriginListed := c.listItems(c.second), false
	for page, err := range c.operator.ListProvenance(c.Context(), &meridianv1.GetProvenance{ItemId: items[len(items)-1].Id}) {
		c.requireNoError(err)
		isOriginListed = isOriginListed || slices.ContainsFunc(page.Records, func(record *meridianv1.TransactionRecord) bool { return record.Kind == "loot" })
	}
	if len(items) != 3 || !isOriginListed {
		c.Fatalf("the buyer has %v, expected three stacks; the provenance of the last has the mint: %t", items, isOriginListed)
	}
	c.applyPlan(c.createOwnPlan())
	c.expectState("0/10000 0/10000 0/10000")
}

func checkMoneyIsChargedBack(c *testCase) {
	faulty, clean := c.mintFaultyOre(c.first, 30), c.mintStack(c.first, c.ore, 70, 0)
	c.call(newTransaction(c.first, "vendor").BurnStack(c.first, faulty).BurnStack(c.first, clean).MintMoney(c.first, 1, 1000).Request())
	c.call(newTransaction(c.second, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.second, 1, 5000).Request())
	c.call(newTransaction(c.second, "gift").Pay(c.second, c.third, 1, 13_000).Request())
	plan := c.createOwnPlan()
	if steps := c.applyPlan(plan).Remainder.Steps; len(steps) != 1 || steps[0].Wallets[0].Amount != -3000 {
		c.Fatalf("the steps %+v are due, expected the 3000 that account %d lacked", steps, c.second)
	}
	c.mintFunds(4000, c.second)
	c.applyPlan(plan)
	c.expectState("0/10700 0/4000 0/23000")
	c.applyPlan(c.createOwnPlan())
	c.expectState("0/10700 0/1000 0/23000")
}

func checkAtMostOnce(c *testCase) {
	stock := c.mintStack(c.second, c.ore, 500, 0)
	faulty := c.mintFaultyOre(c.first, 100)
	c.call(newTransaction(c.first, "trade").MoveItem(c.first, faulty, client.Destination{Account: c.second}).Pay(c.second, c.first, 1, 700).Request())
	c.call(newTransaction(c.second, "stack").MergeItems(c.second, stock, faulty).Request())
	plan, samePlan, otherTicket := c.createOwnPlan(), c.createOwnPlan(), c.createPlan("other", c.selection)
	if result := c.applyPlan(plan); result.AppliedCount != 2 {
		c.Fatalf("result %+v, expected two corrected accounts", result)
	}
	for _, repeated := range []*Plan{plan, samePlan} {
		if result := c.applyPlan(repeated); result.AppliedCount != 0 || len(result.Remainder.Steps) != 0 {
			c.Fatalf("result %+v, expected no change", result)
		}
	}
	c.expectState("0/10000 500/10000 0/10000")
	if _, err := Apply(c.Context(), c.operator, otherTicket, func(int64) {}); err == nil || !strings.Contains(err.Error(), "may have the same mints") {
		c.Fatalf("error %v, expected the refusal of another ticket for the same mints", err)
	}
	c.selection.Kinds = []string{"loot"}
	if _, err := CreatePlan(c.Context(), c.operator, c.Name(), c.selection, func(int64) {}); err == nil || !strings.Contains(err.Error(), "or wider ones") {
		c.Fatalf("error %v, expected the refusal of a narrower selection under the ticket", err)
	}
}

func checkIncidentsShareAStack(c *testCase) {
	stock, reason := c.mintStack(c.first, c.ore, 500, 0), c.selection.Reasons[0]
	for offset, quantity := range []int64{1, 20, 300} {
		c.call(newTransaction(c.first, "loot").SetReason(reason+uint32(offset)).MintMoney(c.first, 1, quantity).
			MintIntoStack(c.first, stock, client.Stack{Type: c.ore, Quantity: quantity}).Request())
	}
	c.applyPlan(c.createOwnPlan())
	c.expectState("820/10320 0/10000 0/10000")
	second := c.selection
	second.Reasons = []uint32{reason + 1}
	c.applyPlan(c.createPlan("second", second))
	c.expectState("800/10300 0/10000 0/10000")
	c.selection.Reasons = []uint32{reason, reason + 2}
	c.applyPlan(c.createOwnPlan())
	c.expectState("500/10000 0/10000 0/10000")
}

func checkStepIsBounded(c *testCase) {
	moved := c.mintFaultyOre(c.first, 100)
	c.mintFaultyOre(c.second, 100)
	c.mintStack(c.first, c.ore, 500, 0)
	plan := c.createOwnPlan()
	plan.Steps[1].Burns[0].Quantity.getInt().SetInt64(25)
	c.call(newTransaction(c.first, "gift").SplitItem(c.first, moved, 60, client.Destination{Account: c.third}).Request())
	if steps := c.applyPlan(plan).Remainder.Steps; len(steps) != 2 {
		c.Fatalf("the steps %+v are due, expected two", steps)
	}
	c.expectState("500/10000 75/10000 60/10000")
}

func checkLargeStep(c *testCase) {
	for range 3 {
		loot := newTransaction(c.first, "loot").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 1)
		for range 700 {
			loot.MintItem(client.Stack{Type: c.ore, Quantity: 1 << 62}, client.Destination{Account: c.first})
		}
		c.call(loot.Request())
	}
	plan := c.createOwnPlan()
	if expected := "9684540638697514598400"; plan.findBalance(c.ore).InStacks != expected {
		c.Fatalf("balances %+v, expected %s units", plan.Balances, expected)
	}
	if result := c.applyPlan(plan); result.AppliedCount != 1 || len(c.listItems(c.first)) != 0 {
		c.Fatalf("result %+v and %d stacks, expected none", result, len(c.listItems(c.first)))
	}
	c.expectState("0/10000 0/10000 0/10000")
}
