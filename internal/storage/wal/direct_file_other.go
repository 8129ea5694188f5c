//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) (device BlockDevice, isEnabled bool) { return nil, false }

func evictSystemPages(vfs.File) error { return nil }
