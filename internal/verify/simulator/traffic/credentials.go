package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const revocationProbeInterval = 500 * time.Millisecond

// replyFunc is a routing.Sink. The calls in this file are not recorded, because none may have an effect on an account.
type replyFunc func(status routing.Status, payload []byte)

func (f replyFunc) DeliverReply(_ uint64, status routing.Status, payload []byte) { f(status, payload) }

// probeRevocations revokes a credential for each account, on that account's shard. Once the shard has confirmed that, it
// sends calls under the credential, which must be refused after any failover, restart, snapshot or split.
func (c *Clients) probeRevocations(isRevoked map[uint64]bool) {
	if c.isStopped {
		return
	}
	account := c.drawAccount().id
	if credentialID := account; isRevoked[account] {
		c.sendRevokedCall(account, credentialID)
	} else {
		barrier := command.Command{Type: command.TypeQuery, Slot: command.AccountSlot(account), Barrier: command.BarrierRevoked, Number: credentialID}
		c.Send(routing.Call{Slot: barrier.Slot, Class: routing.ClassSession, Payload: barrier.Append(nil), Sink: replyFunc(func(status routing.Status, _ []byte) {
			isRevoked[account] = isRevoked[account] || status == routing.StatusAnswered
		})}, callTimeout)
	}
	c.Environment.Schedule(c.Environment.DrawDuration(0, revocationProbeInterval), func() { c.probeRevocations(isRevoked) })
}

// sendRevokedCall sends a read, which the leader does not log, or a ResolveRequest, which it does.
func (c *Clients) sendRevokedCall(account, credentialID uint64) {
	request := &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: account, Wallets: true}}}}}
	if c.drawChance(0.5) {
		request.Body = &meridianv1.Request_ResolveRequest{ResolveRequest: &meridianv1.ResolveRequest{Actor: account, RequestId: c.drawRequestID()}}
	}
	compiled, _ := c.compiler.Compile(request, "") // Both requests are valid.
	compiled.CredentialID = credentialID
	c.Send(routing.Call{Slot: compiled.Slot, Class: routing.ClassInteractive, Payload: compiled.Append(nil), Sink: replyFunc(func(status routing.Status, payload []byte) {
		response := &meridianv1.Response{}
		if status == routing.StatusCredentialRevoked ||
			status == routing.StatusAnswered && response.UnmarshalVT(payload) == nil && response.Error.GetCode() == meridianv1.Code_CODE_UNAUTHENTICATED {
			c.Counts["refusal of a revoked credential"]++
		} else if status == routing.StatusAnswered && getClass(response) != classUnknown {
			c.Fail("a revoked credential is accepted: credential %d got %v for %v", credentialID, response, request)
		}
	})}, callTimeout)
}
