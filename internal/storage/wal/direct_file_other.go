//go:build !linux

package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func enableDirectIO(vfs.File) (device BlockDevice, isEnabled bool) { return nil, false }

func evictSystemPages(vfs.File) error { return nil }

func allocateFile(vfs.File, int64) error { return errors.ErrUnsupported }
