package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// basePartBytes is the size of the objects into which the concatenated files of a shard are divided.
const basePartBytes = 16 << 20

func (b base) getPartName(shard uint32, number int64) string {
	return path.Join(basePartDirectory, fmt.Sprintf("%s.shard-%d.%06d", b.id, shard, number))
}

// newBase names a base that begins after the increment at last, which must have been stored.
func newBase(last position) *base {
	return &base{id: last.String() + "-" + rand.Text()[:8], position: last}
}

// newRecord describes a base with its manifest. It has no state.
func (b base) newRecord() record {
	created := record{BaseID: b.id, First: b.position, Last: b.position, Checksum: b.checksum, WriteTime: time.Unix(0, b.manifest.CompleteTime)}
	created.StartTime, created.EndTime = getTimeRange(listCuts(b.manifest))
	for _, shard := range b.manifest.Shards {
		created.SizeBytes += sumFileBytes(shard)
	}
	return created
}

// writeBase stores a full backup of cluster, reads each object back, and sets the manifest and checksum of written.
func (r repository) writeBase(ctx context.Context, cluster source, written *base, bytesPerSecond int64) (err error) {
	written.manifest, err = cluster.copyBase(ctx, transfer{
		bytesPerSecond: bytesPerSecond,
		deleteOutput:   func([]*meridianv1.ShardBackup) error { return r.deleteParts(written) },
		newWriter: func(shard uint32) shardWriter {
			return &partWriter{ctx: ctx, repository: r, base: written, shard: shard}
		},
	})
	if err != nil {
		return err
	}
	// The store may have lost a part since it was read back.
	if err := (repository{newRetryingStore(ctx, r.store)}).verifyParts(written); err != nil {
		return err
	}
	return r.writeManifest(ctx, written)
}

func (r repository) writeManifest(ctx context.Context, written *base) error {
	encoded, err := encodeManifest(written.manifest)
	if err != nil {
		return err
	}
	checksum := sha256.Sum256(encoded)
	written.checksum = checksum[:]
	return r.createVerifiedObject(ctx, written.getManifestName(), encoded)
}

// createVerifiedObject repeats a failed write, and reads the object back. No other command uses name.
func (r repository) createVerifiedObject(ctx context.Context, name string, content []byte) error {
	err := retryAttempt(ctx, func() error {
		if err := r.store.CreateObject(name, content); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return r.verifyContent(name, content)
}

func (r repository) listParts(source *base) ([]archive.Object, error) {
	return r.store.ListObjectsWithPrefix(path.Join(basePartDirectory, source.id) + ".")
}

func (r repository) deleteParts(source *base) error {
	parts, err := r.listParts(source)
	for _, part := range parts {
		if err == nil {
			err = r.store.DeleteObject(part.Name)
		}
	}
	return err
}

// verifyBasePosition returns errUnusable if the increments after the position of source begin beyond its cut. They do if
// the store lost the increment at that position, which a command without a catalog then wrote again.
func (r repository) verifyBasePosition(source *base) error {
	if source.manifest.FormatVersion == minFormatVersion {
		// Its chain may have joined two logs, so an earlier base is no substitute.
		return nil
	}
	objects, err := r.listIncrements(source.position)
	if err != nil {
		return err
	}
	for _, object := range objects {
		at, _ := parsePosition(object.Name)
		if at != source.position && at != source.position.getNext() {
			break
		}
		increment, err := r.readIncrement(object)
		if errors.Is(err, errUnusable) {
			continue
		} else if err != nil {
			return err
		}
		afterIndexes := map[uint32]uint64{}
		for _, log := range increment.Logs {
			if at == source.position {
				afterIndexes[log.Shard] = log.LastIndex
			} else if _, hasEarlierLog := afterIndexes[log.Shard]; !hasEarlierLog {
				afterIndexes[log.Shard] = log.AfterIndex
			}
		}
		for _, cut := range listCuts(source.manifest) {
			if afterIndex := afterIndexes[cut.Shard]; afterIndex > cut.Index {
				return unusableError{fmt.Errorf("the increments after base %s lack the entries %d to %d of shard %d", source.id, cut.Index+1, afterIndex, cut.Shard)}
			}
		}
	}
	return nil
}

// verifyParts returns errUnusable unless the store lists every part of source, with its size.
func (r repository) verifyParts(source *base) error {
	objects, err := r.listParts(source)
	if err != nil {
		return err
	}
	objectsByName := map[string]archive.Object{}
	for _, object := range objects {
		objectsByName[object.Name] = object
	}
	for _, shard := range source.manifest.Shards {
		for number, remainingBytes := int64(0), sumFileBytes(shard); remainingBytes > 0; number, remainingBytes = number+1, remainingBytes-basePartBytes {
			name, expectedBytes := source.getPartName(shard.Cut.Shard, number), min(remainingBytes, basePartBytes)
			part, isListed := objectsByName[name]
			if !isListed {
				return newMissingObjectError(name)
			} else if part.SizeBytes < expectedBytes {
				return unusableError{fmt.Errorf("%s is damaged: it has %d bytes, expected %d", name, part.SizeBytes, expectedBytes)}
			}
		}
	}
	return nil
}

func sumFileBytes(shard *meridianv1.ShardBackup) (sizeBytes int64) {
	for _, listed := range shard.Files {
		sizeBytes += listed.SizeBytes
	}
	return sizeBytes
}

// partWriter is the shardWriter of a base.
type partWriter struct {
	ctx        context.Context
	repository repository
	base       *base
	shard      uint32
	list       fileList
	pending    bytes.Buffer
	partCount  int64
}

func (w *partWriter) writePart(path string, data []byte) error {
	w.list.addPart(path, data)
	if w.pending.Write(data); w.pending.Len() < basePartBytes {
		return nil
	}
	return w.storePart()
}

func (w *partWriter) storePart() error {
	w.partCount++
	return w.repository.createVerifiedObject(w.ctx, w.base.getPartName(w.shard, w.partCount-1), w.pending.Next(basePartBytes))
}

func (w *partWriter) finish() (_ []*meridianv1.BackupFile, err error) {
	if w.pending.Len() > 0 {
		err = w.storePart()
	}
	return w.list.getFiles(), err
}

func (w *partWriter) abandonFile() {}

// partReader reads what a partWriter wrote.
type partReader struct {
	repository     repository
	base           *base
	shard          uint32
	remainingBytes int64
	partCount      int64
	part           bytes.Reader
}

func (r *partReader) Read(buffer []byte) (int, error) {
	if r.part.Len() == 0 && r.remainingBytes > 0 {
		content, err := r.repository.readObject(archive.Object{Name: r.base.getPartName(r.shard, r.partCount), SizeBytes: min(r.remainingBytes, basePartBytes)})
		if err != nil {
			return 0, err
		}
		r.part.Reset(content)
		r.partCount, r.remainingBytes = r.partCount+1, r.remainingBytes-int64(len(content))
	}
	return r.part.Read(buffer)
}

// readShard passes each file that source has of shard to consume, in one or more parts, and verifies it afterwards.
func (r repository) readShard(ctx context.Context, source *base, shard *meridianv1.ShardBackup, consume func(path string, data []byte) error) error {
	input := &partReader{repository: r, base: source, shard: shard.Cut.Shard, remainingBytes: sumFileBytes(shard)}
	read := func(listed *meridianv1.BackupFile, consume func([]byte) error) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return readParts(io.LimitReader(input, listed.SizeBytes), consume)
	}
	return readVerifiedFiles(getShardDirectory("base "+source.id, shard.Cut.Shard), shard.Files, read, consume)
}

// downloadShard writes the verified files that source has of shard to directory.
func (r repository) downloadShard(ctx context.Context, source *base, shard *meridianv1.ShardBackup, directory string) error {
	output := fileSetWriter{output: vfs.Default, directory: directory}
	defer output.abandonFile()
	if err := r.readShard(ctx, source, shard, output.writePart); err != nil {
		return err
	}
	if err := output.finishFile(); err != nil {
		return err
	}
	return verifyChecksums(source.manifest, directory)
}
