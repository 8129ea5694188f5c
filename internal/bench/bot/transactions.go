package bot

import (
	"math"
	"slices"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// mintStacks adds count new stacks for the call's actor.
func (h *host) mintStacks(c *call, count int) {
	builder, containerID := h.builder, c.receiver.drawContainer(h.random)
	for range count {
		start := len(builder.attributes)
		builder.attributes = h.world.AppendAttributes(builder.attributes, h.random)
		minted := stack{
			quantity: h.world.World.StackQuantity.Draw(h.random), itemType: h.world.DrawCommodity(h.random),
			hasAttributes: len(builder.attributes) > start,
		}
		builder.mintItem(c.Actor, minted, builder.attributes[start:], containerID)
		c.gained = append(c.gained, minted)
	}
	h.itemSurplus += count
}

// burnStacks burns count random stacks of owner.
func (h *host) burnStacks(owner *player, count int) {
	for range count {
		h.builder.burnItem(owner.account, owner.takeStack(h.random).id, 0)
	}
	h.itemSurplus -= count
}

func (h *host) sendLoot(actor *player) {
	parameters := &h.world.Actions.Loot
	c := h.beginTransaction(workload.Loot, actor, nil)
	h.mintStacks(c, h.drawCount(&parameters.ItemCount))
	if h.drawChance(parameters.BountyFraction) {
		bounty := h.drawAmount()
		h.builder.mintMoney(actor.account, bounty)
		if tax := int64(float64(bounty) * parameters.TaxFraction); tax > 0 {
			c.OtherAccount = h.world.DrawCorporation(h.random)
			h.builder.pay(actor.account, c.OtherAccount, tax)
		}
	}
	c.submit()
}

func (h *host) tryTrade(seller, buyer *player) bool {
	count, price := h.drawCount(&h.world.Actions.Trade.ItemCount), h.drawAmount()
	if seller == buyer || len(seller.stacks) < count || !buyer.spend(price) {
		return false
	}
	c := h.beginTransaction(workload.Trade, seller, buyer)
	c.receiver = buyer
	containerID := buyer.drawContainer(h.random)
	for range count {
		sold := seller.takeStack(h.random)
		if h.world.Actions.Preconditions {
			h.builder.requireStack(seller.account, sold)
		}
		h.builder.moveItem(seller.account, sold.id, buyer.account, containerID)
		c.gained = append(c.gained, sold)
	}
	h.builder.pay(buyer.account, seller.account, price)
	firstItemID := c.gained[0].id
	c.submit()
	h.sendDueTradeRead(seller, buyer, firstItemID)
	return true
}

func (h *host) tryCraft(actor *player) bool {
	parameters := &h.world.Actions.Craft
	inputCount, fee := h.drawCount(&parameters.InputCount), h.drawAmount()
	if len(actor.stacks) < inputCount || !actor.spend(fee) {
		return false
	}
	c := h.beginTransaction(workload.Craft, actor, nil)
	h.burnStacks(actor, inputCount)
	h.mintStacks(c, h.drawCount(&parameters.OutputCount))
	h.builder.burnMoney(actor.account, fee)
	c.submit()
	return true
}

// tryConsume keeps the item count level: it burns the instance's surplus of stacks, or part of one
// stack if there is no surplus.
func (h *host) tryConsume(actor *player) bool {
	if len(actor.stacks) == 0 {
		return false
	}
	c := h.beginTransaction(workload.Consume, actor, nil)
	index := h.random.IntN(len(actor.stacks))
	if h.itemSurplus > 0 || actor.stacks[index].quantity == 1 {
		h.burnStacks(actor, max(1, min(h.itemSurplus, len(actor.stacks)/2, h.world.Actions.Consume.MaxItemCount)))
	} else {
		used := removeAt(&actor.stacks, index)
		quantity := 1 + h.random.Int64N(used.quantity-1)
		h.builder.burnItem(actor.account, used.id, quantity)
		used.quantity -= quantity
		c.gained = append(c.gained, used)
	}
	c.submit()
	return true
}

// tryKill burns the victim's hull, and burns each further item or drops it into a new wreck.
func (h *host) tryKill(victim *player) bool {
	parameters := &h.world.Actions.Kill
	// The size is kept until a victim is found, so that large kills are not drawn away.
	if h.killItemCount == 0 {
		h.killItemCount = h.drawCount(&parameters.ItemCount)
	}
	if len(victim.stacks) <= h.killItemCount {
		if h.killDrawCount++; h.killDrawCount < maxDrawCount/2 || len(victim.stacks) == 0 {
			return false
		}
	}
	itemCount := min(h.killItemCount, len(victim.stacks)-1)
	h.killItemCount, h.killDrawCount = 0, 0
	c := h.beginTransaction(workload.Kill, victim, &h.location)
	h.builder.mintItem(h.location.account, stack{itemType: workload.WreckType, quantity: 1}, nil, 0)
	h.itemSurplus++
	h.burnStacks(victim, 1)
	for range itemCount {
		if !h.drawChance(parameters.DropFraction) {
			h.burnStacks(victim, 1)
			continue
		}
		dropped := victim.takeStack(h.random)
		h.builder.moveItem(victim.account, dropped.id, h.location.account, 0).ContainerOperation = 1
		c.gained = append(c.gained, dropped)
	}
	attackers := h.builder.transaction.RelatedAccounts
	for range h.drawCount(&parameters.AttackerCount) {
		attackers = append(attackers, h.world.DrawPlayer(h.random))
	}
	slices.Sort(attackers)
	h.builder.transaction.RelatedAccounts = slices.Compact(attackers)
	c.submit()
	return true
}

// tryTakeFromWreck takes several items while wrecks are plentiful, and one otherwise, which keeps
// their number level. The take that empties a wreck burns it.
func (h *host) tryTakeFromWreck(actor *player) bool {
	if len(h.wrecks) == 0 {
		return false
	}
	count := 1
	if len(h.wrecks) > h.world.Locations[h.locationIndex].CountWrecks() {
		count += h.random.IntN(h.world.Actions.TakeFromWreck.MaxItemCount)
	}
	source := removeAt(&h.wrecks, h.random.IntN(len(h.wrecks)))
	if len(source.stacks) == 0 {
		h.emptyWreckIDs = append(h.emptyWreckIDs, source.id)
		return false
	}
	count = min(count, len(source.stacks))
	if count == len(source.stacks) {
		h.emptyWreckIDs = append(h.emptyWreckIDs, source.id)
	}
	h.sendTake(actor, source, count)
	if h.drawRace(h.world.Actions.TakeFromWreck.RaceFraction) {
		h.sendTake(h.players.draw(h.random), source, count)
	}
	h.itemSurplus -= len(h.emptyWreckIDs)
	h.emptyWreckIDs = h.emptyWreckIDs[:0]
	return true
}

// sendTake moves the first count stacks of source to actor, and burns the empty wrecks.
func (h *host) sendTake(actor *player, source wreck, count int) {
	c := h.beginTransaction(workload.TakeFromWreck, actor, &h.location)
	c.gained = append(c.gained, source.stacks[:count]...)
	c.containerID, c.remaining = source.id, source.stacks[count:]
	containerID := actor.drawContainer(h.random)
	for _, taken := range c.gained {
		h.builder.moveItem(h.location.account, taken.id, actor.account, containerID)
	}
	for _, wreckID := range h.emptyWreckIDs {
		h.builder.burnItem(h.location.account, wreckID, 0)
	}
	c.submit()
}

// tryRestack splits, merges or moves a stack, each with the same probability.
func (h *host) tryRestack(actor *player) bool {
	if len(actor.stacks) == 0 {
		return false
	}
	switch h.restackCount % 3 {
	case 0:
		return h.trySplit(actor)
	case 1:
		return h.tryMerge(actor)
	}
	c := h.beginRestack(actor)
	moved := actor.takeStack(h.random)
	h.builder.moveItem(actor.account, moved.id, 0, actor.drawContainer(h.random))
	c.gained = append(c.gained, moved)
	c.submit()
	return true
}

func (h *host) beginRestack(actor *player) *call {
	h.restackCount++
	return h.beginTransaction(workload.Restack, actor, nil)
}

func (h *host) trySplit(actor *player) bool {
	index := h.random.IntN(len(actor.stacks))
	if actor.stacks[index].quantity == 1 {
		return false
	}
	c := h.beginRestack(actor)
	source := removeAt(&actor.stacks, index)
	created := source
	created.id, created.quantity = 0, 1+h.random.Int64N(source.quantity-1)
	source.quantity -= created.quantity
	h.builder.splitItem(actor.account, source.id, created.quantity, actor.drawContainer(h.random))
	c.gained = append(c.gained, source, created)
	h.itemSurplus++
	c.submit()
	return true
}

func (h *host) tryMerge(actor *player) bool {
	for firstIndex, first := range actor.stacks {
		if first.hasAttributes {
			continue
		}
		for secondIndex, second := range actor.stacks[:firstIndex] {
			if second.itemType != first.itemType || second.hasAttributes {
				continue
			}
			c := h.beginRestack(actor)
			removeAt(&actor.stacks, firstIndex)
			removeAt(&actor.stacks, secondIndex)
			h.builder.mergeItems(actor.account, first.id, second.id)
			first.quantity += second.quantity
			c.gained = append(c.gained, first)
			h.itemSurplus--
			c.submit()
			return true
		}
	}
	return false
}

// drawPayee returns another actor of the stream, or 0.
func (h *host) drawPayee(source *hostStream) uint64 {
	if source.memberCount > 0 {
		return source.firstMember + h.random.Uint64N(uint64(source.memberCount))
	} else if others := &h.drawInstance().players; len(others.players) > 0 {
		return others.draw(h.random).account
	}
	return 0
}

// tryTransfer pays the stream's hot wallet, or else another actor of the stream.
func (h *host) tryTransfer(source *hostStream, payer *player) bool {
	payee := source.hotAccount
	if payee == 0 {
		payee = h.drawPayee(source)
	}
	amount := h.drawAmount()
	if payee == 0 || payee == payer.account || !payer.spend(amount) {
		return false
	}
	c := h.beginTransaction(workload.Transfer, payer, nil)
	c.OtherAccount = payee
	h.builder.pay(payer.account, payee, amount)
	c.submit()
	return true
}

// tryPayTwo pays the stream's hot wallet and another actor of the stream in one transaction.
func (h *host) tryPayTwo(source *hostStream, payer *player) bool {
	payee, amount := h.drawPayee(source), h.drawAmount()
	if payee == 0 || payee == payer.account || !payer.spend(2*amount) {
		return false
	}
	c := h.beginTransaction(workload.PayTwo, payer, nil)
	c.OtherAccount = source.hotAccount
	h.builder.pay(payer.account, payee, amount)
	h.builder.pay(payer.account, source.hotAccount, amount)
	c.submit()
	return true
}

func (h *host) sendWithdrawal(kind workload.Kind, hotAccount, payee uint64, amount int64) {
	c := h.beginTransaction(kind, &player{account: hotAccount}, nil)
	c.OtherAccount = payee
	h.builder.pay(hotAccount, payee, amount)
	c.submit()
}

// tryMoveContainer gives a container with its contents to another member of an actor group.
func (h *host) tryMoveContainer(sender, receiver *player) bool {
	if sender == receiver || len(sender.containers) == 0 {
		return false
	}
	c := h.beginTransaction(workload.MoveContainer, sender, receiver)
	c.receiver, c.containerID = receiver, removeAt(&sender.containers, h.random.IntN(len(sender.containers)))
	h.builder.moveItem(sender.account, c.containerID, receiver.account, 0)
	c.submit()
	return true
}

// unknownHolder stands in host.claimHolders for a key with a claim in flight, or one that did not succeed.
const unknownHolder = math.MaxUint32

// tryClaim records a corporation as the holder of one of the location's keys.
func (h *host) tryClaim(actor *player) bool {
	index := h.random.Uint64N(uint64(h.world.Actions.Claim.KeysPerLocation))
	if h.claimHolders != nil && h.claimHolders[index] == unknownHolder {
		return false
	}
	c := h.beginTransaction(workload.Claim, actor, &h.location)
	c.claimIndex, c.claimHolder = uint32(index), uint32(h.world.DrawCorporation(h.random))
	if h.claimHolders != nil {
		h.builder.requireClaim(h.location.account, index+1, uint64(h.claimHolders[index]))
		h.claimHolders[index] = unknownHolder
	}
	h.builder.setClaim(h.location.account, index+1, uint64(c.claimHolder))
	c.submit()
	return true
}
