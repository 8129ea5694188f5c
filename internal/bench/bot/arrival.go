package bot

import (
	"fmt"
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const (
	// maxSetupCount bounds a process's concurrent arrivals before the run. Nothing bounds the
	// arrivals after a failure, because that surge is what the fault workloads measure.
	maxSetupCount     = 4096
	inventoryPageSize = 1000
)

// arrival brings an account under an instance's lease: a checkout, then its inventory unless the
// model came with a jump, and before the run its first orders. Then the player takes a seat.
type arrival struct {
	host   *host
	player *player
	// roster is nil for the instance's own location.
	roster *roster
	// kind is that of the checkout: Login, Jump, SetupCheckout or ReclaimCheckout.
	kind workload.Kind
	// isStartup is set if the instance does not play until this arrival has ended.
	isStartup bool
	// orderCount is the number of orders left to place, for bidCommodity if that is not 0.
	orderCount   int
	bidCommodity uint32
	// wreckIndexes maps a wreck's ID to its index in host.wrecks while a location is being read.
	wreckIndexes map[uint64]int
}

// addStartupArrival queues an account that the instance needs before it plays.
func (h *host) addStartupArrival(joining *player, destination *roster) *arrival {
	added := &arrival{host: h, player: joining, roster: destination, kind: workload.SetupCheckout, isStartup: true}
	if h.spec.Replacement != nil {
		added.kind = workload.ReclaimCheckout
	}
	h.waitingArrivals = append(h.waitingArrivals, added)
	h.startupCount++
	return added
}

func (h *host) beginWaitingArrivals() {
	for len(h.waitingArrivals) > 0 && h.pendingCount < maxPendingCount/2 {
		next := h.waitingArrivals[0]
		if next.kind == workload.SetupCheckout && h.activeArrivalCount >= maxSetupCount {
			return
		}
		h.waitingArrivals = h.waitingArrivals[1:]
		next.begin(0)
	}
}

// addPlayer counts account as one of the instance's players and returns its empty model.
func (h *host) addPlayer(account uint64) *player {
	h.onlineAccounts[account] = struct{}{}
	h.population++
	return &player{account: account}
}

func (h *host) removePlayer(leaving *player) {
	if leaving.roster == &h.players {
		h.population--
	}
	leaving.roster.remove(leaving)
}

// chooseLoginOrLogout keeps the population near the number of seats.
func (h *host) chooseLoginOrLogout() workload.Kind {
	if h.population < h.seatCount || (h.population == h.seatCount && h.drawChance(0.5)) {
		return workload.Login
	}
	return workload.Logout
}

func (h *host) tryLogin() bool {
	location := &h.world.Locations[h.locationIndex]
	account := location.FirstPlayer + h.random.Uint64N(uint64(location.PlayerCount))
	if _, isOnline := h.onlineAccounts[account]; isOnline {
		return false
	}
	(&arrival{host: h, player: h.addPlayer(account), roster: &h.players, kind: workload.Login}).begin(0)
	return true
}

// tryLogout, like tryJump, needs a player with no action in flight, which the ledger would fence.
func (h *host) tryLogout(leaving *player) bool {
	if leaving.pendingCount > 0 || len(h.players.players) <= 2 {
		return false
	}
	h.removePlayer(leaving)
	c := h.beginAction(workload.Logout, leaving)
	h.builder.action.Body = &h.builder.releaseBody
	c.submit()
	return true
}

// tryJump takes over a player from the fuller of two other instances.
func (h *host) tryJump() bool {
	origin, alternative := h.drawInstance(), h.drawInstance()
	if alternative.population-alternative.seatCount > origin.population-origin.seatCount {
		origin = alternative
	}
	if origin == h || len(origin.players.players) <= max(2, origin.seatCount/2) {
		return false
	}
	jumper := origin.players.draw(h.random)
	if jumper.pendingCount > 0 {
		return false
	}
	origin.removePlayer(jumper)
	h.beginJump(jumper)
	if h.drawRace(h.world.Actions.Jump.RaceFraction) {
		rival := h.drawInstance()
		rival.beginJump(jumper)
		h.rivals = append(h.rivals, rival)
	}
	return true
}

func (h *host) beginJump(jumper *player) {
	h.population++
	(&arrival{host: h, player: jumper, roster: &h.players, kind: workload.Jump}).begin(jumper.epoch)
}

func (a *arrival) begin(replaceEpoch uint64) {
	a.host.activeArrivalCount++
	a.sendCheckout(replaceEpoch)
}

func (a *arrival) submit(c *call) {
	c.arrival = a
	c.submit()
}

func (a *arrival) sendCheckout(replaceEpoch uint64) {
	h := a.host
	h.builder.beginAction(h.session, a.player.account)
	h.builder.setCheckout(replaceEpoch)
	a.submit(h.newCall(a.kind, a.player.account))
}

func (a *arrival) sendInventoryRead(afterItemID uint64) {
	kind := workload.SetupCall
	switch a.kind {
	case workload.Login:
		kind = workload.ReadLoginInventory
	case workload.ReclaimCheckout:
		kind = workload.ReclaimInventory
	}
	a.host.builder.beginRead()
	query := a.host.builder.addAccountQuery(a.player.account)
	query.Wallets, query.ItemLimit, query.AfterItemId = true, inventoryPageSize, afterItemID
	if a.roster == nil {
		for index := range a.host.claimHolders {
			query.ClaimKeys = append(query.ClaimKeys, uint64(index+1))
		}
	}
	a.submit(a.host.newCall(kind, a.player.account))
}

func (a *arrival) sendInitialOrder() {
	a.orderCount--
	var c *call
	if a.bidCommodity != 0 {
		c = a.host.buildBid(workload.SetupCall, a.bidCommodity, a.player)
	} else {
		c = a.host.buildOrder(workload.SetupCall, a.player, false)
	}
	if c == nil {
		a.placeOrdersOrSeat()
		return
	}
	a.submit(c)
}

func (a *arrival) continueAtNextTick(step func()) { a.host.deferred = append(a.host.deferred, step) }

// advance handles the result of one of the arrival's calls.
func (a *arrival) advance(c *call, failure *meridianv1.Error, response *meridianv1.Response) {
	isForced := a.kind == workload.SetupCheckout || a.kind == workload.ReclaimCheckout
	switch {
	case isForced && failure.GetCode() == meridianv1.Code_CODE_LEASE_HELD:
		epoch := failure.CurrentEpoch
		a.continueAtNextTick(func() { a.sendCheckout(epoch) })
	case c.Outcome != Succeeded:
		if isForced {
			a.host.fail(fmt.Errorf("%v of account %d: %v: %s", c.Kind, c.Actor, failure.GetCode(), failure.GetMessage()))
		} else {
			a.host.population--
		}
		a.end()
	case c.Kind == a.kind:
		a.player.epoch = response.Action.Epoch
		if a.kind == workload.Jump {
			a.placeOrdersOrSeat()
		} else {
			a.continueAtNextTick(func() { a.sendInventoryRead(0) })
		}
	case response.Read != nil:
		view := response.Read.Accounts[0]
		c.ItemCount = uint16(min(a.loadInventory(view), math.MaxUint16))
		if !view.HasMoreItems {
			a.placeOrdersOrSeat()
			return
		}
		lastItemID := view.Items[len(view.Items)-1].Id
		a.continueAtNextTick(func() { a.sendInventoryRead(lastItemID) })
	default:
		c.applyOrderResult(response.Action)
		a.placeOrdersOrSeat()
	}
}

// loadInventory adds a page of the account to the model and returns its number of checked-out items.
func (a *arrival) loadInventory(view *meridianv1.AccountView) (itemCount int) {
	loaded := a.player
	loaded.funds = findBalance(view)
	for _, claim := range view.Claims {
		a.host.claimHolders[claim.Key-1] = uint32(claim.Holder)
	}
	if loaded.stacks == nil {
		loaded.stacks = make([]stack, 0, len(view.Items)+16)
	}
	for _, item := range view.Items {
		if !item.CheckedOut {
			continue
		}
		itemCount++
		found := newStack(item)
		switch {
		case item.Type == workload.ContainerType:
			loaded.containers = append(loaded.containers, item.Id)
		case item.Type == workload.WreckType:
			a.findWreck(item.Id)
		case a.roster == nil:
			container := a.findWreck(item.ContainerId)
			container.stacks = append(container.stacks, found)
		default:
			loaded.stacks = append(loaded.stacks, found)
		}
	}
	return itemCount
}

// findWreck returns the location's wreck with wreckID, which it adds if necessary.
func (a *arrival) findWreck(wreckID uint64) *wreck {
	index, isKnown := a.wreckIndexes[wreckID]
	if !isKnown {
		index = len(a.host.wrecks)
		a.wreckIndexes[wreckID] = index
		a.host.wrecks = append(a.host.wrecks, wreck{id: wreckID})
	}
	return &a.host.wrecks[index]
}

func (a *arrival) placeOrdersOrSeat() {
	if a.orderCount > 0 && a.kind == workload.SetupCheckout {
		a.continueAtNextTick(a.sendInitialOrder)
		return
	}
	if a.roster != nil {
		a.roster.add(a.player)
	}
	a.end()
}

func (a *arrival) end() {
	a.host.activeArrivalCount--
	if a.isStartup {
		a.host.startupCount--
	}
}
