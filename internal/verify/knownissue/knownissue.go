// Package knownissue marks the tests of open bugs as expected to fail. docs/known-issues.md lists those bugs.
package knownissue

import "testing"

// ExpectFailure passes if violation, which describes how a promise was broken, is not nil. If it is nil, the bug no
// longer shows, and the test fails. A test reports a failure of its own setup with t.Fatal, never through violation.
// Its name starts with TestKnownIssue, or with TestLimit if it shows a limit of the design that docs/limits.md lists.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Error("the known issue no longer shows: make this test a regression test, and remove the issue from the docs")
		return
	}
	t.Logf("expected failure: %v", violation)
}
