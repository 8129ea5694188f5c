package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// firstProbeAccount is far above the accounts that the clients contend for.
	firstProbeAccount = 1 << 20
	probeRetryDelay   = 50 * time.Millisecond
)

// SendProbe commits a transaction that needs the shards of actorSlots and otherSlots, and that no guard can reject.
// It passes every attempt to send, and calls done with the final response.
func (c *Clients) SendProbe(actorSlots, otherSlots command.SlotRange, send func(routing.Call, time.Duration), done func(*meridianv1.Response)) {
	actor, transaction := findProbeAccount(actorSlots), newTransaction("probe")
	for _, account := range []uint64{actor, findProbeAccount(otherSlots)} {
		mint := &meridianv1.MintMoney{Account: account, Currency: 1, Amount: 1}
		transaction.Operations = append(transaction.Operations, &meridianv1.Operation{Body: &meridianv1.Operation_MintMoney{MintMoney: mint}})
	}
	request := newActionRequest(&meridianv1.Action{Actor: actor, RequestId: c.drawRequestID(), Body: &meridianv1.Action_Transaction{Transaction: transaction}})
	var sendAttempt func()
	sendAttempt = func() {
		c.sendThrough(send, request, func(response *meridianv1.Response) {
			if getClass(response) == classUnknown {
				c.runAfter(probeRetryDelay, sendAttempt)
			} else {
				done(response)
			}
		}).isReliable = true
	}
	sendAttempt()
}

func findProbeAccount(slots command.SlotRange) uint64 {
	account := uint64(firstProbeAccount)
	for !slots.Contains(command.AccountSlot(account)) {
		account++
	}
	return account
}
