package correction

import (
	"encoding/json"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// newLegacyCorrection starts a correction of account with the metadata of release 57a4dd7e.
func (c *testCase) newLegacyCorrection(account uint64) *client.Transaction {
	return c.newLegacyStep(account, c.mintFunds(1, c.third+1))
}

// newLegacyStep is newLegacyCorrection for the plan with planTimestamp.
func (c *testCase) newLegacyStep(account uint64, planTimestamp int64) *client.Transaction {
	encoded, err := json.Marshal(map[string]any{"ticket": tickets.Fold(c.Name()), "selection": c.selection, "plan": ID(planTimestamp), "last": true})
	c.requireNoError(err)
	return newTransaction(account, kindCorrection).SetMetadata(encoded)
}

func checkSelectedJobKeepsItsInputs(c *testCase) {
	c.selection.CraftKinds = []string{"craft", "job_delivery"}
	owner, reason := client.Party{Account: c.first}, c.selection.Reasons[0]
	job := client.Craft{
		Inputs:  []client.Ingredient{{ItemID: c.mintStack(c.first, c.ore, 500, 0), Quantity: 500}},
		Outputs: []client.Stack{{Type: c.ship, Quantity: 4}}, Currency: 1, Fee: 5000,
	}
	start, err := contract.NewJobStart(owner, c.getEscrow(), job, time.Now().Add(-time.Hour))
	c.requireNoError(err)
	contractID := c.commitStep(start.SetReason(reason), nil)[0]
	c.commitStep(contract.NewJobDelivery(owner, readContract[contract.Job](c, contractID)).SetReason(reason), nil)
	c.expectDeferrals(1, "add job_start to --craft-kind")
	c.selection.CraftKinds = append(c.selection.CraftKinds, "job_start")
	c.applyCompletely()
	c.expectState("500/10000 0/10000 0/10000")
	c.expectUnits(c.first, c.ship, 0)
}

func checkLegacyChargebackIsRetained(c *testCase) {
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 700).Request())
	c.expectDeferrals(1, "charged back earlier is not returned")
	// A further sale is still refunded to that account.
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, c.mintFaultyOre(c.second, 10), client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 300).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkPartialLegacyChargebackLowersNoRefund(c *testCase) {
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 500).Request())
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, c.mintFaultyOre(c.second, 10), client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 300).Request())
	c.applyCompletely()
	c.expectState("0/10200 0/10000 0/10000")
}

func checkLegacyChargebackOffsetsNoLaterSale(c *testCase) {
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 700).Request())
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 300).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// The legacy plan did not reverse the earlier sale, as if its units had been in an open exchange, and precedes the plain mint.
func checkLegacyChargebackOffsetsNoOtherChargeback(c *testCase) {
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 300).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 700).Request())
	c.call(newTransaction(c.first, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 200).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// deliverCleanJob returns faulty ore of c.first that every release defers.
func (c *testCase) deliverCleanJob(quantity int64) (itemID uint64) {
	c.selection.CraftKinds = []string{"craft", "vendor", "job_delivery"}
	owner := client.Party{Account: c.first}
	job := client.Craft{Outputs: []client.Stack{{Type: c.ore, Quantity: quantity}}}
	start, err := contract.NewJobStart(owner, c.getEscrow(), job, time.Now().Add(-time.Hour))
	c.requireNoError(err)
	contractID := c.commitStep(start, nil)[0]
	return c.commitStep(contract.NewJobDelivery(owner, readContract[contract.Job](c, contractID)).SetReason(c.selection.Reasons[0]), nil)[0]
}

// The legacy plan has taken only the bounty, and has deferred both crafts too.
func checkLegacyChargebackExplainsNoDeferredCraft(c *testCase) {
	c.call(newTransaction(c.first, "vendor").BurnStack(c.first, c.deliverCleanJob(10)).MintMoney(c.first, 1, 700).Request())
	craft := newTransaction(c.first, "craft").BurnStack(c.first, c.deliverCleanJob(10)).MintMoney(c.first, 1, 200)
	c.call(craft.MintItem(client.Stack{Type: c.ship, Quantity: 1}, client.Destination{Account: c.first}).Request())
	c.call(newTransaction(c.first, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 1000).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 1000).Request())
	c.applyCompletely()
	c.expectState("0/10900 0/10000 0/10000")
}

func checkDeferredVendorSaleAtALossStands(c *testCase) {
	itemID := c.deliverCleanJob(10)
	c.call(c.newSale(itemID, 300).Request())
	c.call(newTransaction(c.second, "vendor").BurnStack(c.second, itemID).MintMoney(c.second, 1, 200).Request())
	c.call(newTransaction(c.second, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.second, 1, 50).Request())
	c.call(c.newLegacyCorrection(c.second).BurnMoney(c.second, 1, 50).Request())
	c.applyCompletely()
	c.expectState("0/10300 0/9900 0/10000")
}

func checkLegacyVendorChargebackIsRetained(c *testCase) {
	itemID := c.mintFaultyOre(c.second, 999)
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, itemID, client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 300).Request())
	c.call(newTransaction(c.first, "vendor").BurnStack(c.first, c.mintStack(c.first, c.ship, 1, 0)).BurnStack(c.first, itemID).MintMoney(c.first, 1, 1000).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 999-300).Request())
	c.call(c.newLegacyCorrection(c.second).BurnMoney(c.second, 1, 300).Request())
	c.applyCompletely()
	c.expectState("0/10001 0/10000 0/10000")
}

// chargeVendorSaleByLegacyPlan leaves c.first 1 of the price of a sale that the present rules defer.
func (c *testCase) chargeVendorSaleByLegacyPlan() {
	vendorSale := newTransaction(c.first, "vendor").BurnStack(c.first, c.mintStack(c.first, c.ship, 1, 0)).BurnStack(c.first, c.mintFaultyOre(c.first, 999))
	c.call(vendorSale.MintMoney(c.first, 1, 1000).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 999).Request())
}

func checkLegacyVendorChargebackOffsetsNoLaterMint(c *testCase) {
	c.chargeVendorSaleByLegacyPlan()
	c.call(newTransaction(c.first, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 300).Request())
	c.applyCompletely()
	c.expectState("0/10001 0/10000 0/10000")
}

// The legacy plan did not reverse the earlier sale, as if its units had been in an open exchange.
func checkLegacyVendorChargebackOffsetsNoEarlierSale(c *testCase) {
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 300).Request())
	c.chargeVendorSaleByLegacyPlan()
	c.applyCompletely()
	c.expectState("0/10001 0/10000 0/10000")
}

// The legacy plan has taken 700 and refunded 300 in one change of the wallet.
func checkNettedLegacyChargebackIsRetained(c *testCase) {
	c.call(newTransaction(c.first, "quest").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 700).SetClaim(c.first, 7, c.first).Request())
	itemID := c.mintFaultyOre(c.second, 10)
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, itemID, client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 300).Request())
	c.call(c.newLegacyCorrection(c.first).BurnStack(c.first, itemID).BurnMoney(c.first, 1, 400).Request())
	c.call(c.newLegacyCorrection(c.second).BurnMoney(c.second, 1, 300).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkLegacyBurnIsRetained(c *testCase) {
	quest := client.NewLoot(client.Party{Account: c.first}, client.Stack{Type: c.ore, Quantity: 10}).SetReason(c.selection.Reasons[0]).SetClaim(c.first, 7, c.first)
	itemID := c.call(quest.Request()).Action.CreatedItemIds[0]
	c.call(c.newSale(itemID, 300).Request())
	c.call(c.newLegacyCorrection(c.second).BurnStack(c.second, itemID).MintMoney(c.second, 1, 300).Request())
	c.call(c.newLegacyCorrection(c.first).BurnMoney(c.first, 1, 300).Request())
	c.expectDeferrals(1, "burned earlier, and not restored")
	c.call(c.newSale(c.mintFaultyOre(c.first, 5), 100).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// craftFromTwoTickets registers an earlier ticket and then that of c, and crafts a ship from a faulty input of each.
func (c *testCase) craftFromTwoTickets() (earlier Selection, shipID uint64) {
	oreID, earlier := c.mintFaultyOre(c.first, 100), c.selection
	c.registerTicket(c.Name()+"-earlier", earlier)
	c.selection.StartTimestamp, c.selection.Reasons = c.mintFunds(1, c.third), []uint32{earlier.Reasons[0] + 1}
	c.registerTicket(c.Name(), c.selection)
	return earlier, c.craftShip(oreID, c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
}

func checkLegacySharedCraftIsRetained(c *testCase) {
	_, shipID := c.craftFromTwoTickets()
	c.call(c.newLegacyCorrection(c.first).BurnStack(c.first, shipID).MintItem(client.Stack{Type: c.ore, Quantity: 100}, client.Destination{Account: c.first}).Request())
	c.expectDeferrals(2, "also has faulty units of ticket")
}

func checkRepeatedTicketKeepsCraftDeferred(c *testCase) {
	earlier, _ := c.craftFromTwoTickets()
	c.registerTicket(c.Name(), c.selection)
	c.registerTicket(c.Name()+"-earlier", earlier)
	c.expectDeferrals(2, "also has faulty units of ticket")
}

func checkSharedLootIsBurned(c *testCase) {
	newLoot := func() *client.Transaction {
		return client.NewLoot(client.Party{Account: c.first}, client.Stack{Type: c.ore, Quantity: 100}).SetReason(c.selection.Reasons[0])
	}
	split, taxed, toSecond := newLoot(), newLoot(), client.Destination{Account: c.second}
	c.call(split.SplitItem(c.first, split.ReferToCreatedItem(), 50, toSecond).Request())
	c.call(taxed.MoveItem(c.first, taxed.ReferToCreatedItem(), toSecond).MintMoney(c.first, 1, 1000).Pay(c.first, c.third, 1, 100).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// The earlier ticket claims the ore only from its second registration on, which follows the reversal of the ore's sale.
func checkRepeatedTicketUndoesNoCorrection(c *testCase) {
	earlier := c.selection
	c.registerTicket(c.Name()+"-earlier", earlier)
	c.selection.StartTimestamp, c.selection.Reasons = c.mintFunds(1, c.third), []uint32{earlier.Reasons[0] + 1}
	c.registerTicket(c.Name(), c.selection)
	oreID := c.mintStack(c.first, c.ore, 7, earlier.Reasons[0])
	c.call(newTransaction(c.first, "vendor").SetReason(c.selection.Reasons[0]).BurnStack(c.first, oreID).MintMoney(c.first, 1, 5000).Request())
	c.applyCompletely()
	c.registerTicket(c.Name()+"-earlier", earlier)
	c.expectDeferrals(0, "")
}
