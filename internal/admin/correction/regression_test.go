package correction

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// applyCompletely applies a new plan, and requires that nothing is due afterwards.
func (c *testCase) applyCompletely() {
	c.Helper()
	if result := c.applyPlan(c.createOwnPlan()); len(result.Failures) > 0 || len(result.Remainder.Steps) > 0 {
		c.Fatalf("the failures are %v and the steps %+v are due, expected none", result.Failures, result.Remainder.Steps)
	}
}

func checkConcurrentTickets(c *testCase) {
	c.call(newTransaction(c.first, "bounty").SetReason(c.selection.Reasons[0]).MintMoney(c.first, 1, 30).MintMoney(c.second, 1, 30).Request())
	plans := []*Plan{c.createPlan("concurrent-0", c.selection), c.createPlan("concurrent-1", c.selection)}
	errs := make([]error, len(plans))
	var traces, runs sync.WaitGroup
	traces.Add(len(plans))
	for index, plan := range plans {
		// Neither run continues until both have traced the feed.
		waitForTraces := sync.OnceFunc(func() { traces.Done(); traces.Wait() })
		runs.Go(func() { _, errs[index] = Apply(c.Context(), c.operator, plan, func(int64) { waitForTraces() }) })
	}
	runs.Wait()
	c.expectState("0/10000 0/10000 0/10000")
	winner := slices.Index(errs, nil)
	if winner < 0 || !strings.Contains(fmt.Sprint(errs[1-winner]), "may have the same mints") {
		c.Fatalf("errors %v, expected one success and one refusal", errs)
	}
	if steps := c.createPlan(plans[winner].Ticket, c.selection).Steps; len(steps) != 0 {
		c.Fatalf("the steps %+v are due, expected none", steps)
	}
}

func checkRegistrationRefusesAnotherTicket(c *testCase) {
	c.mintFaultyOre(c.first, 10)
	otherPlan := c.createPlan("unregistered", c.selection)
	registered, err := newTrace(c.operator, c.Name(), c.selection)
	c.requireNoError(err)
	c.requireNoError((&applier{trace: registered}).registerSelection(c.Context()))
	if _, err := Apply(c.Context(), c.operator, otherPlan, func(int64) {}); !strings.Contains(fmt.Sprint(err), "may have the same mints") {
		c.Fatalf("error %v, expected the refusal of the second ticket", err)
	}
	c.expectState("10/10000 0/10000 0/10000")
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// craftShip burns the stacks inputs of the first account, and returns the ID of the ship.
func (c *testCase) craftShip(inputs ...uint64) uint64 {
	craft := newTransaction(c.first, "craft")
	for _, itemID := range inputs {
		craft.BurnStack(c.first, itemID)
	}
	return c.call(craft.MintItem(client.Stack{Type: c.ship, Quantity: 1}, client.Destination{Account: c.first}).Request()).Action.CreatedItemIds[0]
}

func checkWiderFlagsChargeInputsBack(c *testCase) {
	ore := c.mintFaultyOre(c.second, 10)
	c.call(newTransaction(c.second, "trade").MoveItem(c.second, ore, client.Destination{Account: c.first}).Pay(c.first, c.second, 1, 1000).Request())
	c.craftShip(ore, c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	c.selection.ItemTypes = []uint32{c.blueprint}
	c.applyCompletely()
	c.expectState("10/9000 0/11000 0/10000")
	// The restored stack gets 5 faulty and 3 clean units.
	restored := c.listItems(c.first)[0].Id
	c.call(newTransaction(c.first, "stack").MergeItems(c.first, restored, c.mintFaultyOre(c.first, 5)).MergeItems(c.first, restored, c.mintStack(c.first, c.ore, 3, 0)).Request())
	c.selection.ItemTypes = []uint32{c.blueprint, c.ore}
	c.applyCompletely()
	c.expectState("3/10000 0/10000 0/10000")
}

func checkConsumedOutputChargesInputsBack(c *testCase) {
	ore := client.Stack{Type: c.ore, Quantity: 10, Attributes: []byte("grade=2")}
	ship := c.craftShip(c.call(client.NewLoot(client.Party{Account: c.first}, ore).Request()).Action.CreatedItemIds[0], c.mintStack(c.first, c.blueprint, 1, c.selection.Reasons[0]))
	plan := c.createOwnPlan()
	c.call(newTransaction(c.first, "gift").MoveItem(c.first, ship, client.Destination{Account: c.second}).Request())
	c.applyPlan(plan)
	c.call(newTransaction(c.second, "consume").BurnStack(c.second, ship).Request())
	gift := c.call(newTransaction(c.first, "gift").SplitItem(c.first, c.listItems(c.first)[0].Id, 4, client.Destination{Account: c.third}).Request()).Action.CreatedItemIds[0]
	// Ore with other attributes is not charged back.
	c.mintStack(c.first, c.ore, 100, 0)
	if steps := c.applyPlan(c.createOwnPlan()).Remainder.Steps; len(steps) != 1 || len(steps[0].ItemChargebacks) != 1 || steps[0].ItemChargebacks[0].Quantity != 4 {
		c.Fatalf("the steps %+v are due, expected the 4 units that account %d lacked", steps, c.first)
	}
	c.expectState("100/10000 0/10000 4/10000")
	c.call(newTransaction(c.third, "gift").MoveItem(c.third, gift, client.Destination{Account: c.first}).Request())
	c.applyCompletely()
	c.expectState("100/10000 0/10000 0/10000")
}

func checkVendorPurchaseIsRefunded(c *testCase) {
	purchase := newTransaction(c.first, "vendor").SetReason(c.selection.Reasons[0]).BurnMoney(c.first, 1, 500)
	bought := c.call(purchase.MintItem(client.Stack{Type: c.ore, Quantity: 10}, client.Destination{Account: c.first}).Request()).Action.CreatedItemIds[0]
	c.call(newTransaction(c.first, "consume").BurnItem(c.first, bought, 2).Request())
	c.applyCompletely()
	c.expectState("0/9900 0/10000 0/10000")
}

func checkLoweredHoldingIsSpared(c *testCase) {
	c.mintFaultyOre(c.first, 10)
	c.mintFaultyOre(c.first, 10)
	plan := c.createOwnPlan()
	spared := &plan.Steps[0].Burns[0].Holdings[0]
	spared.Quantity = 4
	c.applyPlan(plan)
	if items := c.listItems(c.first); len(items) != 1 || items[0].Id != uint64(spared.ItemID) || items[0].Quantity != 6 {
		c.Fatalf("the account has %v, expected 6 units in item %d", items, spared.ItemID)
	}
}

func checkEndCanBeAdded(c *testCase) {
	reason := c.selection.Reasons[0]
	mintBounty := func(account uint64, kind string, reason uint32) int64 {
		return c.call(newTransaction(account, kind).SetReason(reason).MintMoney(account, 1, 100).Request()).Timestamp
	}
	mintTimestamp := mintBounty(c.first, "bounty", reason)
	c.call(newTransaction(c.first, "gift").Pay(c.first, c.second, 1, 10_100).Request())
	c.applyPlan(c.createOwnPlan())
	later := Selection{StartTimestamp: mintBounty(c.third, "quest", 0), Kinds: []string{"quest"}}
	c.applyPlan(c.createPlan("later-incident", later))
	if _, err := CreatePlan(c.Context(), c.operator, c.Name(), c.selection, func(int64) {}); !strings.Contains(fmt.Sprint(err), "--until") {
		c.Fatalf("error %v, expected a refusal that suggests --until", err)
	}
	c.mintFunds(500, c.first)
	c.selection.EndTimestamp = later.StartTimestamp
	c.applyCompletely()
	c.expectState("0/400 0/20100 0/10000")
	c.selection.EndTimestamp = mintTimestamp
	if _, err := CreatePlan(c.Context(), c.operator, c.Name(), c.selection, func(int64) {}); !strings.Contains(fmt.Sprint(err), "or wider ones") {
		c.Fatalf("error %v, expected the refusal of an end that excludes a corrected mint", err)
	}
}

func checkLaterStartIsRefused(c *testCase) {
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 300).Request())
	c.applyCompletely()
	later := c.selection
	later.StartTimestamp = c.mintFunds(1, c.third+1)
	c.call(c.newSale(c.mintFaultyOre(c.first, 10), 300).Request())
	_, planError := CreatePlan(c.Context(), c.operator, c.Name(), later, func(int64) {})
	// An earlier release has written such a plan.
	plan := c.createOwnPlan()
	plan.Selection = later
	_, applyError := Apply(c.Context(), c.operator, plan, func(int64) {})
	for _, err := range []error{planError, applyError} {
		if !strings.Contains(fmt.Sprint(err), "or wider ones") {
			c.Fatalf("error %v, expected the refusal of the later start", err)
		}
	}
	c.expectState("0/10300 10/9700 0/10000")
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// A new trace would read the whole feed between the read of the registration count and its increment, which others then win.
func checkRepeatedRegistrationKeepsItsTrace(c *testCase) {
	other, otherTicket := c.selection, c.Name()+"-other"
	other.Reasons = []uint32{c.selection.Reasons[0] + 1}
	own, err := newTrace(c.operator, c.Name(), c.selection)
	c.requireNoError(err)
	registerOther := func() *trace {
		c.registerTicket(otherTicket, other)
		c.requireNoError(own.catchUp(c.Context(), func(int64) {}))
		return own.otherTraces[tickets.Fold(otherTicket)]
	}
	first, repeated := registerOther(), registerOther()
	other.Reasons = append(other.Reasons, other.Reasons[0]+1)
	if widened := registerOther(); first == nil || repeated != first || widened == first {
		c.Fatalf("the traces of the first, the repeated and the wider registration are %p, %p and %p, expected a new one only for the last", first, repeated, widened)
	}
}

func checkEmptyPlanReservesNothing(c *testCase) {
	c.applyCompletely()
	itemID, other := c.mintSharedStack()
	c.call(newTransaction(c.first, "gift").SplitItem(c.first, itemID, 50, client.Destination{Account: c.second}).Request())
	otherPlan := c.createPlan(c.Name()+"-other", other)
	c.registerTicket(otherPlan.Ticket, other)
	c.expectRefusal(c.Name(), c.selection)
	other.Reasons = slices.Concat(other.Reasons, c.selection.Reasons)
	c.applyPlan(c.createPlan(otherPlan.Ticket, other))
	c.expectState("0/10000 0/10000 0/10000")
}

func checkHashedItemListCanBeExtended(c *testCase) {
	const itemCount = maxStoredItemCount + 6
	loot := client.NewLoot(client.Party{Account: c.first}, slices.Repeat([]client.Stack{{Type: c.ore, Quantity: 1}}, itemCount)...).SetReason(c.selection.Reasons[0])
	var itemIDs []ID
	for _, itemID := range slices.Backward(c.call(loot.Request()).Action.CreatedItemIds) {
		itemIDs = append(itemIDs, ID(itemID))
	}
	for _, listedCount := range []int{maxStoredItemCount + 1, maxStoredItemCount + 2, maxStoredItemCount + 5} {
		c.selection.ItemIDs = itemIDs[:listedCount]
		c.applyCompletely()
		c.expectUnits(c.first, c.ore, int64(itemCount-listedCount))
	}
	c.selection.ItemIDs = itemIDs[1:]
	if _, err := CreatePlan(c.Context(), c.operator, c.Name(), c.selection, func(int64) {}); !strings.Contains(fmt.Sprint(err), "after the earlier ones") {
		c.Fatalf("error %v, expected the refusal of a list without the first item", err)
	}
}

// Release 57a4dd7e has accepted the ticket for a second interval.
func checkRegisteredLaterStartContinues(c *testCase) {
	c.registerTicket(c.Name(), c.selection)
	c.selection.StartTimestamp = c.mintFunds(1, c.third+1)
	accepted, err := newTrace(c.operator, c.Name(), c.selection)
	c.requireNoError(err)
	accepted.earlierTickets = map[tickets.ID]earlierTicket{}
	c.requireNoError((&applier{trace: accepted}).registerSelection(c.Context()))
	c.call(newTransaction(c.first, "consume").BurnItem(c.first, c.mintFaultyOre(c.first, 10), 1).Request())
	c.applyCompletely()
	c.expectState("0/10000 0/10000 0/10000")
}

// A closed client fails the listing, as an unreachable archive does.
func checkUnreadableEarlierTicketsAreSkipped(c *testCase) {
	closed := c.dialRole("operator")
	closed.Close()
	own, err := newTrace(closed, c.Name(), c.selection)
	c.requireNoError(err)
	c.requireNoError(own.loadEarlierTickets(c.Context()))
	if warnings, err := own.listWarnings(c.Context()); err != nil || len(warnings) != 1 {
		c.Fatalf("the warnings are %q (error %v), expected one", warnings, err)
	}
	if own.claimRemainder(claimKey{}, remainder{1, 2}); own.loadEarlierTickets(c.Context()) == nil {
		c.Fatal("a trace with a divided stack has ignored the earlier tickets, expected an error")
	}
}
