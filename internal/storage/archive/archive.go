// Package archive connects a node's history logs to a directory or an S3-compatible store.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	pollInterval = time.Second
	// failureInterval is the pause after a failed upload. The segments stay on the local disk meanwhile.
	failureInterval = 10 * time.Second
	// minLocalSegmentCount keeps the records that a restart reads on the local disk.
	minLocalSegmentCount = 2
)

// Config says where and how a node archives its history.
type Config struct {
	// Location is an existing directory, or the URL http(s)://HOST[:PORT]/BUCKET[/PREFIX] of an
	// S3-compatible store. If it is empty, nothing is archived.
	Location string
	// IsRedundant is the operator's declaration that the archive loses no data, so that the replicas may
	// delete their copies.
	IsRedundant bool
	// LocalBytes is about how much of its newest sealed history each replica keeps in that case.
	LocalBytes int64
	// SegmentBytes is history.Options.SegmentBytes.
	SegmentBytes int64
}

// OpenStore returns the store at location, whose calls fail once ctx has ended.
func OpenStore(ctx context.Context, location string) (history.ObjectStore, error) {
	if strings.Contains(location, "://") {
		return openBucket(ctx, location)
	}
	return openDirectory(location)
}

// Start returns the archive for a node's history.Options, and advances it until ctx ends. It returns nil
// if config has no location.
func Start(ctx context.Context, config Config, logger *slog.Logger) (*history.Archive, error) {
	if config.Location == "" {
		if config.IsRedundant {
			return nil, errors.New("--archive-redundant needs --archive")
		}
		return nil, nil
	}
	store, err := OpenStore(ctx, config.Location)
	if err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	archive := &history.Archive{
		Store: store, IsRedundant: config.IsRedundant,
		LocalSegmentCount: uint64(max(minLocalSegmentCount, config.LocalBytes/cmp.Or(config.SegmentBytes, history.DefaultSegmentBytes))),
		WaitBeforeRetry: func(err error) bool {
			logger.Error("a shard waits for the archive to check a repeated request ID", "error", err)
			return waitFor(ctx, pollInterval)
		},
	}
	go advanceArchive(ctx, archive, logger)
	return archive, nil
}

func advanceArchive(ctx context.Context, archive *history.Archive, logger *slog.Logger) {
	for delay := pollInterval; waitFor(ctx, delay); {
		switch hasAdvanced, err := archive.Advance(); {
		case err != nil && ctx.Err() == nil:
			logger.Warn("archiving the history failed", "error", err, "retry_after", failureInterval)
			delay = failureInterval
		case hasAdvanced:
			delay = 0
		default:
			delay = pollInterval
		}
	}
}

// waitFor returns true after delay, or false when ctx ends.
func waitFor(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
