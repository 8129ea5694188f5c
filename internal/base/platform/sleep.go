package platform

import (
	"context"
	"time"
)

// Sleep waits for delay or until ctx ends, and returns ctx.Err(). It uses the system's clock, not a Runtime's.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}
