package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Verify checks the size and the digest of every file, and its own checksums unless the nodes have.
func (b *Backup) Verify(ctx context.Context) error {
	return runOnAll(ctx, len(b.Manifest.Shards), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		shard := b.Manifest.Shards[index]
		if version := clusterversion.Version(shard.Cut.ClusterVersion); version > clusterversion.Latest {
			return fmt.Errorf("shard %d has cluster version %d, but this binary supports versions up to %d: use a newer binary", shard.Cut.Shard, version, clusterversion.Latest)
		}
		if err := b.readShard(shard, func(string, []byte) error { return ctx.Err() }); err != nil {
			return err
		}
		return verifyChecksums(b.Manifest, getShardDirectory(b.Directory, shard.Cut.Shard))
	})
}

// verifyChecksums reads the files of a shard in directory, if the digests in manifest may be of damaged files.
func verifyChecksums(manifest *meridianv1.BackupManifest, directory string) error {
	if manifest.FormatVersion > minFormatVersion {
		return nil
	}
	err := shardserver.VerifyBackupFiles(directory)
	if errors.Is(err, platform.ErrCorrupt) {
		return unusableError{fmt.Errorf("%s was damaged on the node from which it was copied: %w", directory, err)}
	}
	return err
}

// readShard passes each file of shard to consume, in one or more parts, and verifies it afterwards.
func (b *Backup) readShard(shard *meridianv1.ShardBackup, consume func(path string, data []byte) error) error {
	directory := getShardDirectory(b.Directory, shard.Cut.Shard)
	return readVerifiedFiles(directory, shard.Files, func(listed *meridianv1.BackupFile, consume func([]byte) error) error {
		return readFileParts(vfs.Default, filepath.Join(directory, listed.Path), consume)
	}, consume)
}

// RestoreReplica gives the new replica of shard in directory its state from source, unless it has state. files is the node's, which reads placeholders.
func RestoreReplica(files vfs.FS, source *meridianv1.RestoreSource, shard command.ShardID, directory string) error {
	origin := shardserver.RestoreOrigin{ID: source.RestoreId, IdleTimestamp: source.CutTimestamp}
	fetcher, endCopy := deferred.FindFS(files), func() {}
	defer func() { endCopy() }()
	err := shardserver.Restore(vfs.Default, directory, origin, func(outputDirectory string) error {
		if fetcher != nil {
			endCopy = fetcher.BeginCopy()
		}
		opened, err := Open(source.Directory)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(listCuts(opened.Manifest), func(cut *meridianv1.ShardCut) bool { return cut.Shard == uint32(shard) })
		if !bytes.Equal(opened.digest, source.ManifestSha256) || index < 0 {
			return fmt.Errorf("%s holds another backup than the one given to `meridian restore`", source.Directory)
		}
		return opened.copyShard(fetcher, opened.Manifest.Shards[index], outputDirectory, directory)
	})
	if err != nil {
		return fmt.Errorf("restore shard %d, whose backup must be at the same path on every initial node: %w", shard, err)
	}
	return nil
}

// copyShard writes the files of shard to directory, from which the caller moves them to finalDirectory. It adds each deferred one to
// files as a placeholder, and checks that files can read its location. files may be nil if none is deferred.
func (b *Backup) copyShard(files *deferred.FS, shard *meridianv1.ShardBackup, directory, finalDirectory string) error {
	output := fileSetWriter{output: vfs.Default, directory: directory}
	defer output.abandonFile()
	isReadable := map[string]bool{}
	for _, listed := range shard.Files {
		single := &meridianv1.ShardBackup{Cut: shard.Cut, Files: []*meridianv1.BackupFile{listed}}
		if listed.DeferredLocation == "" {
			if err := b.readShard(single, output.writePart); err != nil {
				return err
			}
			continue
		} else if files == nil {
			return fmt.Errorf("%s is deferred, and the node's file system cannot fetch it", listed.Path)
		}
		var encoded []byte
		err := b.readShard(single, func(_ string, data []byte) error {
			encoded = append(encoded, data...)
			return nil
		})
		if err == nil {
			err = writePlaceholder(directory, listed.Path, func(path string) error {
				return files.AddPlaceholder(path, filepath.Join(finalDirectory, listed.Path), encoded)
			})
		}
		if err != nil {
			return err
		}
		path := filepath.Join(directory, listed.Path)
		// The placeholder of a small run has all of it.
		if !isReadable[listed.DeferredLocation] {
			if err := retryAttempt(context.Background(), func() error { return readFirstByte(files, path) }); err != nil {
				return fmt.Errorf("give this node access to %s, or restore with --download-history 0: %w", listed.DeferredLocation, err)
			}
			isReadable[listed.DeferredLocation] = !deferred.IsRun(path)
		}
	}
	return output.finishFile()
}

// writePlaceholder calls write to create a synced file at the relative path below directory, and makes its name durable.
func writePlaceholder(directory, path string, write func(fullPath string) error) error {
	fullPath, err := createParentDirectory(directory, path)
	if err == nil {
		err = write(fullPath)
	}
	if err != nil {
		return err
	}
	return wal.SyncDirectory(vfs.Default, filepath.Dir(fullPath))
}

func readFirstByte(files vfs.FS, path string) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(make([]byte, 1), 0)
	return errors.Join(err, file.Close())
}

// VerifyArchive reads the objects of archive, the store of the cluster's history, that the backup needs. It returns their size.
func (b *Backup) VerifyArchive(ctx context.Context, archive history.ObjectStore) (int64, error) {
	var verifiedBytes atomic.Int64
	err := runOnAll(ctx, len(b.Manifest.Shards), concurrentRequestCount, func(_ context.Context, index int) error {
		sizeBytes, err := shardserver.VerifyBackupArchive(getShardDirectory(b.Directory, b.Manifest.Shards[index].Cut.Shard), archive)
		verifiedBytes.Add(sizeBytes)
		return err
	})
	return verifiedBytes.Load(), err
}

// SumDeferredBytes returns, by location, the size of the history that the restored nodes fetch from there.
func (b *Backup) SumDeferredBytes() map[string]int64 {
	bytesByLocation, isCounted := map[string]int64{}, map[string]bool{}
	for _, file := range selectFiles(b.Manifest, func(file *meridianv1.BackupFile) bool { return file.DeferredLocation != "" }) {
		// A node keeps one copy of the files that shards share.
		if !isCounted[file.Sha256] {
			bytesByLocation[file.DeferredLocation] += file.DeferredBytes
		}
		isCounted[file.Sha256] = true
	}
	return bytesByLocation
}
