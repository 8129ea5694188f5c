package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (c *testCluster) submitHint(account uint64) *testCall {
	compiled, _ := new(command.Compiler).Compile(newWalletRead(account), "")
	compiled.Flag = true
	call := &testCall{}
	c.Submit([]routing.Call{{Slot: compiled.Slot, Class: routing.ClassInteractive, Deadline: c.runtime.MonotonicTime() + time.Second, Payload: compiled.Append(nil), Sink: call}})
	return call
}

func TestOnlyAHintIsServedWithoutAMajority(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	c.execute(c.newMint(account, account))
	c.groups[1].hasMajority = false
	read, hint := c.start(newWalletRead(account)), c.submitHint(account)
	if c.waitForReply(hint, time.Second); getBalance(&hint.response) == 0 {
		t.Errorf("hint with status %d and response %v, expected the balance", hint.status, &hint.response)
	}
	if c.environment.RunFor(10 * commitDelay); read.response.GetRead() != nil {
		t.Errorf("a read got %v without a majority, expected no view", &read.response)
	}
}
