package client

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// NewLoot mints stacks into the account of player.
func NewLoot(player Party, stacks ...Stack) *Transaction {
	loot := NewTransaction(player, "loot")
	for _, stack := range stacks {
		loot.MintItem(stack, Destination{Account: player.Account})
	}
	return loot
}

// Offer is what one party of a trade gives.
type Offer struct {
	Party Party
	// Items are as the other party saw them in a read. The trade is rejected if one of them, or anything
	// inside it, has changed since; see RequireItemAndContents.
	Items    []*meridianv1.Item
	Currency uint32
	Amount   int64
}

// NewTrade exchanges two offers. The party of first is the actor.
func NewTrade(first, second Offer) *Transaction {
	trade := NewTransaction(first.Party, "trade").AddParty(second.Party)
	trade.addOffer(first, second.Party.Account)
	trade.addOffer(second, first.Party.Account)
	return trade
}

func (t *Transaction) addOffer(offer Offer, recipient uint64) {
	for _, item := range offer.Items {
		t.RequireItemAndContents(offer.Party.Account, item).MoveItem(offer.Party.Account, item.Id, Destination{Account: recipient})
	}
	if offer.Amount != 0 {
		t.Pay(offer.Party.Account, recipient, offer.Currency, offer.Amount)
	}
}

// Ingredient is a quantity taken from a stack.
type Ingredient struct {
	ItemID   uint64
	Quantity int64
}

// Craft describes one run of a recipe.
type Craft struct {
	Inputs  []Ingredient
	Outputs []Stack
	// Fee is burned from the wallet of Currency, unless it is 0.
	Currency uint32
	Fee      int64
}

// NewCraft burns the inputs and the fee of craft and mints its outputs, in the account of player.
func NewCraft(player Party, craft Craft) *Transaction {
	transaction := NewTransaction(player, "craft")
	for _, input := range craft.Inputs {
		transaction.BurnItem(player.Account, input.ItemID, input.Quantity)
	}
	for _, output := range craft.Outputs {
		transaction.MintItem(output, Destination{Account: player.Account})
	}
	if craft.Fee != 0 {
		transaction.BurnMoney(player.Account, craft.Currency, craft.Fee)
	}
	return transaction
}

// Kill describes the destruction of a ship. Each item in the hull must be dropped or destroyed, itself
// or as the content of a dropped container, unless DestroysRemainder is set.
type Kill struct {
	HullID uint64
	// DroppedItemIDs move, with their contents, into a new item of WreckType that Location owns.
	DroppedItemIDs []uint64
	// DroppedUnits are split off their stacks into the wreck. The rest of each stack is still in the hull.
	DroppedUnits []Ingredient
	// DestroysRemainder burns whatever is left in the hull.
	DestroysRemainder bool
	// DestroyedItemIDs are burned in order, so a container comes after its contents.
	DestroyedItemIDs []uint64
	Location         uint64
	WreckType        uint32
	Attackers        []uint64
}

// NewKill destroys the ship of victim. The wreck is the result's first created item.
func NewKill(victim Party, kill Kill) *Transaction {
	transaction := NewTransaction(victim, "kill").AddRelatedAccounts(kill.Attackers...)
	transaction.MintItem(Stack{Type: kill.WreckType, Quantity: 1}, Destination{Account: kill.Location})
	wreck := Destination{Account: kill.Location, ContainerOperation: transaction.OperationCount()}
	for _, units := range kill.DroppedUnits {
		transaction.SplitItem(victim.Account, units.ItemID, units.Quantity, wreck)
	}
	for _, itemID := range kill.DroppedItemIDs {
		transaction.MoveItem(victim.Account, itemID, wreck)
	}
	for _, itemID := range kill.DestroyedItemIDs {
		transaction.BurnStack(victim.Account, itemID)
	}
	if kill.DestroysRemainder {
		return transaction.BurnWithContents(victim.Account, kill.HullID)
	}
	return transaction.BurnStack(victim.Account, kill.HullID)
}

// NewClaim makes claimant the holder of key in location, if previousHolder (0 for nobody) still holds it.
func NewClaim(claimant, location Party, key, previousHolder uint64) *Transaction {
	return NewTransaction(claimant, "claim").AddParty(location).
		RequireClaim(location.Account, key, previousHolder).SetClaim(location.Account, key, claimant.Account)
}
