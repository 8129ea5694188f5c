//go:build !linux

package backup

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCachedPages(vfs.File) {}
