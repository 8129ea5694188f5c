package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Verify checks the size and the digest of every file.
func (b *Backup) Verify(ctx context.Context) error {
	return runOnAll(ctx, len(b.Manifest.Shards), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		return b.readShard(b.Manifest.Shards[index], func(string, []byte) error { return ctx.Err() })
	})
}

// readShard passes each file of shard to consume, in one or more parts, and verifies it afterwards.
func (b *Backup) readShard(shard *pb.ShardBackup, consume func(path string, data []byte) error) error {
	for _, listed := range shard.Files {
		path := filepath.Join(getShardDirectory(b.Directory, shard.Cut.Shard), listed.Path)
		hash, sizeBytes := sha256.New(), int64(0)
		err := readParts(path, func(data []byte) error {
			hash.Write(data)
			sizeBytes += int64(len(data))
			return consume(listed.Path, data)
		})
		if err != nil {
			return err
		}
		if digest := hex.EncodeToString(hash.Sum(nil)); digest != listed.Sha256 {
			return fmt.Errorf("%s is damaged: it has %d bytes with SHA-256 %s, expected %d with %s", path, sizeBytes, digest, listed.SizeBytes, listed.Sha256)
		}
	}
	return nil
}

// readParts passes the file at path to consume. The last part is short, or empty.
func readParts(path string, consume func(data []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var part bytes.Buffer
	for isLast := false; !isLast; part.Reset() {
		length, err := part.ReadFrom(io.LimitReader(file, transferChunkBytes))
		if isLast = length < transferChunkBytes; err == nil {
			err = consume(part.Bytes())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RestoreReplica gives the new replica of shard in directory its state from source, unless it has state.
func RestoreReplica(source *pb.RestoreSource, shard command.ShardID, directory string) error {
	origin := shardserver.RestoreOrigin{ID: source.RestoreId, IdleTimestamp: source.CutTimestamp}
	err := shardserver.Restore(vfs.Default, directory, origin, func(outputDirectory string) error {
		opened, err := Open(source.Directory)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(opened.listCuts(), func(cut *pb.ShardCut) bool { return cut.Shard == uint32(shard) })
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
