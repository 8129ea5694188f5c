//go:build !linux

package bot

import (
	"context"
	"time"
)

// raiseTimerResolution is needed only on Linux.
func raiseTimerResolution(context.Context, time.Duration) error { return nil }
