package checker_test

import (
	"fmt"
	"testing"

	"github.com/dovetailforge/meridian/internal/verify/checker"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// without_session has no effect for an instance, so the recorded response stays correct.
func TestKnownIssueCheckerRejectsAnInstancesResolutionWithoutSession(t *testing.T) {
	recorded := recordScenario(t)
	verifyRecord := func() *checker.Report {
		copied := recorded.clone()
		report, err := checker.VerifyEvents(copied.events, copied.history, checker.Options{CompleteRecords: true, NeverUpgraded: true, FindCredential: copied.findCredential})
		requireNoError(t, err)
		return report
	}
	requireNoViolation(t, verifyRecord())
	resolution, _ := recorded.getEvents("checkout resolution")
	resolution.Request.GetResolveRequest().WithoutSession = true
	var falseAlarm error
	if report := verifyRecord(); report.ViolationCount > 0 {
		falseAlarm = fmt.Errorf("the violations are %v, expected none", report.Violations)
	}
	knownissue.ExpectFailure(t, falseAlarm)
}
