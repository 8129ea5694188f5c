package client

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueConsecutiveLargeTransferIsRestarted(t *testing.T) {
	ledger := &Client{book: addressBook{configured: []string{"first", "second"}}}
	ledger.link = new(link)
	ledger.link.input.frameBytes.Store(5 << 20)
	if !ledger.shouldKeepHomeLink() {
		t.Fatal("a failed renewal restarts the first large response")
	}
	ledger.hasTransferEnded = true
	var violation error
	if !ledger.shouldKeepHomeLink() {
		violation = errors.New("a failed renewal discards 5 MiB of the second response, although no other link is known to be faster")
	}
	knownissue.ExpectFailure(t, violation)
}
