package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// basePartBytes is the size of the objects into which the concatenated files of a shard are divided.
const basePartBytes = 16 << 20

// Parts without a manifest count as abandoned once supersedingBaseCount later bases are complete. Until then another command may be writing them.
const supersedingBaseCount = 2

// repositoryDirectories is in the order of deletion. Without its manifest, a base needs neither its parts nor its increments.
var repositoryDirectories = []string{baseDirectory, incrementDirectory, basePartDirectory}

func (b base) getPartName(shard uint32, number int64) string {
	return path.Join(basePartDirectory, fmt.Sprintf("%s.shard-%d.%06d", b.id, shard, number))
}

// newBase names a base that begins after the increment at last, which must have been stored.
func newBase(last position) *base {
	return &base{id: last.String() + "-" + rand.Text()[:8], position: last}
}

// writeBase stores a full backup of cluster, and sets written.manifest. After an error the caller calls deleteFailedBase or repeatManifest.
func (r repository) writeBase(ctx context.Context, cluster *Cluster, written *base, bytesPerSecond int64) (err error) {
	deleteParts := func([]*meridianv1.ShardBackup) error { return r.deleteParts(written) }
	written.manifest, err = cluster.copyShards(ctx, transfer{bytesPerSecond: bytesPerSecond, deleteOutput: deleteParts, newWriter: func(shard uint32) shardWriter {
		return &partWriter{store: r.store, base: written, shard: shard}
	}})
	if err != nil {
		return err
	}
	return r.writeManifest(written)
}

// writeManifest completes a base whose parts are stored. It can be repeated.
func (r repository) writeManifest(written *base) error {
	encoded, err := encodeManifest(written.manifest)
	if err != nil {
		return err
	}
	if err := r.store.CreateObject(written.getManifestName(), encoded); err != nil && !errors.Is(err, fs.ErrExist) {
		// Only a full file system is a certain refusal. A bucket's error may answer the retry of an upload that is still in progress.
		written.isManifestInDoubt = written.isManifestInDoubt || !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)
		return err
	}
	// Another command may have taken the parts for abandoned, or the increment at last may have been replaced.
	if err = r.verifyBase(written); errors.Is(err, errUnusable) {
		err = errors.Join(err, r.store.DeleteObject(written.getManifestName()))
	}
	return err
}

// repeatManifest writes the manifest of a base that has isManifestInDoubt set. It returns errUnusable if that is of no use any more.
func (r repository) repeatManifest(failed *base) error {
	manifests, err := r.listBases()
	if err != nil {
		return err
	}
	if failed.hasManifestIn(manifests) || failed.isSupersededBy(manifests) {
		return errUnusable
	}
	if err := r.verifyBase(failed); err != nil {
		return err
	}
	return r.writeManifest(failed)
}

func (r repository) deleteParts(source *base) error {
	return r.deleteObjects(basePartDirectory, func(name string) bool { return strings.HasPrefix(name, source.id) })
}

// deleteFailedBase deletes the parts of a base whose writeBase has failed, unless the store has its manifest.
// That base is complete, and a retention may already have counted on it. failed.isManifestInDoubt must be false.
func (r repository) deleteFailedBase(failed *base) error {
	manifests, err := r.listBases()
	if err != nil || failed.hasManifestIn(manifests) {
		return err
	}
	return r.deleteParts(failed)
}

func (b base) hasManifestIn(manifests []archive.Object) bool {
	name := b.getManifestName()
	return slices.ContainsFunc(manifests, func(manifest archive.Object) bool { return manifest.Name == name })
}

// isSupersededBy reports whether manifests, a result of listBases, has supersedingBaseCount later bases.
func (b base) isSupersededBy(manifests []archive.Object) bool {
	if len(manifests) < supersedingBaseCount {
		return false
	}
	superseding, _ := parsePosition(manifests[len(manifests)-supersedingBaseCount].Name)
	return b.id < superseding.String()
}

// verifyBase returns the error of verifyParts or of verifyBasePosition.
func (r repository) verifyBase(source *base) error {
	if err := r.verifyParts(source); err != nil {
		return err
	}
	objects, err := r.listIncrements(source.position)
	if err != nil {
		return err
	}
	return r.verifyBasePosition(source, objects)
}

// verifyBasePosition returns errUnusable if the increments after the position of source begin beyond its cut. They do if
// the store lost the increment at that position, which was then written again. objects is the listing from there on.
func (r repository) verifyBasePosition(source *base, objects []archive.Object) error {
	if source.manifest.FormatVersion == minFormatVersion {
		// Its chain may have joined two logs, so an earlier base is no substitute.
		return nil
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
	_, err := r.listParts(source)
	return err
}

// listParts returns the parts of source, or the error of verifyParts.
func (r repository) listParts(source *base) (parts []archive.Object, _ error) {
	objects, err := r.store.ListObjects(basePartDirectory, path.Join(basePartDirectory, source.id))
	if err != nil {
		return nil, err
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
				return nil, unusableError{fmt.Errorf("%s is missing", name)}
			} else if part.SizeBytes < expectedBytes {
				return nil, unusableError{fmt.Errorf("%s is damaged: it has %d bytes, expected %d", name, part.SizeBytes, expectedBytes)}
			}
			parts = append(parts, part)
		}
	}
	return parts, nil
}

func sumFileBytes(shard *meridianv1.ShardBackup) (sizeBytes int64) {
	for _, listed := range shard.Files {
		sizeBytes += listed.SizeBytes
	}
	return sizeBytes
}

// partWriter is the shardWriter of a base.
type partWriter struct {
	store     archive.Store
	base      *base
	shard     uint32
	list      fileList
	pending   bytes.Buffer
	partCount int64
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
	return w.store.CreateObject(w.base.getPartName(w.shard, w.partCount-1), w.pending.Next(basePartBytes))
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

// downloadShard writes the verified files that source has of shard to directory.
func (r repository) downloadShard(ctx context.Context, source *base, shard *meridianv1.ShardBackup, directory string) error {
	input := &partReader{repository: r, base: source, shard: shard.Cut.Shard, remainingBytes: sumFileBytes(shard)}
	output := fileSetWriter{output: vfs.Default, directory: directory}
	defer output.abandonFile()
	read := func(listed *meridianv1.BackupFile, consume func([]byte) error) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return readParts(io.LimitReader(input, listed.SizeBytes), consume)
	}
	if err := readVerifiedFiles(getShardDirectory("base "+source.id, shard.Cut.Shard), shard.Files, read, output.writePart); err != nil {
		return err
	}
	if err := output.finishFile(); err != nil {
		return err
	}
	return verifyChecksums(source.manifest, directory)
}

// prune deletes what no restore to oldestTime or later needs, and what interrupted writes and bases have left.
func (r repository) prune(oldestTime int64) error {
	err := r.deleteObsoleteObjects(oldestTime)
	for _, directory := range repositoryDirectories {
		err = errors.Join(err, r.store.DeleteAbandonedFiles(directory))
	}
	return err
}

func (r repository) deleteObsoleteObjects(oldestTime int64) error {
	if oldestTime > 0 {
		oldest, obsoleteIDs, err := r.findRetainedBase(oldestTime)
		if err != nil {
			return err
		}
		if oldest != nil {
			for _, directory := range repositoryDirectories {
				if err := r.deleteObjects(directory, func(name string) bool { return name < oldest.position.String() }); err != nil {
					return err
				}
			}
		}
		for _, id := range obsoleteIDs {
			// The manifest is deleted last, so that the next prune completes an interrupted deletion.
			for _, directory := range []string{basePartDirectory, baseDirectory} {
				if err := r.deleteObjects(directory, func(name string) bool { return strings.HasPrefix(name, id+".") }); err != nil {
					return err
				}
			}
		}
	}
	manifests, err := r.listBases()
	if err != nil || len(manifests) < supersedingBaseCount {
		return err
	}
	return r.deleteObjects(basePartDirectory, func(name string) bool {
		id, _, _ := strings.Cut(name, ".")
		return base{id: id}.isSupersededBy(manifests) && !base{id: id}.hasManifestIn(manifests)
	})
}

// findRetainedBase returns the newest base up to oldestTime that has all its objects and precedes another such base, or nil.
// Two bases remain because probeParts reads no part in full, so it may accept a base with damaged content.
// obsoleteIDs are the unusable bases between those two, if the later one is also up to oldestTime, so that no restore needs them.
// A base whose manifest is in cold storage cannot be verified, so it is returned only if a later base is also up to oldestTime.
func (r repository) findRetainedBase(oldestTime int64) (_ *base, obsoleteIDs []string, _ error) {
	objects, err := r.listBases()
	if err != nil {
		return nil, nil, err
	}
	var laterBase *base
	hasExpiredColdBase := false
	// Parts and increments in cold storage are not lost, but laterBase must be readable.
	ignoreColdStorage := func(err error) error {
		if laterBase != nil && isColdStorageError(err) {
			return nil
		}
		return err
	}
	for _, object := range slices.Backward(objects) {
		candidate, err := r.readBase(object)
		if err == nil {
			if laterBase != nil && candidate.getTime() > oldestTime {
				continue
			}
			if err = ignoreColdStorage(r.verifyBase(candidate)); err == nil {
				err = ignoreColdStorage(r.probeParts(candidate))
			}
		}
		switch {
		case laterBase != nil && isColdStorageError(err):
			if laterBase.getTime() <= oldestTime {
				return candidate, obsoleteIDs, nil
			}
			isExpired, err := r.isStoredBefore(object, oldestTime, laterBase)
			if err != nil || isExpired && hasExpiredColdBase {
				return candidate, obsoleteIDs, err
			}
			hasExpiredColdBase = hasExpiredColdBase || isExpired
		case errors.Is(err, errUnusable):
			if laterBase != nil && laterBase.getTime() <= oldestTime {
				obsoleteIDs = append(obsoleteIDs, candidate.id)
			}
		case err != nil || laterBase != nil:
			return candidate, obsoleteIDs, err
		default:
			laterBase = candidate
		}
	}
	return nil, nil, nil
}

// isStoredBefore reports whether object was stored before clusterTime. The store's clock may be behind, and must not shorten
// the retention. The increment at the position of reference, which was stored before that base's cut, bounds the difference.
func (r repository) isStoredBefore(object archive.Object, clusterTime int64, reference *base) (bool, error) {
	// A bucket may truncate its times to seconds.
	storeTime := object.ModificationTime + int64(time.Second)
	if storeTime > clusterTime {
		return false, nil
	}
	increments, err := r.listIncrements(reference.position)
	if err != nil || len(increments) == 0 || increments[0].Name != reference.position.getIncrementName() {
		return false, err
	}
	return storeTime-increments[0].ModificationTime+reference.getTime() <= clusterTime, nil
}
