package runner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

const (
	// consoleInterval is the refresh period of the console's overview.
	consoleInterval      = time.Second
	archiveDirectoryName = "archive"
)

// OperationsReport describes the operator's work that ran beside the load.
type OperationsReport struct {
	FeedRecordCount int64   `json:"feed_record_count"`
	FeedLagP99Ms    float64 `json:"feed_lag_p99_ms"`
	FeedLagMaxMs    float64 `json:"feed_lag_max_ms"`
	// BackupAtSeconds is the start of the backup in the run.
	BackupAtSeconds float64 `json:"backup_at_seconds"`
	BackupSeconds   float64 `json:"backup_seconds"`
	BackupBytes     int64   `json:"backup_bytes"`
	// ArchivedBytes is what the nodes of a local cluster archived during the load.
	ArchivedBytes int64   `json:"archived_bytes"`
	StatusP99Ms   float64 `json:"status_p99_ms"`
}

// createArchive creates the archive directory of a local cluster, and returns the nodes' argument for it.
func createArchive(clusterDirectory string) (nodeArgument string, err error) {
	directory := filepath.Join(clusterDirectory, archiveDirectoryName)
	return "--archive=" + directory, os.Mkdir(directory, 0o700)
}

// runOperations follows the feed and polls the status throughout the load, and takes one backup.
func (r *run) runOperations(ctx context.Context) error {
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	r.operations = new(OperationsReport)
	archivedBytes := r.measureArchiveBytes()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.followFeed(ctx) })
	group.Go(func() error { return r.pollStatus(ctx) })
	group.Go(func() error { return r.takeBackup(ctx) })
	err := group.Wait()
	r.operations.ArchivedBytes = r.measureArchiveBytes() - archivedBytes
	return err
}

func (r *run) measureArchiveBytes() int64 {
	if r.target.local == nil {
		return 0
	}
	return measureDirectoryBytes(filepath.Join(r.directories.data, archiveDirectoryName))
}

// followFeed reads the transactions of the load. The lag is highest just before a batch arrives: it is
// then the age of the previous batch's position.
func (r *run) followFeed(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lags histogram
	position, endTime := r.startTime, r.startTime.Add(r.Workload.Duration)
	err := r.ledger.Feed(ctx, &meridianv1.FeedRequest{After: &meridianv1.Position{Timestamp: position.UnixNano()}}, func(batch *meridianv1.FeedBatch) error {
		lags.add(time.Since(position))
		r.operations.FeedRecordCount += int64(len(batch.Records))
		if position = time.Unix(0, batch.Position.GetTimestamp()); position.After(endTime) {
			cancel()
		}
		return nil
	})
	if !position.After(endTime) {
		return fmt.Errorf("follow the feed: %w", err)
	}
	r.operations.FeedLagP99Ms, r.operations.FeedLagMaxMs = lags.findQuantile(0.99), lags.findQuantile(1)
	return nil
}

func (r *run) pollStatus(ctx context.Context) error {
	var latencies histogram
	for elapsed := time.Duration(0); elapsed < r.Workload.Duration; elapsed += consoleInterval {
		if err := r.sleepUntil(ctx, elapsed); err != nil {
			return err
		}
		startTime := time.Now()
		if _, err := r.target.getStatus(ctx); err != nil {
			return err
		}
		latencies.add(time.Since(startTime))
	}
	r.operations.StatusP99Ms = latencies.findQuantile(0.99)
	return nil
}

// takeBackup writes a backup with the default settings, after the first quarter of the load.
func (r *run) takeBackup(ctx context.Context) error {
	offset := r.Workload.Duration / 4
	if err := r.sleepUntil(ctx, offset); err != nil {
		return err
	}
	cluster, startTime := backup.NewCluster(r.target.operator), time.Now()
	defer cluster.Close()
	options := backup.Options{Directory: r.directories.backup, BytesPerSecond: backup.DefaultBytesPerSecond}
	if _, err := cluster.BackUp(ctx, options); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	report := r.operations
	report.BackupAtSeconds, report.BackupSeconds = offset.Seconds(), time.Since(startTime).Round(time.Millisecond).Seconds()
	report.BackupBytes = measureDirectoryBytes(options.Directory)
	r.logf("Backed up %d MiB in %.1f s", report.BackupBytes>>20, report.BackupSeconds)
	return nil
}
