package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// newBase names a base that begins after the increment at last, which must have been stored.
func newBase(last position) *base {
	return &base{id: last.String() + "-" + rand.Text()[:8], position: last}
}

// newRecord describes a base with its manifest. It has no state.
func (b base) newRecord() record {
	created := record{BaseID: b.id, First: b.position, Last: b.position, Checksum: b.checksum, WriteTime: time.Unix(0, b.manifest.CompleteTime)}
	created.StartTime, created.EndTime = getTimeRange(listCuts(b.manifest))
	created.ParentID, created.OldestOwner = b.manifest.ParentBaseId, b.position
	for _, part := range b.listParts() {
		if ownerID, _ := parsePartName(part.Name); ownerID == b.id {
			created.SizeBytes += part.SizeBytes
		} else if at, _ := parsePosition(part.Name); at.isBefore(created.OldestOwner) {
			created.OldestOwner = at
		}
	}
	return created
}

func (b base) describeShard(shard *meridianv1.ShardBackup) string {
	return getShardDirectory("base "+b.id, shard.Cut.Shard)
}

// baseOptions configures writeBase.
type baseOptions struct {
	formatVersion  uint32
	bytesPerSecond int64
	// parent is the zero value if there is none, and before incrementalFormatVersion.
	parent record
	checks *partChecks
}

// writeBase stores a backup of cluster, reads each new object back, and sets the manifest and checksum of written.
func (r repository) writeBase(ctx context.Context, cluster source, written *base, options baseOptions) (err error) {
	output, upload := r.newConcatenatedTransfer(ctx, written), newBaseUpload(ctx, r, options.checks, written)
	if options.formatVersion >= incrementalFormatVersion {
		output = upload.newTransfer()
	}
	if options.parent.BaseID != "" {
		if err := retryAttempt(ctx, func() error { return upload.loadParent(options.parent) }); err != nil {
			return fmt.Errorf("read the previous base: %w", err)
		}
	}
	output.bytesPerSecond = options.bytesPerSecond
	written.manifest, err = cluster.copyBase(ctx, output)
	// No part is written after the base has failed, when its record is removed.
	if err = cmp.Or(upload.writes.Wait(), err); err != nil {
		return err
	}
	written.manifest.FormatVersion, written.manifest.ParentBaseId = options.formatVersion, written.parentID
	// The store may have lost a part since it was read back.
	listing, err := repository{newRetryingStore(ctx, r.store)}.listParts()
	if err == nil {
		err = listing.verifyBase(written)
	}
	if err != nil {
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

// readRecordedBase returns errUnusable if the manifest is missing, or is not the one of expected.
func (r repository) readRecordedBase(expected record) (*base, error) {
	name := base{id: expected.BaseID}.getManifestName()
	objects, err := r.store.ListObjectsWithPrefix(name)
	if err != nil {
		return nil, err
	} else if len(objects) == 0 {
		return nil, newMissingObjectError(name)
	}
	found, err := r.readBase(objects[0])
	if err == nil && expected.Checksum != nil && !bytes.Equal(found.checksum, expected.Checksum) {
		err = unusableError{fmt.Errorf("%s is not the manifest that was written", name)}
	}
	return found, err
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

func sumFileBytes(files []*meridianv1.BackupFile) (sizeBytes int64) {
	for _, listed := range files {
		sizeBytes += listed.SizeBytes
	}
	return sizeBytes
}

// SumBackupBytes returns the size of the files that a restore of manifest gives to one replica of each shard.
func SumBackupBytes(manifest *meridianv1.BackupManifest) (sizeBytes int64) {
	for _, shard := range manifest.Shards {
		for _, file := range shard.Files {
			sizeBytes += cmp.Or(file.DeferredBytes, file.SizeBytes)
		}
	}
	return sizeBytes
}

// selectFiles returns the files of all shards of manifest that isSelected accepts.
func selectFiles(manifest *meridianv1.BackupManifest, isSelected func(*meridianv1.BackupFile) bool) (files []*meridianv1.BackupFile) {
	for _, shard := range manifest.Shards {
		for _, file := range shard.Files {
			if isSelected(file) {
				files = append(files, file)
			}
		}
	}
	return files
}

// sumArchivedBytes returns the size of the files for which a base refers to the cluster's archive.
func sumArchivedBytes(manifest *meridianv1.BackupManifest) int64 {
	return sumFileBytes(selectFiles(manifest, func(file *meridianv1.BackupFile) bool { return file.ArchiveObject != "" }))
}
