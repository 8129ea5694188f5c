package runner

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/server/backup"
)

// ContinuousBackupReport describes the increments that were stored after the base.
type ContinuousBackupReport struct {
	IncrementCount int64 `json:"increment_count"`
	IncrementBytes int64 `json:"increment_bytes"`
	// MaxLossSeconds is the greatest age of the latest cut that could be restored, which is reached just before an increment is stored.
	MaxLossSeconds float64 `json:"max_loss_seconds"`
}

// continuousBackup runs backup.Follow with the default settings.
type continuousBackup struct {
	// stop stores the last increment, and returns the error of backup.Follow.
	stop           func() error
	report         ContinuousBackupReport
	restorableTime int64
	// restorable is closed once the base is complete.
	restorable chan struct{}
}

// startContinuousBackup returns once the base is complete, so that the load meets only the increments.
func (r *run) startContinuousBackup(ctx context.Context) error {
	if !r.WithContinuousBackup || r.workers.index != 0 {
		return nil
	}
	// That confirms the empty directory, which could be a mount point.
	if err := os.Mkdir(filepath.Join(r.directories.continuousBackup, "catalog"), 0o700); err != nil {
		return err
	}
	followContext, cancel := context.WithCancel(ctx)
	results := make(chan error, 1)
	continuous := &continuousBackup{restorable: make(chan struct{}), stop: sync.OnceValue(func() error {
		cancel()
		return <-results
	})}
	r.continuousBackup = continuous
	go func() {
		err := backup.Follow(followContext, r.target.operator, backup.FollowOptions{
			Location: r.directories.continuousBackup, BaseBytesPerSecond: backup.DefaultBytesPerSecond,
			Logger: slog.New(slog.NewTextHandler(r.Log, &slog.HandlerOptions{Level: slog.LevelWarn})), OnIncrement: continuous.observeIncrement,
		})
		if err != nil {
			r.fail(fmt.Errorf("continuous backup: %w", err))
		}
		results <- err
	}()
	return waitForEvent(ctx, continuous.restorable)
}

func (c *continuousBackup) observeIncrement(sizeBytes int, restorableTime int64) {
	if c.restorableTime != 0 {
		c.report.IncrementCount++
		c.report.IncrementBytes += int64(sizeBytes)
		c.report.MaxLossSeconds = max(c.report.MaxLossSeconds, time.Since(time.Unix(0, c.restorableTime)).Round(time.Millisecond).Seconds())
	} else if restorableTime != 0 {
		close(c.restorable)
	}
	c.restorableTime = restorableTime
}

func (r *run) stopContinuousBackup(context.Context) error {
	if r.continuousBackup == nil {
		return nil
	}
	return r.continuousBackup.stop()
}

// getReport returns nil if c is nil. The backup must have stopped.
func (c *continuousBackup) getReport() *ContinuousBackupReport {
	if c == nil {
		return nil
	}
	return &c.report
}
