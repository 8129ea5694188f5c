//go:build !linux

package platform

import "time"

// alarmPool has nothing to do: only on Linux does the runtime round its sleeps to milliseconds.
type alarmPool struct{}

func (*alarmPool) runAfter(delay time.Duration, task func()) { time.AfterFunc(delay, task) }

func (*alarmPool) close() {}
