package economy

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Verdict is the result of Evaluate.
type Verdict uint8

// The verdicts.
const (
	// VerdictYes means that the guards hold however the reserved plans end.
	VerdictYes Verdict = iota
	// VerdictNo means that a guard fails however the reserved plans end.
	VerdictNo
	// VerdictWait means that the verdict or an effect depends on a plan reserved on a local account.
	VerdictWait
)

// evaluator is the state of one call of Evaluate. Its methods return nil if a guard holds, errWait if
// that is undecided, and otherwise the rejection.
type evaluator struct {
	economy *Economy
	command *command.Command
	plan    *Plan
	// The indexes of plan.legs, plan.items and walletSums.
	legIndex, itemIndex, walletIndex listIndex
	walletSums                       []walletSum
	// changedContainers is the set of containers whose contents version the command increments.
	changedContainers listIndex
	// counters lists the item counters that have tentative IDs.
	counters []*itemCounter
	// subtree is the result of collectSubtree, and visitedItemCount the total length of those results.
	subtree          []subtreeNode
	visitedItemCount int
	rootItemIDs      []uint64
	view             meridianv1.AccountView
	// scannedAccount is the last account whose page visitChildren has verified for the command.
	scannedAccount *accountState
	// remainingMoveBytes is the unused part of maxMovedBytes, the limit of EvaluateWithinLimit.
	maxMovedBytes, remainingMoveBytes int
}

// Evaluate checks the guards of the local legs of c against the state and the reservations, and on
// VerdictYes fills plan and assigns the new item IDs. No other verdict changes state. VerdictNo comes
// with an error: a fence (3xx, checked first), a rejection (4xx), or CODE_UNAVAILABLE if a session is
// draining or not yet known here. c must stay unchanged until plan is committed or released.
func (e *Economy) Evaluate(c *command.Command, plan *Plan) (Verdict, *meridianv1.Error) {
	return e.evaluateCommand(c, plan, math.MaxInt)
}

// EvaluateWithinLimit is Evaluate that also returns the size of the local items that it has visited for moves and burns of
// subtrees. As soon as that exceeds maxMovedBytes, it returns VerdictNo with NewLargeMoveRefusal.
func (e *Economy) EvaluateWithinLimit(c *command.Command, plan *Plan, maxMovedBytes int) (verdict Verdict, movedBytes int, refusal *meridianv1.Error) {
	verdict, refusal = e.evaluateCommand(c, plan, maxMovedBytes)
	return verdict, maxMovedBytes - e.evaluator.remainingMoveBytes, refusal
}

func (e *Economy) evaluateCommand(c *command.Command, plan *Plan, maxMovedBytes int) (Verdict, *meridianv1.Error) {
	v := &e.evaluator
	e.decidedPlan, v.maxMovedBytes, v.remainingMoveBytes = nil, maxMovedBytes, maxMovedBytes
	e.unloadLargePages()
	loadedBytes := e.CountLoadedBytes()
	v.begin(c, plan)
	err := v.checkGuards()
	e.residency.loads.addCommand(c, len(plan.legs), e.CountLoadedBytes()-loadedBytes)
	if err == nil && e.rules != nil {
		err = v.checkCatalog()
	}
	for _, counter := range v.counters {
		if err == nil {
			e.confirmIDs(counter)
		}
		counter.tentativeCount = 0
	}
	switch err {
	case nil:
		return VerdictYes, nil
	case errWait:
		return VerdictWait, nil
	}
	return VerdictNo, err
}

func (v *evaluator) begin(c *command.Command, plan *Plan) {
	plan.reset()
	v.command, v.plan = c, plan
	v.legIndex.reset()
	v.itemIndex.reset()
	v.walletIndex.reset()
	v.changedContainers.reset()
	v.walletSums = v.walletSums[:0]
	v.counters = v.counters[:0]
	v.visitedItemCount, v.scannedAccount = 0, nil
	for _, named := range c.Legs {
		if !v.economy.isLocal(named.Account) {
			continue
		}
		holds := holdsWrite | holdsUse
		if c.Type == command.TypeRead {
			holds = holdsRead
		} else if named.Deposit {
			holds = holdsWrite
		}
		v.legIndex.add(rowKey{accountID: named.Account})
		local := extend(&plan.legs)
		local.accountID, local.holds, local.isLeased, local.hasItemEffects = named.Account, holds, named.Epoch != 0, false
		local.account = v.economy.getAccount(named.Account)
	}
}

// findLeg returns the index of accountID in plan.legs, or -1 if the account is on another shard.
func (v *evaluator) findLeg(accountID uint64) int32 {
	if !v.economy.isLocal(accountID) {
		return -1
	}
	index := v.legIndex.find(rowKey{accountID: accountID})
	if index < 0 {
		panicInvariant("a command of actor %d uses account %d, which is not one of its legs", v.command.Actor, accountID)
	}
	return index
}

func (v *evaluator) checkGuards() *meridianv1.Error {
	c := v.command
	if c.Type == command.TypeRead {
		return v.evaluateRead()
	}
	if err := v.checkFences(); err != nil {
		return err
	}
	if err := v.checkAccounts(); err != nil {
		return err
	}
	switch c.Type {
	case command.TypeTransaction:
		return v.evaluateOperations()
	case command.TypeSettlement:
		return v.evaluateSettlement()
	case command.TypeSetBookFees:
		v.holdFeeRecipient()
		return nil
	default:
		return v.evaluateActorCommand()
	}
}

// evaluateActorCommand evaluates a command that changes only the actor. Its other legs are named leases, which are only fenced.
func (v *evaluator) evaluateActorCommand() *meridianv1.Error {
	c := v.command
	actor := v.findLeg(c.Actor)
	if actor < 0 {
		return nil
	}
	switch c.Type {
	case command.TypeCheckout, command.TypeExtendLease, command.TypeReturn:
		return v.evaluateLeaseCommand(actor)
	case command.TypeFreezeAccount:
		return v.holdAccountExclusively(actor)
	case command.TypePlaceOrder, command.TypeCancelOrders, command.TypeAmendOrder:
		return v.evaluateBookCommand(actor)
	case command.TypeImport:
		return v.evaluateImport(actor)
	case command.TypeHaltBook, command.TypePublishCatalog:
	default:
		panicInvariant("command type %d has no evaluation", c.Type)
	}
	return nil
}

// checkAccounts checks what applies to every write: holds on whole accounts, the frozen flag and the draw locations.
func (v *evaluator) checkAccounts() *meridianv1.Error {
	c := v.command
	mayUseFrozen := len(c.Operator) > 0 || c.Type == command.TypeReturn || c.Type == command.TypeFreezeAccount || c.Type == command.TypeSettlement
	if mayUseFrozen && c.MayMatch() && v.economy.entryVersion >= command.EntryVersion3 {
		mayUseFrozen = false
	}
	for index := range v.plan.legs {
		local := &v.plan.legs[index]
		if local.account.holds.hasAny(holdsRead | holdsExclusive) {
			return errWait
		}
		if local.account.isFrozen && local.holds&holdsUse != 0 && !mayUseFrozen {
			return newAccountError(meridianv1.Code_CODE_ACCOUNT_FROZEN, local.accountID, "the account is frozen")
		}
		if !local.isLeased && local.holds&holdsUse != 0 && c.Session.Location != 0 && c.Type == command.TypeTransaction {
			if err := v.checkDraw(local); err != nil {
				return err
			}
		}
	}
	return nil
}

// holdAccountExclusively prepares a change of the lease, the frozen flag or the draw locations. It waits for the plans that
// were checked against them, which are all but the deposits.
func (v *evaluator) holdAccountExclusively(legIndex int32) *meridianv1.Error {
	local := &v.plan.legs[legIndex]
	if local.account.holds.hasAny(holdsUse) {
		return errWait
	}
	local.holds |= holdsExclusive
	return nil
}

func (v *evaluator) evaluateOperations() *meridianv1.Error {
	operations, source := v.command.Operations, int32(-1)
	for index := range operations {
		operation := &operations[index]
		if index == 0 || operation.Account != operations[index-1].Account {
			source = v.findLeg(operation.Account)
		}
		if source >= 0 {
			if err := v.evaluateSource(source, int32(index), operation); err != nil {
				return err
			}
		}
		if operation.Type == command.OperationPay || isShipment(operation) {
			if err := v.evaluateTarget(int32(index), operation); err != nil {
				return err
			}
		}
	}
	v.dropUnstoredContainers()
	return v.checkWallets()
}

// evaluateSource evaluates the part of operation that concerns operation.Account.
func (v *evaluator) evaluateSource(legIndex, index int32, operation *command.Operation) *meridianv1.Error {
	switch operation.Type {
	case command.OperationCheckItem:
		return v.checkItem(legIndex, operation)
	case command.OperationCheckClaim:
		return v.checkClaim(legIndex, operation)
	case command.OperationMintItem:
		itemID := v.proposeItemIDs(legIndex, index, 1)
		return v.createItem(meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED, legIndex, index, itemID, operation.Asset, operation.Attributes)
	case command.OperationBurnItem:
		return v.burnItem(legIndex, index, operation)
	case command.OperationBurnSubtree:
		return v.burnSubtree(legIndex, index, operation)
	case command.OperationBurnMoneyUpTo:
		return v.burnMoneyUpTo(legIndex, index, operation)
	case command.OperationSetDrawLocations:
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET, legIndex, index)
		return v.holdAccountExclusively(legIndex)
	case command.OperationMoveItem:
		return v.moveItem(legIndex, index, operation)
	case command.OperationSplitItem:
		return v.splitItem(legIndex, index, operation)
	case command.OperationMergeItems:
		return v.mergeItems(legIndex, index, operation)
	case command.OperationSetAttributes:
		return v.setAttributes(legIndex, index, operation)
	case command.OperationSetClaim:
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET, legIndex, index)
		return v.holdClaim(legIndex, operation.Key, holdExclusive)
	case command.OperationMintMoney:
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, legIndex, index)
		v.getWalletSum(legIndex, operation.Asset).credit.Add(operation.Amount)
	case command.OperationBurnMoney:
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED, legIndex, index)
		v.getWalletSum(legIndex, operation.Asset).debit.Add(operation.Amount)
	case command.OperationPay:
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT, legIndex, index)
		v.getWalletSum(legIndex, operation.Asset).debit.Add(operation.Amount)
	default:
		panicInvariant("operation type %d has no evaluation", operation.Type)
	}
	return nil
}

// evaluateTarget evaluates the part of a payment or a shipment that concerns operation.Target, if that is local.
func (v *evaluator) evaluateTarget(index int32, operation *command.Operation) *meridianv1.Error {
	legIndex := v.findLeg(operation.Target)
	switch {
	case legIndex < 0:
	case operation.Type == command.OperationPay:
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, legIndex, index)
		v.getWalletSum(legIndex, operation.Asset).credit.Add(operation.Amount)
	default:
		return v.receiveShipment(legIndex, index, operation)
	}
	return nil
}

// isShipment reports whether operation sends items to another account.
func isShipment(operation *command.Operation) bool {
	return operation.Type.Has(command.SendsItems) && operation.Target != operation.Account
}

// addStep appends a step and returns it. The result is valid until the next call.
func (v *evaluator) addStep(effectType meridianv1.EffectType, legIndex, operation int32) *step {
	added := extend(&v.plan.steps)
	*added = step{}
	added.effectType, added.leg, added.operation = effectType, legIndex, operation
	return added
}

// proposeItemIDs returns the first of idCount new IDs from the slot of a leg, as the result of operation.
func (v *evaluator) proposeItemIDs(legIndex, operation int32, idCount int) uint64 {
	counter := v.economy.getItemCounter(command.AccountSlot(v.plan.legs[legIndex].accountID))
	if counter.tentativeCount == 0 {
		v.counters = append(v.counters, counter)
	}
	firstID := counter.proposeIDs(idCount, v.economy.identifierFloor)
	v.plan.vote.createdIDs = append(v.plan.vote.createdIDs, operationValue{operation, firstID})
	return firstID
}

func (v *evaluator) holdClaim(legIndex int32, key uint64, mode holdMode) *meridianv1.Error {
	held := v.plan.legs[legIndex].account.getClaimHolds(key)
	if held.exclusiveCount > 0 || mode == holdExclusive && held.sharedCount > 0 {
		return errWait
	}
	v.plan.claims = append(v.plan.claims, claimHold{legIndex, mode, key})
	return nil
}

func (v *evaluator) checkClaim(legIndex int32, operation *command.Operation) *meridianv1.Error {
	if err := v.holdClaim(legIndex, operation.Key, holdShared); err != nil {
		return err
	}
	if holder := v.plan.legs[legIndex].account.getClaimHolder(operation.Key); holder != operation.Target {
		return newAccountError(meridianv1.Code_CODE_PRECONDITION_FAILED, operation.Account,
			"claim %d has holder %d, expected %d", operation.Key, holder, operation.Target)
	}
	return nil
}
