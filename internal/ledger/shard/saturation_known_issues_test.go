package shard

import (
	"fmt"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// These tests count the shard's own bytes, items, consensus rounds and logged time, so none depends on the machine.

func (c *testCluster) importItems(account uint64, items *meridianv1.ItemColumns) (firstItemID uint64) {
	action := &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}}
	return c.execute(c.newAction(account, action)).Action.CreatedItemIds[0]
}

func newItemColumns(itemCount, attributeBytes int) *meridianv1.ItemColumns {
	return &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		AttributeLengths: slices.Repeat([]uint32{uint32(attributeBytes)}, itemCount), Attributes: make([]byte, itemCount*attributeBytes),
	}
}

// measureExpiryMs returns the logged time for which a session that is never renewed lives, while another is renewed every renewalIntervalMs.
func measureExpiryMs(t *testing.T, timeoutMs uint32, renewalIntervalMs uint64) (elapsedMs uint64) {
	const tickMs = 100
	c := newTestCluster(t)
	s, sessions := c.shards[1], c.openSessions(2, func() uint32 { return timeoutMs })
	for isLive := true; isLive; {
		// The leader chooses the type of each tick in the same way.
		if elapsedMs += tickMs; s.AreRenewalsDelayed() {
			s.applyEntry(func() { s.ApplyGraceTick(tickMs) })
		} else {
			c.tick(1, tickMs)
		}
		if c.deliverAmong(); elapsedMs%renewalIntervalMs == 0 {
			c.execute(newRenewal(sessions[0]))
		}
		ended, opened := s.GetLiveIncarnations(sessions[1].Location)
		if isLive = ended < opened; elapsedMs > 2*maxGraceMs {
			t.Fatalf("the session is still live after %d ms", elapsedMs)
		}
	}
	return elapsedMs
}

func TestKnownIssueOneLateRenewalDelaysTheExpiryOfAnotherSession(t *testing.T) {
	const timeoutMs, maxExpiryMs = 5000, 5500
	if expiryMs := measureExpiryMs(t, timeoutMs, 1000); expiryMs < timeoutMs || expiryMs > maxExpiryMs {
		t.Fatalf("without a late renewal, the session expired after %d ms, expected %d to %d", expiryMs, timeoutMs, maxExpiryMs)
	}
	var violation error
	if expiryMs := measureExpiryMs(t, timeoutMs, 3500); expiryMs > maxExpiryMs {
		violation = fmt.Errorf("the session expired after %d ms, expected at most %d", expiryMs, maxExpiryMs)
	}
	knownissue.ExpectFailure(t, violation)
}
