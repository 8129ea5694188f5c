package correction

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

func (h *randomHistory) mintFaultyStack() {
	player, stack := h.players[h.random.IntN(2)], client.Stack{Type: oreType, Quantity: 20 + h.random.Int64N(200)}
	if h.random.IntN(5) == 0 {
		stack = client.Stack{Type: shipType, Quantity: 1}
	}
	h.accounts[player].faultyGain += h.mintStacks(newTransaction(player, "loot").SetReason(h.drawFaultyReason()), player, true, stack)[0].getValue()
}

func (h *randomHistory) mintFaultyMoney() {
	player, amount := h.players[h.random.IntN(2)], 1+h.random.Int64N(500)
	bounty, tax := newTransaction(player, "bounty").SetReason(h.drawFaultyReason()).MintMoney(player, 1, amount), h.random.Int64N(2)*(amount/10)
	if tax > 0 {
		bounty.Pay(player, h.feeRecipient, 1, tax)
	}
	h.call(bounty.Request())
	h.accounts[player].faultyGain += amount - tax
	h.accounts[h.feeRecipient].faultyGain += tax
	h.mintedMoney += amount
}

func (h *randomHistory) mergeStacks() {
	source := h.drawStack(0, oreType, alloyType, ammunitionType)
	if source != nil {
		h.mergeInto(h.drawStack(source.account, source.itemType), source)
	}
}

func (h *randomHistory) mergeInto(target, source *modelStack) {
	if target == nil || target == source {
		return
	}
	h.call(newTransaction(source.account, "stack").MergeItems(source.account, target.id, source.id).Request())
	merged := source.removeUnits(source.quantity)
	target.quantity, target.cleanQuantity = target.quantity+merged.quantity, target.cleanQuantity+merged.cleanQuantity
	target.mayBeDeferred = target.mayBeDeferred || merged.mayBeDeferred
}

func (h *randomHistory) consumeUnits() {
	if stack := h.drawStack(0); stack != nil {
		consumed := stack.removeUnits(1 + h.random.Int64N(min(stack.quantity, 20)))
		h.call(newTransaction(stack.account, "consume").BurnItem(stack.account, stack.id, consumed.quantity).Request())
		h.mayKeepGain = h.mayKeepGain || consumed.isFaulty()
	}
}

func (h *randomHistory) giveUnits() {
	index := h.random.IntN(2)
	if stack := h.drawStack(h.players[index]); stack != nil {
		given := h.sendUnits(newTransaction(stack.account, "gift"), stack, h.drawQuantity(stack), h.players[1-index])
		h.recordOneSidedValue(h.players[index], given.account, given.getValue())
	}
}

// runSale sells random units at their value. addTerms adds further operations, and returns what the buyer pays beyond the value.
func (h *randomHistory) runSale(addTerms func(trade *client.Transaction, seller, buyer uint64, value int64) int64) {
	stack := h.drawStack(0)
	if stack == nil {
		return
	}
	seller, buyer, quantity := stack.account, h.drawOtherPlayer(stack.account), h.drawQuantity(stack)
	trade, value := newTransaction(seller, "trade"), quantity*unitValues[stack.itemType]
	h.sendUnits(trade.Pay(buyer, seller, 1, value+addTerms(trade, seller, buyer, value)), stack, quantity, buyer)
	h.allowRounding(2, seller, buyer)
}

func (h *randomHistory) sellUnits() {
	h.runSale(func(*client.Transaction, uint64, uint64, int64) int64 { return 0 })
}

func (h *randomHistory) sellWithCounterpayment() {
	h.runSale(func(trade *client.Transaction, seller, buyer uint64, _ int64) int64 {
		amount := 1 + h.random.Int64N(100_000)
		trade.Pay(seller, buyer, 1, amount)
		return amount
	})
}

func (h *randomHistory) sellWithTax() {
	h.runSale(func(trade *client.Transaction, seller, buyer uint64, value int64) int64 {
		if tax := value / 10; tax > 0 {
			trade.Pay(seller, h.feeRecipient, 1, tax).BurnMoney(buyer, 1, tax)
			h.recordOneSidedValue(seller, h.feeRecipient, tax)
			h.recordOneSidedValue(buyer, 0, tax)
		}
		return 0
	})
}

func (h *randomHistory) barterStacks() {
	first, second := h.drawStack(0), h.drawStack(0)
	if first == nil || first.account == second.account {
		return
	}
	trade := newTransaction(first.account, "trade").Pay(first.account, second.account, 1, second.getValue()).Pay(second.account, first.account, 1, first.getValue())
	firstOwner := first.account
	h.sendUnits(trade.MoveItem(second.account, second.id, client.Destination{Account: firstOwner}), first, first.quantity, second.account)
	second.account = firstOwner
	h.allowDeferral(first, second)
}

func (h *randomHistory) sellLoadedShip() {
	ship := h.drawStack(0, shipType)
	if ship == nil || ship.quantity > 1 {
		return
	}
	seller, buyer, cargo := ship.account, h.drawOtherPlayer(ship.account), h.drawStack(ship.account, oreType, alloyType)
	if cargo == nil {
		return
	}
	h.call(newTransaction(seller, "load").MoveItem(seller, cargo.id, client.Destination{Account: seller, ContainerID: ship.id}).Request())
	h.sendUnits(newTransaction(seller, "trade").Pay(buyer, seller, 1, ship.getValue()+cargo.getValue()), ship, 1, buyer)
	cargo.account = buyer
	h.unloadStack(cargo)
	h.allowDeferral(ship, cargo)
}

func (h *randomHistory) unloadStack(stack *modelStack) {
	h.call(newTransaction(stack.account, "unload").MoveItem(stack.account, stack.id, client.Destination{Account: stack.account}).Request())
}

func (h *randomHistory) placeSellOrder(stack *modelStack, quantity int64) {
	placed := &meridianv1.PlaceOrder{Commodity: oreType, Side: meridianv1.Side_SIDE_SELL, ItemId: stack.id, Quantity: quantity, Price: unitValues[oreType]}
	h.call(client.NewPlaceOrder(client.Party{Account: stack.account}, placed))
}

// tradeInBook fills a sell order in up to two parts, as the maker or as the taker, and cancels the rest. The fee goes to an account.
func (h *randomHistory) tradeInBook() {
	stack := h.drawStack(0, oreType)
	if stack == nil {
		return
	}
	seller, offered := stack.account, stack.removeUnits(h.drawQuantity(stack))
	h.call(client.NewSetBookFees(seller, &meridianv1.SetBookFees{Commodity: oreType, Fees: &meridianv1.BookFees{SaleRatePpm: 200_000, Recipient: h.feeRecipient}}))
	quantity, isMaker := offered.quantity, h.random.IntN(2) == 0
	if isMaker {
		h.placeSellOrder(stack, quantity)
	}
	parts, accounts := []*modelStack{offered}, []uint64{seller}
	for range 2 {
		buyer := h.drawOtherPlayer(seller)
		if offered.quantity == 0 || slices.Contains(accounts, buyer) {
			continue
		}
		sold := offered.removeUnits(h.drawQuantity(offered))
		sold.account, parts, accounts = buyer, append(parts, sold), append(accounts, buyer)
		h.call(client.NewPlaceOrder(client.Party{Account: buyer}, &meridianv1.PlaceOrder{Commodity: oreType, Side: meridianv1.Side_SIDE_BUY, Quantity: sold.quantity, Price: unitValues[oreType]}))
		h.recordOneSidedValue(seller, h.feeRecipient, sold.getValue()/5+1)
		h.allowRounding(2, seller, buyer)
	}
	if !isMaker {
		h.placeSellOrder(stack, quantity)
	}
	h.closeOrders(append(accounts, h.feeRecipient)...)
	for _, part := range parts {
		for _, item := range h.listItems(part.account) {
			if item.Type == oreType && !slices.ContainsFunc(h.stacks, func(known *modelStack) bool { return known.id == item.Id }) {
				part.id, h.stacks = item.Id, append(h.stacks, part)
			}
		}
	}
}

// burnForVendor sells units of each of stacks for their value plus excess, and returns those units.
func (h *randomHistory) burnForVendor(reason uint32, excess int64, stacks ...*modelStack) (sold []*modelStack) {
	account, payment := stacks[0].account, excess
	sale := newTransaction(account, "vendor").SetReason(reason)
	for index, stack := range stacks {
		sold = append(sold, stack.removeUnits(h.drawQuantity(stack)))
		sale.BurnItem(account, stack.id, sold[index].quantity)
		payment += sold[index].getValue()
	}
	h.call(sale.MintMoney(account, 1, payment).Request())
	h.accounts[account].faultyGain += excess
	h.mintedMoney += payment
	h.allowRounding(1, account)
	return sold
}

func (h *randomHistory) sellToVendor() {
	if stack := h.drawStack(0); stack != nil {
		h.burnForVendor(0, 0, stack)
	}
}

func (h *randomHistory) sellBundleToVendor() {
	if ore := h.drawStack(0, oreType); ore != nil {
		if other := h.drawStack(ore.account, shipType, alloyType); other != nil {
			h.allowDeferral(h.burnForVendor(0, 0, ore, other)...)
		}
	}
}

func (h *randomHistory) sellToFaultyVendor() {
	if stack := h.drawStack(0); stack != nil {
		h.burnForVendor(h.drawFaultyReason(), 1+h.random.Int64N(20), stack)
	}
}

// buyFromFaultyVendor buys a ship below its value, alone or with ammunition, which no selection has.
func (h *randomHistory) buyFromFaultyVendor() {
	const discount = 50
	player, price, stacks := h.drawOtherPlayer(h.players[0]), unitValues[shipType]-discount, []client.Stack{{Type: shipType, Quantity: 1}}
	if h.random.IntN(2) == 0 {
		price, stacks = price+99, append(stacks, client.Stack{Type: ammunitionType, Quantity: 99})
	}
	bought := h.mintStacks(newTransaction(player, "vendor").SetReason(h.drawFaultyReason()).BurnMoney(player, 1, price), player, true, stacks...)
	if len(bought) > 1 {
		bought[1].cleanQuantity = bought[1].quantity
		h.allowDeferral(bought[0])
	}
	h.accounts[player].faultyGain += discount
	h.burnedMoney += price
}

// runRecipe turns units of two stacks and a fee into ammunition of the same value, or into a ship and ammunition. commitRecipe sends the transactions.
func (h *randomHistory) runRecipe(commitRecipe func(owner client.Party, recipe client.Craft) *meridianv1.ActionResult) {
	first := h.drawStack(0)
	if first == nil {
		return
	}
	owner, recipe := first.account, client.Craft{Currency: 1, Fee: 1 + h.random.Int64N(100)}
	value, isFaulty, mayBeDeferred := recipe.Fee, false, false
	for _, stack := range slices.Compact([]*modelStack{first, h.drawStack(owner)}) {
		used := stack.removeUnits(h.drawQuantity(stack))
		recipe.Inputs = append(recipe.Inputs, client.Ingredient{ItemID: stack.id, Quantity: used.quantity})
		value, isFaulty = value+used.getValue(), isFaulty || used.isFaulty()
		mayBeDeferred = mayBeDeferred || used.mayBeDeferred || used.cleanQuantity > 0 && used.cleanQuantity < 10
		h.allowRounding(1+unitValues[used.itemType]*min(used.cleanQuantity, 10)/10, owner)
	}
	recipe.Outputs = []client.Stack{{Type: ammunitionType, Quantity: value}}
	if value > unitValues[shipType] && h.random.IntN(2) == 0 {
		recipe.Outputs, mayBeDeferred = []client.Stack{{Type: shipType, Quantity: 1}, {Type: ammunitionType, Quantity: value - unitValues[shipType]}}, true
	}
	outputs := h.addMintedStacks(commitRecipe(client.Party{Account: owner}, recipe), owner, isFaulty, recipe.Outputs)
	if h.burnedMoney += recipe.Fee; mayBeDeferred && isFaulty {
		h.allowDeferral(outputs...)
		// If a part of the outputs is burned before the rest becomes indivisible, the crafter gets all inputs.
		h.accounts[owner].maxGain += value
	}
}

func (h *randomHistory) craftItems() {
	h.runRecipe(func(owner client.Party, recipe client.Craft) *meridianv1.ActionResult {
		return h.call(client.NewCraft(owner, recipe).Request()).Action
	})
}

func (h *randomHistory) getEscrow() contract.Escrow {
	return contract.Escrow{Account: h.escrow, ContractType: contractType}
}

func readRandomContract[T contract.Terms](h *randomHistory, contractID uint64) *contract.Contract[T] {
	open, err := contract.Read[T](h.Context(), h.operator, h.getEscrow(), contractID)
	h.requireNoError(err)
	return open
}

func (h *randomHistory) runJob() {
	h.runRecipe(func(owner client.Party, recipe client.Craft) *meridianv1.ActionResult {
		contractID := h.commitStep(contract.NewJobStart(owner, h.getEscrow(), recipe, time.Unix(1, 0)))[0]
		return h.call(contract.NewJobDelivery(owner, readRandomContract[contract.Job](h, contractID)).Request()).Action
	})
}

// offerExchange offers a stack and a reward, which is accepted, cancelled or left open.
func (h *randomHistory) offerExchange() {
	stack := h.drawStack(0)
	if stack == nil {
		return
	}
	issuer, acceptor, reward := client.Party{Account: stack.account}, client.Party{Account: h.drawOtherPlayer(stack.account)}, h.random.Int64N(2)*500
	terms := contract.Exchange{Currency: 1, Price: stack.getValue() + reward, Reward: reward}
	open := readRandomContract[contract.Exchange](h, h.commitStep(contract.NewExchangeOffer(issuer, h.getEscrow(), terms, h.findItem(stack.account, stack.id)))[0])
	switch h.random.IntN(5) {
	case 0:
		stack.account = h.escrow
		h.allowDeferral(stack)
	case 1:
		h.commitStep(contract.NewExchangeCancellation(issuer, open))
	default:
		h.commitStep(contract.NewExchangeAcceptance(acceptor, open))
		stack.account = acceptor.Account
		h.allowRounding(1, issuer.Account, acceptor.Account)
	}
}

// shipByCourier has a courier deliver a stack to its issuer, or keep it for a collateral of its value, with a merge before or after the cancellation.
func (h *randomHistory) shipByCourier() {
	stack := h.drawStack(0, oreType, alloyType, ammunitionType)
	if stack == nil {
		return
	}
	issuer, courier := client.Party{Account: stack.account}, client.Party{Account: h.drawOtherPlayer(stack.account)}
	terms := contract.Courier{Currency: 1, Reward: 5, Collateral: stack.getValue(), Deadline: time.Now().Add(time.Hour), PackageType: packageType}
	contractID := h.commitStep(contract.NewCourierOffer(issuer, h.getEscrow(), terms, h.findItem(stack.account, stack.id)))[0]
	h.commitStep(contract.NewCourierAcceptance(courier, readRandomContract[contract.Courier](h, contractID), 0))
	open, outcome := readRandomContract[contract.Courier](h, contractID), h.random.IntN(3)
	if outcome == 0 {
		h.commitStep(contract.NewCourierDelivery(courier, open, h.findItem(courier.Account, open.Terms.Shipment.PackageID)))
		h.unloadStack(stack)
		return
	}
	ownStack := h.drawStack(courier.Account, stack.itemType)
	stack.account = courier.Account
	h.allowDeferral(stack)
	if h.unloadStack(stack); outcome == 1 {
		h.mergeInto(ownStack, stack)
	}
	h.commitStep(contract.NewCourierCancellation(courier, open), nil)
}

// mintAtThirdAccountCost mints a ship or money outside the craft kinds, for which another account burns the same value.
func (h *randomHistory) mintAtThirdAccountCost() {
	stack := h.drawStack(0)
	if stack == nil {
		return
	}
	payer := stack.account
	recipient := h.drawOtherPlayer(payer)
	purchase := newTransaction(recipient, "shop").SetReason(h.drawFaultyReason())
	if h.random.IntN(2) == 0 {
		h.allowDeferral(h.mintStacks(purchase.BurnMoney(payer, 1, unitValues[shipType]), recipient, true, client.Stack{Type: shipType, Quantity: 1})...)
		return
	}
	sold := stack.removeUnits(h.drawQuantity(stack))
	h.call(purchase.BurnItem(payer, stack.id, sold.quantity).MintMoney(recipient, 1, sold.getValue()).Request())
	h.allowDeferral(sold)
}

// tradeIndirectly sends a stack for a claim, for minted money, for a minted item, or for a stack that a third account sends.
func (h *randomHistory) tradeIndirectly() {
	stack, other := h.drawStack(0), h.drawStack(0)
	if stack == nil {
		return
	}
	sender, recipient := stack.account, h.drawOtherPlayer(stack.account)
	trade := newTransaction(sender, "trade").MoveItem(sender, stack.id, client.Destination{Account: recipient})
	var mintedStacks []client.Stack
	switch variant := h.random.IntN(4); {
	case variant == 0:
		trade.MintMoney(sender, 1, stack.getValue())
	case variant == 1:
		mintedStacks = []client.Stack{{Type: ammunitionType, Quantity: stack.getValue()}}
	case variant == 2 && other.account != sender:
		otherOwner := other.account
		other.account = h.drawOtherPlayer(otherOwner)
		trade.MoveItem(otherOwner, other.id, client.Destination{Account: other.account})
		h.allowDeferral(other)
	default:
		trade.SetClaim(h.feeRecipient, stack.id, sender)
	}
	h.mintStacks(trade, sender, false, mintedStacks...)
	stack.account = recipient
	h.allowDeferral(stack)
}

// upgradeShip sets the attributes of a ship in a craft kind, at the cost of any player, with or without a minted by-product.
func (h *randomHistory) upgradeShip() {
	ship := h.drawStack(0, shipType)
	if ship == nil {
		return
	}
	upgrade := newTransaction(ship.account, "craft").BurnMoney(h.players[h.random.IntN(len(h.players))], 1, 500).SetAttributes(ship.account, ship.id, fmt.Append(nil, "armor=", ship.id))
	h.mintStacks(upgrade, ship.account, false, []client.Stack{{Type: ammunitionType, Quantity: 1}}[:h.random.IntN(2)]...)
	ship.hasPaidUpgrade = ship.isFaulty()
	h.allowDeferral(ship)
}
