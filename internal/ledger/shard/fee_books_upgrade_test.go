package shard

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueFirstFeeOfAnEarlierScheduleIsUnlisted(t *testing.T) {
	c := newTestCluster(t)
	c.entryVersion = command.EntryVersion3
	buyer, commodity, recipient := c.newAccount(1, 1000), c.findCommodity(1), c.newAccount(2, 0)
	setting := c.compile(c.newFeeSetting(buyer, commodity, recipient))
	setting.Number, setting.Legs = 0, setting.Legs[:1]
	c.requireCode(c.submitCommand(setting), meridianv1.Code_CODE_OK)
	c.entryVersion = EntryVersion
	c.newMaker(3, commodity, 1000, 1)
	c.execute(c.newBuy(buyer, commodity, 1000, 1))
	c.requireBalance(recipient, 0)
	var violation error
	if view := c.requireCode(c.submitIndexRead(recipient, true), meridianv1.Code_CODE_OK).Read.Accounts[0]; len(view.Orders) == 0 {
		violation = fmt.Errorf("the order index of account %d lacks book %d, which owes it a fee", recipient, commodity)
	}
	c.tick(1, 50)
	c.deliverAmong()
	c.requireBalance(recipient, 10)
	knownissue.ExpectFailure(t, violation)
}
