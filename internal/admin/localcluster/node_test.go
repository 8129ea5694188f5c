package localcluster

import (
	"strings"
	"testing"
)

func TestExitCauseStartsAtTheCrash(t *testing.T) {
	stacks := strings.Repeat("\ngoroutine 7 [select]:\nmain.run()\n", logTailBytes)
	for _, firstLine := range []string{"panic: index out of range", "fatal error: concurrent map writes", "SIGQUIT: quit"} {
		cause := extractExitCause([]byte("level=INFO msg=started\n" + firstLine + stacks))
		if !strings.HasPrefix(cause, firstLine) || len(cause) > logTailBytes {
			t.Errorf("the cause has %d bytes and starts with %.40q, expected at most %d and %q", len(cause), cause, logTailBytes, firstLine)
		}
	}
	const lastLine = "meridian: the disk is full"
	if cause := extractExitCause([]byte(stacks + lastLine + "\n")); !strings.HasSuffix(cause, lastLine) {
		t.Errorf("the cause is %q, expected the end of a log without a crash", cause)
	}
}
