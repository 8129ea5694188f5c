package traffic

import (
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// contractGenerators start contracts with the kinds and the form of the SDKs' builders. Their later steps race, are sometimes
// forged, and meet new catalogs and the other traffic's changes of their items.
var contractGenerators = []generator{{12, (*Clients).startJob}, {12, (*Clients).offerShipment}}

// maxContractDuration lets most contracts outlast a publication.
const maxContractDuration = maxPublicationInterval

func newMint(mint *meridianv1.MintItem) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}}
}

func newContractBurn(escrow *account, contractID uint64) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{Account: escrow.id, ItemId: contractID, All: true}}}
}

// sendStep sends step, usually as a service, and passes its created items to onCommit, which may be nil.
func (c *Clients) sendStep(actor *account, step *meridianv1.Transaction, onCommit func(itemIDs []uint64)) {
	body := &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: step}}
	c.commitHandlers[step] = onCommit
	if c.drawChance(0.3) {
		c.sendAction(actor, body)
	} else {
		c.startAction(actor, body, 3)
	}
}

// raceSteps runs send twice at about the same time, after up to maxDelay.
func (c *Clients) raceSteps(maxDelay time.Duration, send func()) {
	c.Environment.Schedule(c.Environment.DrawDuration(0, maxDelay), func() {
		if !c.isStopped {
			send()
			c.runSoon(send)
		}
	})
}

// newStep returns a transaction that requires the contract at version.
func newStep(kind string, escrow *account, contractID, version uint64, operations ...*meridianv1.Operation) *meridianv1.Transaction {
	step, condition := newTransaction(kind, operations...), &meridianv1.ItemPrecondition{Account: escrow.id, ItemId: contractID, Version: &version}
	step.Preconditions, step.SharedAccounts = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: condition}}}, []uint64{escrow.id}
	return step
}

func (c *Clients) startJob(owner *account) {
	escrow, outputType, quantity := c.drawOtherAccount(owner), 1+c.random.Uint32N(itemTypeCount), 1+c.random.Int64N(100)
	terms := fmt.Appendf(nil, `{"Kind":"job","Terms":{"Outputs":[{"Type":%d,"Quantity":%d}]}}`, outputType, quantity)
	start := newTransaction("job_start", newMint(&meridianv1.MintItem{Account: escrow.id, Type: itemTypeCount, Quantity: 1, Attributes: terms}))
	c.sendStep(owner, start, func(itemIDs []uint64) {
		c.raceSteps(maxContractDuration, func() {
			output := &meridianv1.MintItem{Account: owner.id, Type: outputType, Quantity: quantity}
			delivery := newStep("job_delivery", escrow, itemIDs[0], 1, newMint(output), newContractBurn(escrow, itemIDs[0]))
			if c.drawChance(0.1) {
				output.Quantity++
			} else if c.drawChance(0.1) {
				delivery.Operations = delivery.Operations[:1]
			}
			c.sendStep(c.drawAccount(), delivery, nil)
		})
	})
}

func (c *Clients) offerShipment(issuer *account) {
	escrow := c.drawOtherAccount(issuer)
	offer := newTransaction("courier_offer",
		newMint(&meridianv1.MintItem{Account: escrow.id, Type: itemTypeCount, Quantity: 1}),
		newMint(&meridianv1.MintItem{Account: escrow.id, Type: itemTypeCount, Quantity: 1}),
		newMint(&meridianv1.MintItem{Account: escrow.id, Type: 1 + c.random.Uint32N(commodityCount), Quantity: 1, ContainerOperation: 2}))
	c.sendStep(issuer, offer, func(itemIDs []uint64) {
		c.raceSteps(100*time.Millisecond, func() { c.acceptShipment(c.drawOtherAccount(escrow), escrow, itemIDs[0], itemIDs[1]) })
	})
}

func (c *Clients) acceptShipment(courier, escrow *account, contractID, packageID uint64) {
	accept := &meridianv1.SetAttributes{Account: escrow.id, ItemId: contractID, Attributes: []byte("accepted")}
	acceptance := newStep("courier_acceptance", escrow, contractID, 1,
		&meridianv1.Operation{Body: &meridianv1.Operation_SetAttributes{SetAttributes: accept}},
		newMove(&meridianv1.MoveItem{Account: escrow.id, ItemId: packageID, ToAccount: courier.id}), c.drawPay(courier, escrow))
	c.sendStep(courier, acceptance, func([]uint64) {
		c.raceSteps(maxContractDuration, func() {
			handOver := newMove(&meridianv1.MoveItem{Account: courier.id, ItemId: packageID, ToAccount: c.drawOtherAccount(courier).id})
			delivery := newStep("courier_delivery", escrow, contractID, 2, handOver, newContractBurn(escrow, contractID))
			if c.drawChance(0.1) {
				smuggle := newMove(&meridianv1.MoveItem{Account: courier.id, ItemId: c.drawItem(courier, nil).Id, ContainerId: packageID})
				delivery.Operations = append([]*meridianv1.Operation{smuggle}, delivery.Operations...)
			}
			c.sendStep(courier, delivery, nil)
		})
	})
}

// continueContract follows the first result of a.
func (c *Clients) continueContract(a *action) {
	step := a.body.GetTransaction()
	if onCommit, isStep := c.commitHandlers[step]; isStep && a.result.Action != nil {
		if c.Counts["ok "+step.Kind]++; onCommit != nil {
			onCommit(a.result.Action.CreatedItemIds)
		}
	}
}
