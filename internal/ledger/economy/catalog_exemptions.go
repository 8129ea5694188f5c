package economy

import (
	"bytes"
	"encoding/json"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// The last step of a job mints, and that of a courier sends items from an ordinary account. A catalog that is published
// meanwhile could refuse both, after the player has paid. So the step that takes the payment stores an exemption on one item:
//
//   - The start of a job checks the outputs against the catalog, and stores them on the contract. The delivery that burns
//     the contract may mint exactly those stacks.
//   - The acceptance of a courier contract stores the contract's ID on the package that it takes from the escrow. A delivery
//     that requires that contract may send the package on.
//
// An instance can forge each of these steps. It could as well have left the goods in the escrow, which may send them to any
// account. A forged job has only outputs that the catalog allowed at its start, and its delivery is subject to the scope and the
// quota of its sender. The start is not, so its outputs may exceed what its own sender could have minted then.
//
// An exemption is the attributes of the item's entry at contentsKey, so it ends once the item's contents change, or the item
// leaves the account.

func (a account) getExemption(itemID uint64) []byte {
	return a.getEntry(makeContentsKey(itemID)).Attributes
}

// setExemption has no effect unless the account has itemID, which the committing transaction has brought there.
func (a account) setExemption(itemID uint64, exemption []byte) {
	if _, found := a.findItem(itemID); found {
		a.nonContainers &^= classifyItemID(itemID)
		a.setEntry(paged.Record{Key: makeContentsKey(itemID), Amount: 1, Version: firstContentsVersion, Attributes: exemption})
	}
}

// The first byte of an exemption. The values are stored.
const (
	jobExemption     = 1
	packageExemption = 2
)

type jobOutput struct {
	Type     uint32
	Quantity int64
}

func encodeJobExemption(outputs []jobOutput) []byte {
	exemption := []byte{jobExemption}
	for _, output := range outputs {
		exemption = appendUints(exemption, uint64(output.Type), uint64(output.Quantity))
	}
	return exemption
}

// encodePackageExemption names the contract of the step c.
func encodePackageExemption(c *command.Command) []byte {
	return appendUints([]byte{packageExemption}, c.Operations[0].Account, c.Operations[0].Item)
}

// findJobTerms returns the index of the operation of the job's start c that mints the contract, and the outputs that its
// attributes list. It returns no outputs if that account is not local, or the attributes are not those of a job.
func (e *Economy) findJobTerms(c *command.Command) (mintIndex int, outputs []jobOutput) {
	mintIndex = slices.IndexFunc(c.Operations, func(operation command.Operation) bool { return operation.Type == command.OperationMintItem })
	if mintIndex < 0 || !e.isLocal(c.Operations[mintIndex].Account) {
		return mintIndex, nil
	}
	var stored struct {
		Kind  string
		Terms struct{ Outputs []jobOutput }
	}
	if json.Unmarshal(c.Operations[mintIndex].Attributes, &stored) != nil || stored.Kind != "job" {
		return mintIndex, nil
	}
	return mintIndex, stored.Terms.Outputs
}

// checkJobOutputs checks the outputs of a job's start or delivery, if the contract is local. That shard checks the mints of
// a delivery in all accounts, since no other knows the exemption. So an error names the contract's account.
func (v *evaluator) checkJobOutputs(contractStep command.ContractStep) *meridianv1.Error {
	c := v.command
	if contractStep == command.StepJobStart {
		mintIndex, outputs := v.economy.findJobTerms(c)
		for _, output := range outputs {
			if err := v.checkNewStack(c.Operations[mintIndex].Account, output.Type, output.Quantity); err != nil {
				return err
			}
		}
	} else if contractStep == command.StepJobDelivery && v.economy.isLocal(c.Operations[0].Account) && !v.hasJobExemption() {
		for index := range c.Operations {
			if mint := &c.Operations[index]; mint.Type == command.OperationMintItem {
				if err := v.checkNewStack(c.Operations[0].Account, mint.Asset, mint.Amount); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// hasJobExemption reports whether a job's delivery removes its local contract, and mints exactly the outputs of its start.
func (v *evaluator) hasJobExemption() bool {
	var outputs []jobOutput
	for index := range v.command.Operations {
		if mint := &v.command.Operations[index]; mint.Type == command.OperationMintItem {
			outputs = append(outputs, jobOutput{mint.Asset, mint.Amount})
		}
	}
	contract := &v.command.Operations[0]
	legIndex := v.findLeg(contract.Account)
	return v.plan.items[v.findRow(legIndex, contract.Item)].isGone &&
		bytes.Equal(v.plan.legs[legIndex].account.getExemption(contract.Item), encodeJobExemption(outputs))
}

// hasPackageExemption reports whether sent is the move of a courier's delivery that hands over the unchanged package.
func (v *evaluator) hasPackageExemption(sent *step, cargo []cargoItem) bool {
	c := v.command
	// An earlier operation could have added to the package, and a merge to its own stack.
	return c.GetContractStep() == command.StepCourierDelivery && isPrecondition(&c.Operations[sent.operation-1]) && cargo[0].Quantity == 1 &&
		bytes.Equal(v.plan.legs[sent.leg].account.getExemption(cargo[0].ID), encodePackageExemption(c))
}

func isPrecondition(operation *command.Operation) bool {
	return operation.Type == command.OperationCheckItem || operation.Type == command.OperationCheckClaim
}

// commitExemption follows the other changes of a transaction.
func (m *committer) commitExemption() {
	c := m.command
	switch c.GetContractStep() {
	case command.StepJobStart:
		mintIndex, outputs := m.economy.findJobTerms(c)
		if len(outputs) > 0 {
			m.economy.getAccount(c.Operations[mintIndex].Account).setExemption(m.plan.vote.getItemID(0, uint32(mintIndex+1)), encodeJobExemption(outputs))
		}
	case command.StepCourierAcceptance:
		// An instance uses an account without its lease only if that has draw locations, and so may send anything.
		escrow := c.Operations[0].Account
		if slices.ContainsFunc(c.Legs, func(named command.Leg) bool { return named.Account == escrow && named.Epoch != 0 }) {
			return
		}
		for index := range c.Operations {
			if move := &c.Operations[index]; move.Type == command.OperationMoveItem && move.Account == escrow && isShipment(move) {
				if m.economy.isLocal(move.Target) {
					m.economy.getAccount(move.Target).setExemption(move.Item, encodePackageExemption(c))
				}
				return
			}
		}
	default:
	}
}
