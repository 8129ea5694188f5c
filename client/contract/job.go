package contract

import (
	"errors"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// Job is the terms of an industry job. NewJobStart sets them.
type Job struct {
	Owner      uint64
	Outputs    []client.Stack
	FinishTime time.Time
}

func (Job) getKind() string { return "job" }

// NewJobStart burns the inputs and the fee of craft, and puts tools, such as a blueprint, in escrow until the job ends.
func NewJobStart(owner client.Party, escrow Escrow, craft client.Craft, finishTime time.Time, tools ...*meridianv1.Item) (*client.Transaction, error) {
	start := client.NewTransaction(owner, "job_start")
	for _, input := range craft.Inputs {
		start.BurnItem(owner.Account, input.ItemID, input.Quantity)
	}
	if craft.Fee != 0 {
		start.BurnMoney(owner.Account, craft.Currency, craft.Fee)
	}
	_, err := addContract(start, escrow, Job{Owner: owner.Account, Outputs: craft.Outputs, FinishTime: finishTime}, owner.Account, tools)
	if err = errors.Join(err, requireStacks("Outputs", craft.Outputs), requireStepSize("delivery", len(craft.Outputs)+len(tools)+1)); err != nil {
		return nil, err
	}
	return start, nil
}

// NewJobDelivery mints the outputs for the owner and returns the tools, whoever the actor is. It is rejected with
// code 406 before the finish time.
func NewJobDelivery(actor client.Party, open *Contract[Job]) *client.Transaction {
	terms := open.getStoredTerms()
	delivery := open.beginStep(actor, "delivery").RequireTime(terms.FinishTime, time.Time{})
	for _, output := range terms.Outputs {
		delivery.MintItem(output, client.Destination{Account: terms.Owner})
	}
	return open.endContract(delivery, terms.Owner)
}

// NewJobCancellation returns the tools, but not the inputs, to the owner. ownerEpoch is the owner's lease, or 0 for a service.
func NewJobCancellation(ownerEpoch uint64, open *Contract[Job]) *client.Transaction {
	owner := open.getStoredTerms().Owner
	return open.endContract(open.beginStep(client.Party{Account: owner, Epoch: ownerEpoch}, "cancellation"), owner)
}
