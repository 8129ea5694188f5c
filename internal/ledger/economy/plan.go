package economy

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxReusedPlanLength is the capacity beyond which a reused Plan frees a list.
const maxReusedPlanLength = 1024

// Plan is what a yes vote holds and will do on the local legs. The zero value is usable, and Evaluate
// reuses its memory.
//
// It records the results of the evaluation rather than the means to repeat it, because an item that it
// sends away may be back, in another state, before it commits.
type Plan struct {
	legs    []leg
	wallets []walletChange
	items   []itemRow
	claims  []claimHold
	steps   []step
	// contents lists the contents versions that the command checks or increments.
	contents []contentsHold
	// sessions lists the sessions whose revocation must wait for the decision.
	sessions []sessionReference
	// leaseItemIDs lists the items, contents included, that a lease command adds or returns.
	leaseItemIDs []uint64
	// attributes holds copies of the attributes of stored items, whose pages may change meanwhile.
	attributes  []byte
	creditLimit int64
	// isIndexed is true while the holds on items are in heldRows.items. Until then, unindexedNumber is
	// the plan's number in heldRows.unindexedPlans, or 0 if it holds no item.
	isIndexed       bool
	unindexedNumber uint32
	vote            vote
	// columns is the decoded payload of an import, or nil. Its effect refers to it, so it is not reused.
	columns *meridianv1.ItemColumns
	// bookStorage is set in a plan that PlanPool keeps for the commands that use a book.
	bookStorage *bookPlanStorage
}

// leg is a local account of the command.
type leg struct {
	accountID uint64
	// account is valid while it has the ID accountID; see Economy.loadLegs.
	account account
	holds   holdKinds
	// isLeased is true if the command names the account's lease.
	isLeased bool
	// hasItemEffects is set during Commit.
	hasItemEffects bool
}

// walletChange is the net change of one wallet. For a book command it holds the bounds of that change.
type walletChange struct {
	leg           int32
	currency      uint32
	debit, credit int64
}

type holdMode uint8

const (
	holdNone      holdMode = 0
	holdShared    holdMode = 1
	holdExclusive holdMode = 2
)

type claimHold struct {
	leg  int32
	hold holdMode
	key  uint64
}

// itemRow is an item that the command reads, changes or creates, in its state after the operations
// evaluated so far. A row with an exclusive hold is written at commit.
type itemRow struct {
	Item
	// storedVersion is the version before the command, or 0 if the item was not in the account.
	storedVersion uint64
	leg           int32
	hold          holdMode
	// isGone is true if the item was deleted or left the account.
	isGone bool

	// The remaining fields are used only during evaluation.
	isCheckedOut bool
	// isPlaced is true if the command chose the item's container.
	isPlaced bool
	// The rows placed in a container form a list. Each link is an index in Plan.items plus 1, or 0.
	firstPlaced, nextPlaced int32
}

// step is one local effect of an operation, in execution order. The step of a shipment stands for the
// effects of all its items.
type step struct {
	effectType meridianv1.EffectType
	leg        int32
	// operation is an index in Command.Operations.
	operation int32
	// isForwarded is true if an arriving shipment leaves again, in a container that a later operation sends.
	isForwarded bool
	// item holds the item fields of the effect. Its Quantity is also the amount of an OperationBurnMoneyUpTo.
	item          Item
	relatedItemID uint64
}

// CreditLimit returns the most money that the book may pay into the actor's wallet with its decision.
func (p *Plan) CreditLimit() int64 { return p.creditLimit }

// truncate empties list, and frees it if a rare large command grew it.
func truncate[Element any](list []Element) []Element {
	if cap(list) > maxReusedPlanLength {
		return nil
	}
	return list[:0]
}

// extend lengthens list by one element, whose value is unspecified, and returns it. Filling it there is faster than
// appending a value, whose copy waits for the stores that built it. append would also grow a long list by only a
// quarter, and so copy the lists of a large command five times over.
func extend[Element any](list *[]Element) *Element {
	length := len(*list)
	if length == cap(*list) {
		*list = append(*list, make([]Element, length+1)...)
	}
	*list = (*list)[:length+1]
	return &(*list)[length]
}

func (p *Plan) reset() {
	if cap(p.wallets)|cap(p.items)|cap(p.claims)|cap(p.steps)|cap(p.leaseItemIDs)|cap(p.attributes)|cap(p.contents) > maxReusedPlanLength {
		p.wallets, p.items, p.claims, p.steps = truncate(p.wallets), truncate(p.items), truncate(p.claims), truncate(p.steps)
		p.leaseItemIDs, p.attributes, p.contents = truncate(p.leaseItemIDs), truncate(p.attributes), truncate(p.contents)
	}
	// Only an assignment of its own stores a list's length without its pointer, which would need a write barrier.
	p.legs = p.legs[:0]
	p.wallets = p.wallets[:0]
	p.items = p.items[:0]
	p.claims = p.claims[:0]
	p.steps = p.steps[:0]
	p.sessions = p.sessions[:0]
	p.leaseItemIDs = p.leaseItemIDs[:0]
	p.attributes = p.attributes[:0]
	p.contents = p.contents[:0]
	p.creditLimit, p.columns = 0, nil
	p.vote.reset()
}

// copyAttributes returns a copy of attributes that is valid until the plan is reused.
func (p *Plan) copyAttributes(attributes []byte) []byte {
	if len(attributes) > cap(p.attributes)-len(p.attributes) {
		// The earlier copies refer to the full buffer, so a new one need not repeat them.
		const maxBufferBytes = 256 << 10
		p.attributes = make([]byte, 0, max(len(attributes), min(2*cap(p.attributes), maxBufferBytes)))
	}
	start := len(p.attributes)
	p.attributes = append(p.attributes, attributes...)
	return slices.Clip(p.attributes[start:])
}

// loadLegs makes the accounts of plan resident, if it was restored or they were evicted.
func (e *Economy) loadLegs(plan *Plan) {
	for index := range plan.legs {
		if local := &plan.legs[index]; local.account.accountState == nil || local.account.id != local.accountID {
			local.account = e.getAccount(local.accountID)
		}
	}
}
