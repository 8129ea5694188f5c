package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueInspectLimitDoesNotBoundWallets(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("(?s)(.+)", "compensate 42 --ticket A --money 1=111 --money 2=222")
	output := r.expectOutput("(?s)(.+)", "inspect account 42 --limit 1 --json")
	var violation error
	if strings.Contains(output, `"111"`) && strings.Contains(output, `"222"`) {
		violation = errors.New("--limit 1 showed 2 wallets")
	}
	knownissue.ExpectFailure(t, violation)
}
