package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestReadOfTwoShardsPrecedesTheWaitingTransactionOnItsAccounts(t *testing.T) {
	c := newTestCluster(t)
	actor, other := c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(c.slotMap.Ranges[1].Slots)
	request := newWalletRead(actor)
	request.GetRead().Accounts = append(request.GetRead().Accounts, &meridianv1.AccountQuery{Account: other, Wallets: true})
	mint, read := c.start(c.newMint(actor, other)), c.start(request)
	c.waitForReply(mint, time.Second)
	if c.waitForReply(read, time.Second); mint.response.Error != nil || read.response.Error != nil || read.response.Timestamp >= mint.response.Timestamp {
		t.Errorf("read %v and mint %v, expected both to succeed in that order", &read.response, &mint.response)
	}
}
