package client

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestCloseWaitsForResultsThatHaveLeftTheTable(t *testing.T) {
	c := &Client{timer: time.NewTimer(time.Hour), cancel: func() {}}
	c.linkChanged = make(chan struct{})
	var hasRun atomic.Bool
	added := c.table.addCall(0)
	added.state, added.handler = stateSent, HandlerFunc(func(Result) { hasRun.Store(true) })
	completions := []completion{c.completeCall(added, 0, nil, nil)}
	time.AfterFunc(100*time.Millisecond, func() { c.deliverResults(completions) })
	if c.Close(); !hasRun.Load() {
		t.Error("Close returned before the handler had run")
	}
}
