package platform

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func getPolicy(t *testing.T) uint32 {
	t.Helper()
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Skipf("sched_getattr: %v", err)
	}
	return attributes.Policy
}

// The loops end only if the policy changes, so a failure is a timeout of the test.
func TestIdlePriorityEndsWithTaskOrByWatchdog(t *testing.T) {
	if err := EnableIdlePriority(); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	system := NewSystem(nil)
	for _, waitsForWatchdog := range []bool{false, true} {
		for wasIdle := false; !wasIdle; {
			system.RunAtIdlePriority(func() {
				wasIdle = getPolicy(t) == unix.SCHED_IDLE
				for waitsForWatchdog && getPolicy(t) == unix.SCHED_IDLE {
					runtime.GC()
				}
			})
		}
		if policy := getPolicy(t); policy != unix.SCHED_NORMAL {
			t.Fatalf("policy %d after the task, expected SCHED_NORMAL", policy)
		}
	}
}
