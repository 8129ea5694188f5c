//go:build !linux

package node

import "time"

func readIdleTime() time.Duration { return 0 }
