package localcluster

import (
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
)

func TestForkedProcessDoesNotKeepTheListenerOfAProbe(t *testing.T) {
	// Without the lock on forks, about one probe in 400 finds the listener of the one before it.
	const forkerCount, probeCount = 3, 10_000
	address, err := ReserveFreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	var forkers sync.WaitGroup
	var isDone atomic.Bool
	defer forkers.Wait()
	defer isDone.Store(true)
	for range forkerCount {
		forkers.Go(func() {
			for !isDone.Load() {
				if err := exec.Command("true").Run(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for index := range probeCount {
		if !isTCPPortFree(address) {
			t.Fatalf("probe %d found %s in use", index, address)
		}
	}
}
