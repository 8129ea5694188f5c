package client

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestClientsOfALoopTakeTurnsToDial(t *testing.T) {
	loop, err := NewEventLoop()
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	const turnCount = 10
	startTime := time.Now()
	for range turnCount*cap(loop.dialPermits) + 1 {
		if err := loop.waitForDialPermit(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if elapsed := time.Since(startTime); elapsed < turnCount*dialPermitTime {
		t.Errorf("%d turns of dials started within %v, expected at least %v each", turnCount, elapsed, dialPermitTime)
	}
}

func TestDialWithoutAPermitEndsWithItsContext(t *testing.T) {
	c := &Client{options: Options{EventLoop: &EventLoop{dialPermits: make(chan struct{})}}}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	// The client has no TLS configuration, so it cannot have dialed.
	if _, err := c.dialAnyAddress(ctx, []string{"first", "second"}, time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error %v, expected that of the context", err)
	}
}
