package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// Before incrementalFormatVersion, a base is a full copy. The files of each shard are concatenated, and cut into numbered parts.

func (b base) getConcatenatedPartName(shard uint32, number int64) string {
	return path.Join(basePartDirectory, fmt.Sprintf("%s.shard-%d.%06d", b.id, shard, number))
}

func (b base) listConcatenatedParts() (parts []*meridianv1.BackupPart) {
	for _, shard := range b.manifest.Shards {
		for offset, sizeBytes := int64(0), sumFileBytes(shard.Files); offset < sizeBytes; offset += basePartBytes {
			parts = append(parts, &meridianv1.BackupPart{Name: b.getConcatenatedPartName(shard.Cut.Shard, offset/basePartBytes), SizeBytes: min(sizeBytes-offset, basePartBytes)})
		}
	}
	return parts
}

// newConcatenatedTransfer returns the output of such a base, which a cluster gets while it can be rolled back to version 5.
func (r repository) newConcatenatedTransfer(ctx context.Context, written *base) transfer {
	return transfer{
		newWriter: func(shard uint32) shardWriter {
			return &concatenatedWriter{ctx: ctx, repository: r, base: written, shard: shard}
		},
		deleteOutput: func([]*meridianv1.ShardBackup) error {
			parts, err := r.store.ListObjectsWithPrefix(path.Join(basePartDirectory, written.id) + ".")
			if err != nil {
				return err
			}
			return r.deleteListedObjects(ctx, parts)
		},
	}
}

type concatenatedWriter struct {
	ctx        context.Context
	repository repository
	base       *base
	shard      uint32
	list       fileList
	pending    bytes.Buffer
	partCount  int64
}

func (w *concatenatedWriter) writePart(path string, data []byte) error {
	w.list.addPart(path, data)
	if w.pending.Write(data); w.pending.Len() < basePartBytes {
		return nil
	}
	return w.storePart()
}

func (w *concatenatedWriter) storePart() error {
	w.partCount++
	return w.repository.createVerifiedObject(w.ctx, w.base.getConcatenatedPartName(w.shard, w.partCount-1), w.pending.Next(basePartBytes))
}

func (w *concatenatedWriter) finish() (_ []*meridianv1.BackupFile, err error) {
	if w.pending.Len() > 0 {
		err = w.storePart()
	}
	return w.list.getFiles(), err
}

func (w *concatenatedWriter) abandonFile() {}

// concatenatedReader reads what a concatenatedWriter wrote.
type concatenatedReader struct {
	repository     repository
	base           *base
	shard          uint32
	remainingBytes int64
	partCount      int64
	part           bytes.Reader
}

func (r *concatenatedReader) Read(buffer []byte) (int, error) {
	if r.part.Len() == 0 && r.remainingBytes > 0 {
		content, err := r.repository.readObject(archive.Object{Name: r.base.getConcatenatedPartName(r.shard, r.partCount), SizeBytes: min(r.remainingBytes, basePartBytes)})
		if err != nil {
			return 0, err
		}
		r.part.Reset(content)
		r.partCount, r.remainingBytes = r.partCount+1, r.remainingBytes-int64(len(content))
	}
	return r.part.Read(buffer)
}

// readConcatenatedShard passes each file that source has of shard to consume, in one or more parts, and verifies it afterwards.
func (r repository) readConcatenatedShard(ctx context.Context, source *base, shard *meridianv1.ShardBackup, consume func(path string, data []byte) error) error {
	input := &concatenatedReader{repository: r, base: source, shard: shard.Cut.Shard, remainingBytes: sumFileBytes(shard.Files)}
	read := func(listed *meridianv1.BackupFile, consume func([]byte) error) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return readParts(io.LimitReader(input, listed.SizeBytes), consume)
	}
	return readVerifiedFiles(source.describeShard(shard), shard.Files, read, consume)
}
