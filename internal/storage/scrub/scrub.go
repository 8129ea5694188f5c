// Package scrub reads a node's immutable files at a low rate, to find damage before a peer's copy is lost too.
package scrub

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

// The defaults of Options.
const (
	DefaultBytesPerSecond = 4 << 20
	DefaultInterval       = 10 * time.Minute
)

// Check verifies one immutable file. Both functions are safe on any goroutine, also after the file's owner has closed.
type Check struct {
	// Verify reads the file through files. Its error wraps platform.ErrCorrupt for a wrong checksum or a missing
	// file. It is nil for a file that its owner has deleted.
	Verify func(files vfs.FS) error
	// ReportDamage has the file's replica rebuilt.
	ReportDamage func(error)
}

// Run verifies the file, and reports it if two reads in a row find a wrong checksum, no file or an unreadable sector.
// It returns any other error.
func (c Check) Run(files vfs.FS) (isDamaged bool, err error) {
	for range 2 {
		if err = c.Verify(files); !diskio.IsDamage(err) {
			return false, err
		}
	}
	c.ReportDamage(err)
	return true, nil
}

// Options configures a Scrubber.
type Options struct {
	// BytesPerSecond limits the reads. 0 turns the scrub off.
	BytesPerSecond int64
	// Interval is the pause before each pass.
	Interval time.Duration
}

// Scrubber runs passes over all files. Its counters start with the process.
type Scrubber struct {
	ReadBytes, PassCount, DamagedFileCount atomic.Uint64
}

// Run scrubs until ctx ends. listChecks returns the files that exist at the start of a pass.
func (s *Scrubber) Run(ctx context.Context, options Options, listChecks func() []Check, logger *slog.Logger) {
	files := directFS{vfs.Default, func(readBytes int) error {
		s.ReadBytes.Add(uint64(readBytes))
		return monotonic.Sleep(ctx, time.Duration(int64(readBytes)*int64(time.Second)/options.BytesPerSecond))
	}}
	for options.BytesPerSecond > 0 && monotonic.Sleep(ctx, options.Interval) == nil {
		checks := listChecks()
		// With a random order, a node that restarts during every pass still covers all files.
		for _, index := range rand.Perm(len(checks)) {
			switch isDamaged, err := checks[index].Run(files); {
			case ctx.Err() != nil:
				return
			case isDamaged:
				s.DamagedFileCount.Add(1)
			case err != nil:
				logger.Warn("cannot scrub a file", "error", err)
			}
		}
		s.PassCount.Add(1)
	}
}
