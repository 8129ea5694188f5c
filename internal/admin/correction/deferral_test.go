package correction

import (
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

func (c *testCase) getEscrow() contract.Escrow {
	return contract.Escrow{Account: c.first + 5, ContractType: c.ore + 5}
}

func readContract[T contract.Terms](c *testCase, contractID uint64) *contract.Contract[T] {
	c.Helper()
	open, err := contract.Read[T](c.Context(), c.operator, c.getEscrow(), contractID)
	c.requireNoError(err)
	return open
}

// expectDeferrals applies a new plan, and requires that it has no step and deferralCount deferrals, each with reason.
func (c *testCase) expectDeferrals(deferralCount int, reason string) {
	c.Helper()
	plan := c.createOwnPlan()
	c.applyPlan(plan)
	if len(plan.Steps) != 0 || len(plan.Deferrals) != deferralCount || slices.ContainsFunc(plan.Deferrals, func(d Deferral) bool { return !strings.Contains(d.Reason, reason) }) {
		c.Fatalf("the plan has the steps %+v and the deferrals %+v, expected only %d deferrals with %q", plan.Steps, plan.Deferrals, deferralCount, reason)
	}
}

// shipStack has courier accept a contract of issuer for itemID, with a collateral of 1,000.
func (c *testCase) shipStack(issuer, courier, itemID uint64) *contract.Contract[contract.Courier] {
	terms := contract.Courier{Currency: 1, Collateral: 1000, Deadline: time.Now().Add(time.Hour), PackageType: c.ore + 6}
	contractID := c.commitStep(contract.NewCourierOffer(client.Party{Account: issuer}, c.getEscrow(), terms, c.findItem(issuer, itemID)))[0]
	c.commitStep(contract.NewCourierAcceptance(client.Party{Account: courier}, readContract[contract.Courier](c, contractID), 0))
	return readContract[contract.Courier](c, contractID)
}

func (c *testCase) deliverPackage(open *contract.Contract[contract.Courier]) {
	c.Helper()
	shipment := open.Terms.Shipment
	c.commitStep(contract.NewCourierDelivery(client.Party{Account: shipment.Courier}, open, c.findItem(shipment.Courier, shipment.PackageID)))
}

func checkPackageIsDeferred(c *testCase) {
	open := c.shipStack(c.first, c.second, c.mintFaultyOre(c.first, 10))
	c.expectDeferrals(1, "is open")
	c.deliverPackage(open)
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkForfeitedPackageIsDeferred(c *testCase) {
	c.commitStep(contract.NewCourierCancellation(client.Party{Account: c.second}, c.shipStack(c.first, c.second, c.mintFaultyOre(c.first, 10))), nil)
	c.expectDeferrals(1, "no unit price")
	c.expectState("0/11000 10/9000 0/10000")
}

func checkChargebackSkipsPackage(c *testCase) {
	open := c.shipStack(c.second, c.first, c.mintStack(c.second, c.ore, 10, 0))
	c.craftShip(c.mintFaultyOre(c.first, 10), c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	c.selection.ItemTypes = []uint32{c.blueprint}
	c.applyCompletely()
	for _, item := range c.listItems(c.first) {
		if item.Type == c.ore && item.ContainerId == 0 {
			c.call(newTransaction(c.first, "consume").BurnStack(c.first, item.Id).Request())
		}
	}
	c.selection.ItemTypes = []uint32{c.blueprint, c.ore}
	if steps := c.applyPlan(c.createOwnPlan()).Remainder.Steps; len(steps) != 1 {
		c.Fatalf("the steps %+v are due, expected the item chargeback", steps)
	}
	c.deliverPackage(open)
	c.expectState("0/10000 10/10000 0/10000")
}

// offerStacks offers the first account's itemIDs in an exchange.
func (c *testCase) offerStacks(terms contract.Exchange, itemIDs ...uint64) *contract.Contract[contract.Exchange] {
	var goods []*meridianv1.Item
	for _, itemID := range itemIDs {
		goods = append(goods, c.findItem(c.first, itemID))
	}
	return readContract[contract.Exchange](c, c.commitStep(contract.NewExchangeOffer(client.Party{Account: c.first}, c.getEscrow(), terms, goods...))[0])
}

func checkExchangeIsASale(c *testCase) {
	faulty := c.mintFaultyOre(c.first, 10)
	olderPlan := c.createOwnPlan()
	open := c.offerStacks(contract.Exchange{Currency: 1, Price: 1100, Reward: 100}, faulty, c.mintStack(c.first, c.ore, 30, 0))
	c.applyPlan(olderPlan)
	c.expectDeferrals(1, "is open")
	c.commitStep(contract.NewExchangeAcceptance(client.Party{Account: c.second}, open))
	c.applyCompletely()
	c.expectState("0/10750 30/9250 0/10000")
}

func checkRequestedStackIsASale(c *testCase) {
	open := c.offerStacks(contract.Exchange{Currency: 1, Reward: 500, Requested: []client.Stack{{Type: c.ore, Quantity: 4}}})
	c.commitStep(contract.NewExchangeAcceptance(client.Party{Account: c.second}, open, c.findItem(c.second, c.mintFaultyOre(c.second, 10))))
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// The acceptor or the issuer pays the tax, and either of them is the seller. The last tax exceeds the price, so it may be another deal.
func checkTaxedExchangeIsASale(c *testCase) {
	acceptor := client.Party{Account: c.second}
	for _, taxpayer := range []uint64{c.second, c.first} {
		offer := c.offerStacks(contract.Exchange{Currency: 1, Price: 1100, Reward: 100}, c.mintFaultyOre(c.first, 10))
		acceptance, err := contract.NewExchangeAcceptance(acceptor, offer)
		c.commitStep(acceptance.Pay(taxpayer, c.third, 1, 50), err)
		request := c.offerStacks(contract.Exchange{Currency: 1, Reward: 500, Requested: []client.Stack{{Type: c.ore, Quantity: 4}}})
		acceptance, err = contract.NewExchangeAcceptance(acceptor, request, c.findItem(c.second, c.mintFaultyOre(c.second, 10)))
		c.commitStep(acceptance.Pay(taxpayer, c.third, 1, 25), err)
		c.applyCompletely()
		c.expectState("0/10000 0/10000 0/10000")
	}
	acceptance, err := contract.NewExchangeAcceptance(acceptor, c.offerStacks(contract.Exchange{Currency: 1, Price: 100}, c.mintFaultyOre(c.first, 10)))
	c.commitStep(acceptance.Pay(c.second, c.third, 1, 300), err)
	c.expectDeferrals(1, "no unit price")
}

// The escrow cannot both act for the issuer and keep a tax.
func checkTaxToTheEscrowIsDeferred(c *testCase) {
	acceptor, escrow := client.Party{Account: c.second}, c.getEscrow().Account
	acceptance, err := contract.NewExchangeAcceptance(acceptor, c.offerStacks(contract.Exchange{Currency: 1, Price: 1000}, c.mintFaultyOre(c.first, 10)))
	c.commitStep(acceptance.Pay(c.second, escrow, 1, 100), err)
	request := c.offerStacks(contract.Exchange{Currency: 1, Reward: 1000, Requested: []client.Stack{{Type: c.ore, Quantity: 10}}})
	acceptance, err = contract.NewExchangeAcceptance(acceptor, request, c.findItem(c.second, c.mintFaultyOre(c.second, 10)))
	c.commitStep(acceptance.Pay(c.second, escrow, 1, 100), err)
	c.expectDeferrals(2, "no unit price")
}

func checkBundleIsDeferred(c *testCase) {
	faulty := c.mintFaultyOre(c.first, 10)
	open := c.offerStacks(contract.Exchange{Currency: 1, Price: 1000}, faulty, c.mintStack(c.first, c.ship, 1, 0))
	c.commitStep(contract.NewExchangeAcceptance(client.Party{Account: c.second}, open))
	c.call(newTransaction(c.second, "vendor").BurnItem(c.second, faulty, 2).MintMoney(c.second, 1, 50).Request())
	c.call(newTransaction(c.second, "trade").SplitItem(c.second, faulty, 3, client.Destination{Account: c.third}).Pay(c.third, c.second, 1, 300).Request())
	c.expectDeferrals(3, "no unit price")
	c.expectState("0/11000 5/9350 3/9700")
}

func checkJobIsDeferred(c *testCase) {
	c.selection.CraftKinds = []string{"job_start", "job_delivery"}
	owner, tool := client.Party{Account: c.first}, c.findItem(c.first, c.mintStack(c.first, c.blueprint, 1, 0))
	job := client.Craft{
		Inputs:  []client.Ingredient{{ItemID: c.mintFaultyOre(c.first, 4), Quantity: 4}, {ItemID: c.mintStack(c.first, c.ore, 6, 0), Quantity: 6}},
		Outputs: []client.Stack{{Type: c.ship, Quantity: 1}}, Currency: 1, Fee: 50,
	}
	contractID := c.commitStep(contract.NewJobStart(owner, c.getEscrow(), job, time.Now().Add(-time.Hour), tool))[0]
	c.expectDeferrals(1, "is open")
	c.commitStep(contract.NewJobDelivery(owner, readContract[contract.Job](c, contractID)), nil)
	c.applyCompletely()
	c.expectState("6/10000 0/10000 0/10000")
	if c.countUnits(c.first, c.blueprint) != 1 || c.countUnits(c.first, c.ship) != 0 {
		c.Fatalf("the owner has %v, expected the tool and no ship", c.listItems(c.first))
	}
}

func checkCleanJobIsDeferred(c *testCase) {
	c.selection.CraftKinds = []string{"job_start", "job_delivery"}
	owner, job := client.Party{Account: c.first}, client.Craft{Outputs: []client.Stack{{Type: c.ship, Quantity: 1}}, Currency: 1, Fee: 50}
	contractID := c.commitStep(contract.NewJobStart(owner, c.getEscrow(), job, time.Now().Add(-time.Hour)))[0]
	c.commitStep(contract.NewJobDelivery(owner, readContract[contract.Job](c, contractID)).SetReason(c.selection.Reasons[0]), nil)
	c.expectDeferrals(1, "whose start is not faulty")
}

// mintTwoIncidents mints a faulty blueprint for c.selection, and faulty ore for the selection that it returns.
func (c *testCase) mintTwoIncidents() (inputs []uint64, oreSelection Selection) {
	oreSelection = c.selection
	c.selection.ItemTypes, oreSelection.ItemTypes = []uint32{c.blueprint}, []uint32{c.ore}
	return []uint64{c.mintFaultyOre(c.first, 10), c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0])}, oreSelection
}

func checkSharedCraftIsRefused(c *testCase) {
	inputs, oreSelection := c.mintTwoIncidents()
	c.craftShip(inputs...)
	secondPlan := c.createPlan("shared-craft", oreSelection)
	c.applyCompletely()
	_, planError := CreatePlan(c.Context(), c.operator, secondPlan.Ticket, oreSelection, func(int64) {})
	_, applyError := Apply(c.Context(), c.operator, secondPlan, func(int64) {})
	if !strings.Contains(fmt.Sprint(planError), "widen the flags") || !strings.Contains(fmt.Sprint(applyError), "widen the flags") {
		c.Fatalf("errors %v and %v, expected two refusals of the second ticket", planError, applyError)
	}
	c.selection.ItemTypes = []uint32{c.blueprint, c.ore}
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

func checkLaterSharedCraftIsDeferred(c *testCase) {
	inputs, oreSelection := c.mintTwoIncidents()
	for ticket, selection := range map[string]Selection{c.Name(): c.selection, "later-shared-craft": oreSelection} {
		c.registerTicket(ticket, selection)
	}
	c.craftShip(inputs...)
	c.expectDeferrals(2, "also has faulty units of ticket")
}
