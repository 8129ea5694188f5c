package correction

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random and the arbitrary histories")
	seedCount = flag.Uint64("seed-count", 88, "the number of random histories, and eight times that of the arbitrary ones")
)

// randomActions has the actions by name. Each history has the first line of profiles, and a further one.
var randomActions = map[string]func(*randomHistory){
	"loot": (*randomHistory).mintFaultyStack, "sale": (*randomHistory).sellUnits, "merge": (*randomHistory).mergeStacks,
	"gift": (*randomHistory).giveUnits, "consumption": (*randomHistory).consumeUnits, "bounty": (*randomHistory).mintFaultyMoney,
	"counterpayment": (*randomHistory).sellWithCounterpayment, "tax": (*randomHistory).sellWithTax, "barter": (*randomHistory).barterStacks,
	"container": (*randomHistory).sellLoadedShip, "book": (*randomHistory).tradeInBook, "exchange": (*randomHistory).offerExchange,
	"vendor": (*randomHistory).sellToVendor, "bundle": (*randomHistory).sellBundleToVendor, "overpayment": (*randomHistory).sellToFaultyVendor,
	"purchase": (*randomHistory).buyFromFaultyVendor, "craft": (*randomHistory).craftItems, "job": (*randomHistory).runJob,
	"courier": (*randomHistory).shipByCourier, "third-account-payment": (*randomHistory).mintAtThirdAccountCost,
	"indirect-trade": (*randomHistory).tradeIndirectly, "upgrade": (*randomHistory).upgradeShip,
}

// profiles keeps most histories to a few kinds of action, since each further kind widens the oracle's bounds. "incidents" adds a
// second ticket, "later-incident" one that starts after the registration of the first, "item-list" an unrelated one at the end, and "*" a random half of all actions.
var profiles = []string{
	"loot sale merge",
	"incidents merge sale", "incidents overpayment", "job job consumption", "bundle", "overpayment", "courier", "counterpayment", "container", "book",
	"*", "*", "incidents *", "incidents *", "incidents *",
	"third-account-payment", "indirect-trade", "upgrade", "item-list craft overpayment", "item-list *", "later-incident craft", "later-incident *",
}

const randomActionCount = 40

// seedsPerCluster bounds the number of earlier tickets that each plan traces.
const seedsPerCluster = 22

// randomHistory has its own accounts and tickets. Only two players get faulty mints and gifts, so the bounds of the others are narrow.
type randomHistory struct {
	oracle
	// mayShareUnits is true once actions follow the registration of two tickets.
	mayShareUnits        bool
	random               *rand.Rand
	players              []uint64
	feeRecipient, escrow uint64
	actionNames          []string
	// selections has one element for each ticket.
	selections []Selection
	// faultyReasons has the reasons of new faulty mints. startTimestamp precedes the clean grants.
	faultyReasons  []uint32
	startTimestamp int64
}

func TestCorrectionOfRandomHistories(t *testing.T) {
	endSeed := *firstSeed + *seedCount
	for startSeed := *firstSeed; startSeed < endSeed; startSeed += seedsPerCluster {
		t.Run(fmt.Sprint("from seed ", startSeed), func(t *testing.T) {
			world := startWorld(t)
			for seed := startSeed; seed < min(startSeed+seedsPerCluster, endSeed); seed++ {
				profile := profiles[seed%uint64(len(profiles))]
				t.Run(fmt.Sprintf("seed %d %s", seed, profile), func(t *testing.T) {
					startRandomHistory(&testWorld{t, world.cluster, world.operator}, seed, profile).runProfile(profile)
				})
			}
			world.auditSupply()
		})
	}
}

func (h *randomHistory) runProfile(profile string) {
	if h.runActions(); strings.Contains(profile, "later-incident") {
		h.startLaterIncident()
		h.runActions()
	} else if h.random.IntN(3) == 0 {
		h.correctIncidents(false)
		h.mayShareUnits = len(h.selections) > 1
		h.runActions()
	}
	if h.correctIncidents(slices.Contains(h.actionNames, "book")); strings.Contains(profile, "item-list") {
		h.applyItemListTicket(h.players[0], h.startTimestamp)
		h.correctIncidents(false)
	}
}

func (h *randomHistory) getTicket(index int) string { return fmt.Sprintf("%d-%d", h.escrow, index) }

// startLaterIncident registers the first ticket with all its units still due, and adds a selection that starts afterwards.
func (h *randomHistory) startLaterIncident() {
	h.registerTicket(h.getTicket(0), h.selections[0])
	later := h.selections[0]
	later.StartTimestamp, later.Reasons = h.mintFunds(1, h.players[0]), []uint32{faultyReason + 1}
	h.selections, h.faultyReasons = append(h.selections, later), later.Reasons
}

func startRandomHistory(world *testWorld, seed uint64, profile string) *randomHistory {
	base := 10 * (seed + 1)
	h := &randomHistory{
		oracle: oracle{testWorld: world, accounts: map[uint64]*modelAccount{}}, random: rand.New(rand.NewPCG(seed, 0)),
		players: []uint64{base, base + 1, base + 2, base + 3, base + 4}, feeRecipient: base + 5, escrow: base + 6,
	}
	for account := base; account <= h.escrow; account++ {
		h.accounts[account] = &modelAccount{}
	}
	h.actionNames = strings.Fields(profiles[0] + " " + profile)
	for _, name := range slices.Sorted(maps.Keys(randomActions)) {
		if strings.Contains(profile, "*") && h.random.IntN(2) == 0 {
			h.actionNames = append(h.actionNames, name)
		}
	}
	h.actionNames = slices.DeleteFunc(h.actionNames, func(name string) bool { return randomActions[name] == nil })
	h.startTimestamp, h.faultyReasons = h.mintFunds(1, h.players[0]), []uint32{faultyReason}
	for _, player := range h.players {
		h.mintStacks(newTransaction(player, "grant"), player, false, client.Stack{Type: oreType, Quantity: 200}, client.Stack{Type: alloyType, Quantity: 100}, client.Stack{Type: shipType, Quantity: 1})
	}
	selection := Selection{
		StartTimestamp: h.mintFunds(1<<40, h.players...), Reasons: []uint32{faultyReason}, ItemTypes: []uint32{oreType, shipType}, Currencies: []uint32{1},
		CraftKinds: []string{"craft", "vendor", "job_start", "job_delivery"},
	}
	if h.selections = []Selection{selection}; strings.Contains(profile, "incidents") {
		selection.Reasons = []uint32{faultyReason + 1}
		h.selections, h.faultyReasons = append(h.selections, selection), append(h.faultyReasons, faultyReason+1)
	}
	return h
}

func (h *randomHistory) runActions() {
	// Short histories have fewer conflicts between the tickets.
	for range 5 + h.random.IntN(randomActionCount) {
		h.stacks = slices.DeleteFunc(h.stacks, func(stack *modelStack) bool { return stack.quantity == 0 })
		randomActions[h.actionNames[h.random.IntN(len(h.actionNames))]](h)
	}
}

// correctIncidents applies each ticket. If the second is refused, it widens the first, as the error advises.
func (h *randomHistory) correctIncidents(leavesOrder bool) {
	before := h.observeAccounts()
	if stack := h.drawStack(0, oreType); leavesOrder && stack != nil {
		h.placeSellOrder(stack, stack.quantity)
	}
	for appliedCount := 0; appliedCount < len(h.selections); appliedCount++ {
		index := appliedCount
		if h.selections[len(h.selections)-1].StartTimestamp > h.selections[0].StartTimestamp {
			// The later incident is corrected while the units of the first are due.
			index = 1 - appliedCount
		}
		plan, err := CreatePlan(h.Context(), h.operator, h.getTicket(index), h.selections[index], func(int64) {})
		if index == 1 && strings.Contains(fmt.Sprint(err), "widen the flags") {
			h.selections[0].Reasons = slices.Concat(h.selections[0].Reasons, h.selections[1].Reasons)
			h.selections, appliedCount = h.selections[:1], -1
			continue
		}
		h.requireNoError(err)
		// Units that two registered tickets come to share are deferred, and the plan names the other ticket.
		if h.mayShareUnits && slices.ContainsFunc(plan.Deferrals, func(deferral Deferral) bool { return strings.Contains(deferral.Reason, "of ticket") }) {
			h.mayDeferAll, h.mayKeepGain = true, true
		}
		if result := h.applyPlan(plan); len(result.Failures) > 0 || len(result.Remainder.Steps) > 0 {
			h.Errorf("the failures are %v and the steps %+v are due, expected none", result.Failures, result.Remainder.Steps)
		}
		if len(plan.Steps) == 0 {
			// A plan without steps registers nothing, but a later one of the first ticket must not be refused.
			h.registerTicket(plan.Ticket, plan.Selection)
		}
	}
	h.closeOrders(slices.Sorted(maps.Keys(h.accounts))...)
	h.checkCorrection(before, h.observeAccounts())
}

// drawStack returns a stack of account, or with 0 of any player, that has one of itemTypes if any is given. It prefers faulty stacks, and may return nil.
func (h *randomHistory) drawStack(account uint64, itemTypes ...uint32) *modelStack {
	var candidates []*modelStack
	for _, stack := range h.stacks {
		if stack.quantity == 0 || stack.account == h.escrow || account != 0 && stack.account != account || len(itemTypes) > 0 && !slices.Contains(itemTypes, stack.itemType) {
			continue
		}
		if candidates = append(candidates, stack); stack.isFaulty() {
			candidates = append(candidates, stack, stack, stack)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[h.random.IntN(len(candidates))]
}

func (h *randomHistory) drawOtherPlayer(account uint64) uint64 {
	return h.players[(slices.Index(h.players, account)+1+h.random.IntN(len(h.players)-1))%len(h.players)]
}

func (h *randomHistory) drawQuantity(stack *modelStack) int64 {
	if h.random.IntN(3) == 0 {
		return stack.quantity
	}
	return 1 + h.random.Int64N(stack.quantity)
}

func (h *randomHistory) drawFaultyReason() uint32 {
	return h.faultyReasons[h.random.IntN(len(h.faultyReasons))]
}

// mintStacks adds the mints of stacks to transaction, commits it, and returns them.
func (h *randomHistory) mintStacks(transaction *client.Transaction, account uint64, isFaulty bool, stacks ...client.Stack) []*modelStack {
	for _, stack := range stacks {
		transaction.MintItem(stack, client.Destination{Account: account})
	}
	return h.addMintedStacks(h.call(transaction.Request()).Action, account, isFaulty, stacks)
}

func (h *randomHistory) addMintedStacks(result *meridianv1.ActionResult, account uint64, isFaulty bool, stacks []client.Stack) (minted []*modelStack) {
	for index, stack := range stacks {
		minted = append(minted, &modelStack{id: result.CreatedItemIds[index], account: account, itemType: stack.Type, quantity: stack.Quantity})
		if !isFaulty {
			minted[index].cleanQuantity = stack.Quantity
		}
	}
	h.stacks = append(h.stacks, minted...)
	return minted
}

// sendUnits adds the transfer of quantity units of stack to transaction, commits it, and returns the recipient's stack.
func (h *randomHistory) sendUnits(transaction *client.Transaction, stack *modelStack, quantity int64, recipient uint64) *modelStack {
	if quantity == stack.quantity {
		h.call(transaction.MoveItem(stack.account, stack.id, client.Destination{Account: recipient}).Request())
		stack.account = recipient
		return stack
	}
	sent := stack.removeUnits(quantity)
	sent.id = h.call(transaction.SplitItem(stack.account, stack.id, quantity, client.Destination{Account: recipient}).Request()).Action.CreatedItemIds[0]
	sent.account, h.stacks = recipient, append(h.stacks, sent)
	return sent
}
