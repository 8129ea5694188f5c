//go:build !linux

package platform

// RaiseTimerSlack does nothing: only Linux has a timer slack.
func RaiseTimerSlack() error { return nil }
