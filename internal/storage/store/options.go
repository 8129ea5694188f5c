package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

// The tuning of Pebble. journal/design/storage.md has the measurements.
const (
	// Every checkpoint spans the whole key range and adds one L0 sublevel. Pebble compacts L0 at half
	// of this threshold, so 8 checkpoints share one rewrite of the level below.
	l0CompactionThreshold = 16
	baseLevelBytes        = 256 << 20
	targetFileBytes       = 16 << 20
	blockBytes            = 4 << 10
	indexBlockBytes       = 16 << 10
	bloomBitsPerKey       = 10
	// bytesPerSync spreads the write-back of a table, which would otherwise delay the WAL's fsync.
	bytesPerSync = 1 << 20
	// The memtable is never written.
	memtableBytes = 64 << 10
	maxOpenFiles  = 256
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// Cache is shared by the stores of a node. With nil, the store has a small cache of its own.
	Cache *Cache
	// IsBrief is for a store that is closed again at once, and is discarded after a crash before that. Its commits are durable only
	// after Close, and it has no compactions, for which Close would wait.
	IsBrief bool
	// Maintenance paces the compactions. With nil they run at full speed.
	Maintenance *pacing.Budget
	// Fatal receives a failure after which the replica cannot continue. It may be nil.
	Fatal func(error)
	// ReportDamage receives the corruption that a Snapshot or a compaction finds. With nil, it goes to Fatal.
	ReportDamage func(error)
	// Deterministic turns off Pebble's background work, so that a simulation replays exactly. Tables
	// are then never compacted, so it suits short simulations only.
	Deterministic bool
}

// reportFatal passes the wrapped err to o.Fatal and returns it.
func (o Options) reportFatal(operation string, err error) error {
	err = wrapError(operation, o.Directory, o.classifyFileError(err))
	if o.Fatal != nil {
		o.Fatal(err)
	}
	return err
}

// reportRecoverable is reportFatal for work on which no state depends.
func (o Options) reportRecoverable(operation string, err error) error {
	wrapped := wrapError(operation, o.Directory, o.classifyFileError(err))
	switch {
	case errors.Is(wrapped, platform.ErrCorrupt) && o.ReportDamage != nil:
		o.ReportDamage(wrapped)
	case !diskio.IsTransient(wrapped):
		return o.reportFatal(operation, err)
	}
	return wrapped
}

func makePebbleOptions(options Options) *pebble.Options {
	result := &pebble.Options{
		FS:                    options.FS,
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		DisableWAL:            true,
		MemTableSize:          memtableBytes,
		L0CompactionThreshold: l0CompactionThreshold,
		L0StopWritesThreshold: math.MaxInt32,
		LBaseMaxBytes:         baseLevelBytes,
		BytesPerSync:          bytesPerSync,
		MaxOpenFiles:          maxOpenFiles,
		MaxManifestFileSize:   maxManifestDataBytes,
		Logger:                quietLogger{options},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = options.reportRecoverable("compact", err) },
			// The operation that found the corruption also returns it.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	result.DisableAutomaticCompactions = options.Deterministic || options.IsBrief
	result.DisableTableStats = options.Deterministic
	if options.Cache != nil {
		result.Cache = options.Cache.blocks
	}
	// The default is a goroutine for each core in each of a node's stores.
	result.Experimental.FileCacheShards = 2
	// Read-triggered compactions would undo the batching of checkpoints in L0.
	result.Experimental.ReadSamplingMultiplier = -1
	for level := range result.Levels {
		result.Levels[level] = pebble.LevelOptions{
			BlockSize:      blockBytes,
			IndexBlockSize: indexBlockBytes,
			FilterPolicy:   bloom.FilterPolicy(bloomBitsPerKey),
		}
		result.TargetFileSizes[level] = targetFileBytes
	}
	result.EnsureDefaults()
	return result
}

// quietLogger drops Pebble's messages. Errors arrive as return values and events.
type quietLogger struct{ options Options }

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

// Fatalf must not return: Pebble calls it when it cannot tell whether its manifest was written.
func (l quietLogger) Fatalf(format string, arguments ...any) {
	panic(l.options.reportFatal("update", fmt.Errorf(format, arguments...)))
}
