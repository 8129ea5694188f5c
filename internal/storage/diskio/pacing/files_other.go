//go:build !linux

package pacing

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeRange leaves the range to the next sync.
func writeRange(vfs.File, int64, int64) error { return nil }

func checkExclusiveAccess(*os.File) error { return errors.ErrUnsupported }
