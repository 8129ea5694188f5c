package checker

import (
	"encoding/json"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// This file has the rules of docs/catalog.md, "Contracts". No record says whether the cluster had the version that they need, so
// they are certain only if it was never upgraded. Otherwise a step may also follow the catalog alone.

type ownedItem struct{ account, id uint64 }

// jobStack is an output of a job.
type jobStack struct {
	Type     uint32
	Quantity int64
}

// getContract returns the first precondition on an item or a claim if it is on an item and transaction has kind, or nil.
func getContract(transaction *meridianv1.Transaction, kind string) *meridianv1.ItemPrecondition {
	index := slices.IndexFunc(transaction.GetPreconditions(), func(p *meridianv1.Precondition) bool { return p.GetTime() == nil })
	if transaction.GetKind() != kind || index < 0 {
		return nil
	}
	return transaction.Preconditions[index].GetItem()
}

// findJobStart returns the first mint of a job's start, with the outputs in its terms.
func findJobStart(transaction *meridianv1.Transaction) (mintIndex int, outputs []jobStack) {
	if transaction.GetKind() != "job_start" {
		return -1, nil
	}
	mintIndex = slices.IndexFunc(transaction.Operations, func(operation *meridianv1.Operation) bool { return operation.GetMintItem() != nil })
	var stored struct {
		Kind  string
		Terms struct{ Outputs []jobStack }
	}
	if mintIndex < 0 || json.Unmarshal(transaction.Operations[mintIndex].GetMintItem().Attributes, &stored) != nil || stored.Kind != "job" {
		return -1, nil
	}
	return mintIndex, stored.Terms.Outputs
}

func describeContract(contract *meridianv1.ItemPrecondition) string {
	return fmt.Sprint(contract.Account, " ", contract.ItemId)
}

// hasExemption reports whether the account's item id has the exemption description, and unchanged contents.
func (e *execution) hasExemption(id uint64, description string) bool {
	held := e.account.getItems().find(id)
	return held != nil && held.contentsChangeCount == 0 && e.exemptions[ownedItem{e.account.id, id}] == description
}

// relaxFailures makes the catalog's failures from the index start on uncertain.
func (e *execution) relaxFailures(start int) {
	for index := start; index < len(e.failures); index++ {
		if code := e.failures[index].code; code >= meridianv1.Code_CODE_UNDEFINED_TYPE && code <= meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED {
			e.failures[index].isCertain = false
		}
	}
}

// checkJob checks the outputs of a job's start or delivery in the account of its contract.
func (e *execution) checkJob(transaction *meridianv1.Transaction) {
	mintIndex, outputs := findJobStart(transaction)
	isRelaxed := !e.isNeverUpgraded
	if contract := getContract(transaction, "job_delivery"); contract.GetAccount() == e.account.id {
		for _, operation := range transaction.Operations {
			if mint := operation.GetMintItem(); mint != nil {
				outputs = append(outputs, jobStack{mint.Type, mint.Quantity})
			}
		}
		_, isKept := e.items.get(contract.ItemId)
		if isRelaxed = !isKept && e.hasExemption(contract.ItemId, fmt.Sprint(outputs)); isRelaxed && e.isNeverUpgraded {
			return
		}
	} else if mintIndex < 0 || transaction.Operations[mintIndex].GetMintItem().Account != e.account.id {
		return
	}
	start := len(e.failures)
	for _, output := range outputs {
		e.checkNewStack(output.Type, output.Quantity)
	}
	if isRelaxed {
		e.relaxFailures(start)
	}
}

// exemptPackage follows the first operation of transaction, whose failures start at the index start.
func (e *execution) exemptPackage(transaction *meridianv1.Transaction, start int) {
	contract, move := getContract(transaction, "courier_delivery"), transaction.Operations[0].GetMoveItem()
	if contract == nil || move.GetAccount() != e.account.id || !e.hasExemption(move.ItemId, describeContract(contract)) || e.account.getItems().find(move.ItemId).quantity != 1 {
		return
	}
	if e.relaxFailures(start); e.isNeverUpgraded {
		kept := slices.DeleteFunc(e.failures[start:], func(failure guardFailure) bool { return failure.code == meridianv1.Code_CODE_NOT_TRANSFERABLE })
		e.failures = e.failures[:start+len(kept)]
	}
}

// noteExemption follows the effects of the committed action s on a.
func (p *partition) noteExemption(s *step, a *account) {
	transaction := s.action.GetTransaction()
	setExemption := func(id uint64, description string) {
		if a.getItems().find(id) != nil {
			p.execution.exemptions[ownedItem{a.id, id}] = description
		}
	}
	if mintIndex, outputs := findJobStart(transaction); len(outputs) > 0 && transaction.Operations[mintIndex].GetMintItem().Account == a.id {
		setExemption(p.execution.createdIDs[mintIndex], fmt.Sprint(outputs))
	}
	contract := getContract(transaction, "courier_acceptance")
	if _, isLeased := findLease(s.record.Leases, contract.GetAccount()); contract == nil || isLeased {
		return
	}
	for _, operation := range transaction.Operations {
		if move := operation.GetMoveItem(); move.GetAccount() == contract.Account && move.ToAccount != 0 && move.ToAccount != contract.Account {
			if move.ToAccount == a.id {
				setExemption(move.ItemId, describeContract(contract))
			}
			return
		}
	}
}
