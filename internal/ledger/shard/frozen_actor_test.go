package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestFrozenActorCannotActOnOtherAccounts(t *testing.T) {
	c := newTestCluster(t)
	actor, payer, payee := c.newAccount(1, 0), c.newAccount(2, 10), c.newAccount(3, 0)
	pending := c.submit(c.newTransaction(actor, burnMoney(payer, 1)))
	freeze := c.submit(c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: true}}}))
	c.deliverAmong()
	if committedAt, frozenAt := c.requireCode(pending, meridianv1.Code_CODE_OK).Timestamp, c.requireCode(freeze, meridianv1.Code_CODE_OK).Timestamp; committedAt >= frozenAt {
		t.Errorf("commit at %d, expected before the freeze at %d", committedAt, frozenAt)
	}
	refused := c.submit(c.newTransaction(actor, pay(payer, payee, 1)))
	c.deliverAmong()
	c.requireCode(refused, meridianv1.Code_CODE_ACCOUNT_FROZEN)
	c.execute(c.newTransaction(actor, pay(payer, actor, 1)))
	c.execute(c.newTransaction(actor, mintMoney(actor, 1)))
	c.entryVersion = command.EntryVersion3
	c.execute(c.newTransaction(actor, pay(payer, payee, 1)))
}
