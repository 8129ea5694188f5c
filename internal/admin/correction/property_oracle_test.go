package correction

import (
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// The oracle reads neither the feed nor a plan. Each item type has a true value, and every transaction of a random history is fair at
// those values, except for faulty mints, gifts and fees. A reversal is then fair too, so only those exceptions can change an account's wealth.
const oreType, alloyType, ammunitionType, shipType, contractType, packageType = 1, 2, 3, 4, 5, 6

var unitValues = map[uint32]int64{oreType: 3, alloyType: 7, ammunitionType: 1, shipType: 2000}

// modelStack is a stack or an order. Its clean units leave first.
type modelStack struct {
	id, account             uint64
	itemType                uint32
	quantity, cleanQuantity int64
	// mayBeDeferred is true if the documentation does not promise that its faulty units are burned.
	mayBeDeferred bool
	// hasPaidUpgrade is true if its attributes have cost something that no correction returns, so it must keep all units.
	hasPaidUpgrade bool
}

func (s *modelStack) isFaulty() bool { return s.cleanQuantity < s.quantity }

func (s *modelStack) getValue() int64 { return s.quantity * unitValues[s.itemType] }

// removeUnits returns the units as a stack without an ID.
func (s *modelStack) removeUnits(quantity int64) *modelStack {
	removed := &modelStack{account: s.account, itemType: s.itemType, quantity: quantity, cleanQuantity: min(quantity, s.cleanQuantity)}
	s.quantity, s.cleanQuantity = s.quantity-quantity, s.cleanQuantity-removed.cleanQuantity
	removed.mayBeDeferred, s.mayBeDeferred = s.mayBeDeferred && removed.isFaulty(), s.mayBeDeferred && s.isFaulty()
	return removed
}

// modelAccount has the exceptions of one account, as values.
type modelAccount struct {
	// faultyGain is what faulty mints gave beyond their price. maxLoss and maxGain sum the gifts, the fees and the rounding.
	faultyGain, maxLoss, maxGain int64
	// correction is the change of its wealth in all corrections.
	correction int64
}

type oracle struct {
	*testWorld
	stacks   []*modelStack
	accounts map[uint64]*modelAccount
	// mintedMoney and burnedMoney bound supplyChange, the change of the money supply in all corrections.
	mintedMoney, burnedMoney, supplyChange int64
	// mayKeepGain is true once faulty units were consumed, given away or possibly deferred. mayDeferAll excuses every stack.
	mayKeepGain, mayDeferAll bool
}

func (o *oracle) allowRounding(value int64, accounts ...uint64) {
	for _, account := range accounts {
		o.accounts[account].maxLoss += value
		o.accounts[account].maxGain += value
	}
}

// recordOneSidedValue records a gift or a fee, which a correction may undo. recipient is 0 for a burned fee.
func (o *oracle) recordOneSidedValue(payer, recipient uint64, value int64) {
	if o.accounts[payer].maxGain += value; recipient == 0 {
		o.burnedMoney += value
	} else {
		o.accounts[recipient].maxLoss += value
	}
}

func (o *oracle) allowDeferral(stacks ...*modelStack) {
	for _, stack := range stacks {
		if stack.isFaulty() {
			stack.mayBeDeferred, o.mayKeepGain = true, true
		}
	}
}

// observation is the state of all accounts, none of which has an order.
type observation struct {
	items       map[uint64]*meridianv1.Item
	owners      map[uint64]uint64
	wealth      map[uint64]int64
	moneySupply int64
}

func (o *oracle) observeAccounts() observation {
	observed := observation{items: map[uint64]*meridianv1.Item{}, owners: map[uint64]uint64{}, wealth: map[uint64]int64{}}
	for account := range o.accounts {
		observed.wealth[account] = o.getBalance(account)
		observed.moneySupply += observed.wealth[account]
		for _, item := range o.listItems(account) {
			observed.items[item.Id], observed.owners[item.Id] = item, account
			observed.wealth[account] += item.Quantity * unitValues[item.Type]
		}
	}
	return observed
}

// checkCorrection judges the correction between before and after, and updates the stacks to after.
func (o *oracle) checkCorrection(before, after observation) {
	o.checkUnits(after)
	if o.supplyChange += after.moneySupply - before.moneySupply; o.supplyChange > o.burnedMoney || o.supplyChange < -o.mintedMoney {
		o.Errorf("the money supply has changed by %d, expected from %d to %d", o.supplyChange, -o.mintedMoney, o.burnedMoney)
	}
	for account, model := range o.accounts {
		minChange, maxChange := -model.faultyGain-model.maxLoss, model.maxGain
		if !o.mayKeepGain {
			maxChange -= model.faultyGain
		}
		if model.correction += after.wealth[account] - before.wealth[account]; model.correction < minChange || model.correction > maxChange {
			o.Errorf("the wealth of account %d has changed by %d, expected from %d to %d", account, model.correction, minChange, maxChange)
		}
	}
	newItems := maps.Clone(after.items)
	for _, stack := range o.stacks {
		stack.quantity = after.items[stack.id].GetQuantity()
		stack.cleanQuantity = min(stack.cleanQuantity, stack.quantity)
		delete(newItems, stack.id)
	}
	// The other items are restored inputs, which are clean, unless they have returned from an order.
	for _, id := range slices.Sorted(maps.Keys(newItems)) {
		if item := newItems[id]; unitValues[item.Type] != 0 {
			o.stacks = append(o.stacks, &modelStack{id: id, account: after.owners[id], itemType: item.Type, quantity: item.Quantity, cleanQuantity: item.Quantity})
		}
	}
}

// checkUnits requires that each account has all its clean units, and that no stack has faulty ones without an excuse.
func (o *oracle) checkUnits(after observation) {
	type subject struct {
		account  uint64
		itemType uint32
	}
	missingQuantities := map[subject]int64{}
	for _, stack := range o.stacks {
		missingQuantities[subject{stack.account, stack.itemType}] += stack.cleanQuantity
		if actual := after.items[stack.id].GetQuantity(); actual > stack.cleanQuantity && !stack.mayBeDeferred && !o.mayDeferAll {
			o.Errorf("stack %+v has %d units, expected only its clean ones", *stack, actual)
		} else if stack.hasPaidUpgrade && actual < stack.quantity {
			o.Errorf("stack %+v has %d units, expected all", *stack, actual)
		}
	}
	for id, item := range after.items {
		missingQuantities[subject{after.owners[id], item.Type}] -= item.Quantity
	}
	for key, quantity := range missingQuantities {
		if quantity > 0 {
			o.Errorf("account %d has lost %d clean units of type %d", key.account, quantity, key.itemType)
		}
	}
}
