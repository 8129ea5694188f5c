package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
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
		return readFileParts(filepath.Join(directory, listed.Path), consume)
	}, consume)
}

// RestoreReplica gives the new replica of shard in directory its state from source, unless it has state.
func RestoreReplica(source *meridianv1.RestoreSource, shard command.ShardID, directory string) error {
	origin := shardserver.RestoreOrigin{ID: source.RestoreId, IdleTimestamp: source.CutTimestamp}
	err := shardserver.Restore(vfs.Default, directory, origin, func(outputDirectory string) error {
		opened, err := Open(source.Directory)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(listCuts(opened.Manifest), func(cut *meridianv1.ShardCut) bool { return cut.Shard == uint32(shard) })
		if !bytes.Equal(opened.digest, source.ManifestSha256) || index < 0 {
			return fmt.Errorf("%s holds another backup than the one given to `meridian restore`", source.Directory)
		}
		output := fileSetWriter{output: vfs.Default, directory: outputDirectory}
		defer output.abandonFile()
		if err := opened.readShard(opened.Manifest.Shards[index], output.writePart); err != nil {
			return err
		}
		return output.finishFile()
	})
	if err != nil {
		return fmt.Errorf("restore shard %d, whose backup must be at the same path on every initial node: %w", shard, err)
	}
	return nil
}
