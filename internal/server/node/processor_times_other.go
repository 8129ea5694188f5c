//go:build !linux

package node

import "time"

func readProcessorTimes() (idleTime, stealTime time.Duration) { return 0, 0 }
