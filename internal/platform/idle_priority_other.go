//go:build !linux

package platform

import "errors"

// EnableIdlePriority fails, because it needs Linux.
func EnableIdlePriority() error { return errors.ErrUnsupported }

// RunAtIdlePriority implements Runtime.
func (*System) RunAtIdlePriority(task func()) { task() }
