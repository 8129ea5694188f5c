package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// DefaultDownloadedHistoryBytes is the usual DownloadOptions.HistoryBytes.
const DefaultDownloadedHistoryBytes = 512 << 20

// holdInfix follows the ID of a base in the name of a hold: an object with the names of the parts that a restored cluster
// fetches. They are not deleted while it exists.
const holdInfix = ".hold-"

// DownloadOptions says which files of a base a restore downloads, and from where.
type DownloadOptions struct {
	// Archive is the store at ArchiveLocation, that of the nodes' history archive, or nil. A base may refer to its segments,
	// and an entry needs it if it repeats a request whose result is only there.
	Archive         archive.Store
	ArchiveLocation string
	// HistoryBytes is how much of each shard's newest history is downloaded, or 0 for all. The restored nodes fetch the rest.
	HistoryBytes int64
	// IsTrial leaves the location unchanged, so the restored nodes may lose what they have not fetched. It verifies each archived file.
	IsTrial bool
}

// baseDownload reads the files of the base of a point.
type baseDownload struct {
	DownloadOptions
	*RestorePoint
	checks partChecks
	// deferredSources has the files that get a placeholder.
	deferredSources map[*meridianv1.BackupFile]*deferred.Source
	// deferredCopies has all copies of each of their parts, by the name in the Source.
	deferredCopies map[string][]archive.Object
}

// downloadBase fills directory with the shards of the point's base, or of an earlier one if that is damaged.
func (p *RestorePoint) downloadBase(ctx context.Context, directory string, options DownloadOptions) error {
	for {
		download, shards := &baseDownload{DownloadOptions: options, RestorePoint: p}, p.base.manifest.Shards
		err := download.selectDeferredFiles()
		if err == nil {
			err = runOnAll(ctx, len(shards), concurrentLogCount, func(ctx context.Context, index int) error {
				return download.downloadShard(ctx, shards[index], getShardDirectory(directory, shards[index].Cut.Shard))
			})
		}
		if !errors.Is(err, errUnusable) {
			return err
		}
		wasSealed := p.IsSealed
		p.skipBase(p.base, err)
		if planError := cmp.Or(p.selectPlan(), os.RemoveAll(directory)); planError != nil {
			return planError
		} else if wasSealed && !p.IsSealed {
			return err
		}
	}
}

// selectDeferredFiles sets d.deferredSources, and holds their parts. It defers nothing of a base that is not known to be intact.
func (d *baseDownload) selectDeferredFiles() error {
	if archivedBytes := sumArchivedBytes(d.base.manifest); archivedBytes > 0 && d.Archive == nil {
		return fmt.Errorf("base %s refers to %d bytes of history in a redundant archive: %w", d.base.id, archivedBytes, history.ErrArchiveUnavailable)
	}
	if recorded := d.catalog.findRecord(d.base.id); d.HistoryBytes == 0 || recorded != nil && recorded.isLost() {
		return nil
	}
	sources := map[*meridianv1.BackupFile]*deferred.Source{}
	d.deferredCopies = map[string][]archive.Object{}
	var heldNames []string
	for _, shard := range d.base.manifest.Shards {
		for _, file := range selectOldHistory(shard.Files, d.HistoryBytes) {
			source := &deferred.Source{Location: d.location, SHA256: file.Sha256, SizeBytes: file.SizeBytes}
			if sources[file] = source; file.ArchiveObject != "" {
				source.Location, source.Parts = d.ArchiveLocation, []deferred.Part{{Name: file.ArchiveObject, SizeBytes: file.SizeBytes}}
			}
			for _, part := range file.Parts {
				// A later copy exists because an earlier one was damaged. verifyBase has found one.
				copies, _ := d.parts.findCopies(d.base, part)
				name := copies[len(copies)-1].Name
				d.deferredCopies[name] = copies
				source.Parts, heldNames = append(source.Parts, deferred.Part{Name: name, SizeBytes: part.SizeBytes}), append(heldNames, name)
			}
		}
	}
	if len(heldNames) > 0 && !d.IsTrial {
		if err := d.repository.holdParts(d.base, heldNames); errors.Is(err, errUnusable) {
			return err
		} else if err != nil {
			d.Warnings = append(d.Warnings, fmt.Errorf("the restore has downloaded all history, since it cannot keep the location's retention from deleting it: %w", err))
			return nil
		}
	}
	d.deferredSources = sources
	return nil
}

// selectOldHistory returns the immutable, indexed history files among files, apart from about keptBytes of the newest.
// The unindexed segments count toward keptBytes.
func selectOldHistory(files []*meridianv1.BackupFile, keptBytes int64) (old []*meridianv1.BackupFile) {
	// An index is about a fifth of its records, and its size grows with its age.
	const runDivisor = 4
	files = slices.DeleteFunc(slices.Clone(files), func(file *meridianv1.BackupFile) bool {
		return len(file.Fingerprint) == 0 || !deferred.MayDefer(file.Path)
	})
	// The segments from before a merge have longer names.
	slices.SortFunc(files, func(left, right *meridianv1.BackupFile) int {
		return cmp.Or(cmp.Compare(len(left.Path), len(right.Path)), strings.Compare(right.Path, left.Path))
	})
	runBytes, segmentBytes := keptBytes/runDivisor, keptBytes-keptBytes/runDivisor
	for _, file := range files {
		remainingBytes := &segmentBytes
		if deferred.IsRun(file.Path) {
			remainingBytes = &runBytes
		}
		if file.IsUnindexed || file.SizeBytes <= *remainingBytes {
			*remainingBytes -= file.SizeBytes
		} else {
			old = append(old, file)
		}
	}
	return old
}

// holdParts keeps the parts with names, which source has, from being deleted. deleteGarbage lists the holds after it has deleted
// the manifests, so one that is read after the hold was written shows that no deletion of these parts is under way.
func (r repository) holdParts(source *base, names []string) error {
	encoded, err := json.Marshal(names)
	if err == nil {
		err = r.store.CreateObject(path.Join(baseDirectory, source.id+holdInfix+rand.Text()[:8]), encodeObject(encoded))
	}
	if err == nil {
		_, err = r.readRecordedBase(record{BaseID: source.id})
	}
	return err
}

// excludeHeldParts returns those of parts that no hold among objects, a listing of baseDirectory, names.
func (r repository) excludeHeldParts(parts, objects []archive.Object) ([]archive.Object, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	for _, object := range objects {
		if !strings.Contains(object.Name, holdInfix) {
			continue
		}
		var names []string
		content, err := r.readObject(object)
		if err == nil {
			content, err = decodeObject(content)
		}
		if err = cmp.Or(err, json.Unmarshal(content, &names)); err != nil {
			return nil, fmt.Errorf("%s may name any part: delete it once its restored cluster has fetched all history: %w", object.Name, err)
		}
		parts = excludeNames(parts, names)
	}
	return parts, nil
}

// downloadShard writes the verified files that the base has of shard, or their placeholders, to directory.
func (d *baseDownload) downloadShard(ctx context.Context, shard *meridianv1.ShardBackup, directory string) error {
	output := fileSetWriter{output: vfs.Default, directory: directory}
	defer output.abandonFile()
	if err := d.readShard(ctx, shard, output.writePart); err != nil {
		return err
	}
	if err := output.finishFile(); err != nil {
		return err
	}
	for _, file := range shard.Files {
		if source := d.deferredSources[file]; source != nil {
			if err := cmp.Or(ctx.Err(), d.deferFile(file, source, directory)); err != nil {
				return err
			}
		}
	}
	return verifyChecksums(d.base.manifest, directory)
}

func (d *baseDownload) deferFile(file *meridianv1.BackupFile, source *deferred.Source, directory string) error {
	if file.ArchiveObject != "" {
		// The listing has shown that the parts exist.
		if _, err := (repository{d.Archive}).readRange(file.ArchiveObject, file.SizeBytes-1, 1); err != nil {
			return fmt.Errorf("--archive: %w", err)
		}
	}
	encoded, err := deferred.EncodePlaceholder(file.Path, source, verifiedPartReader{d})
	if err != nil {
		return err
	}
	return writePlaceholder(directory, file.Path, func(fullPath string) error { return deferred.WritePlaceholder(fullPath, encoded) })
}

// verifiedPartReader reads a range of a part only after verifying all of it. A placeholder keeps its tail for good.
type verifiedPartReader struct{ download *baseDownload }

func (r verifiedPartReader) ReadObject(name string, offset, length int64, output io.Writer) error {
	d := r.download
	content, err := d.checks.readPart(d.repository, d.deferredCopies[name]...)
	if err == nil {
		_, err = io.Copy(output, io.NewSectionReader(bytes.NewReader(content), offset, length))
	}
	return err
}

// readShard passes each file of shard that is not deferred to consume, in one or more parts, and verifies it afterwards.
func (d *baseDownload) readShard(ctx context.Context, shard *meridianv1.ShardBackup, consume func(path string, data []byte) error) error {
	if !d.base.isIncremental() {
		return d.repository.readConcatenatedShard(ctx, d.base, shard, consume)
	}
	for _, file := range shard.Files {
		consumeFile := consume
		if d.deferredSources[file] != nil {
			if !d.IsTrial || file.ArchiveObject == "" {
				continue
			}
			consumeFile = func(string, []byte) error { return nil }
		}
		err := readVerifiedFiles(d.base.describeShard(shard), []*meridianv1.BackupFile{file}, func(file *meridianv1.BackupFile, consume func([]byte) error) error {
			return d.readFile(ctx, file, consume)
		}, consumeFile)
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *baseDownload) readFile(ctx context.Context, file *meridianv1.BackupFile, consume func([]byte) error) error {
	if err := cmp.Or(ctx.Err(), consume(nil)); err != nil {
		return err
	}
	for offset := int64(0); file.ArchiveObject != "" && offset < file.SizeBytes; offset += basePartBytes {
		content, err := repository{d.Archive}.readRange(file.ArchiveObject, offset, min(basePartBytes, file.SizeBytes-offset))
		if err != nil {
			return fmt.Errorf("--archive: %w", err)
		} else if err := consume(content); err != nil {
			return err
		}
	}
	for _, part := range file.Parts {
		copies, _ := d.parts.findCopies(d.base, part)
		content, err := d.checks.readPart(d.repository, copies...)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if err := consume(content); err != nil {
			return err
		}
	}
	return nil
}

// errDeferredRead ends a replay that cannot read a deferred file.
var errDeferredRead = errors.New("the replay could not read old history")

// newDeferredFS returns the file system of a replay, which has placeholders for the files at location and in the archive. cancel ends ctx.
func (p *RestorePoint) newDeferredFS(ctx context.Context, cancel context.CancelCauseFunc, options DownloadOptions) vfs.FS {
	files := deferred.NewFS(ctx, vfs.Default, func(location string) (deferred.ObjectReader, error) {
		if location == p.location {
			return p.repository.store, nil
		}
		return options.Archive, nil
	})
	files.OnUnavailable = func(err error) { cancel(fmt.Errorf("%w: %w", errDeferredRead, err)) }
	return files
}

// describeExportedFiles lists the files below directory for a manifest. It replaces each placeholder by its encoding, which a
// copy of the directory does not inflate.
func describeExportedFiles(ctx context.Context, directory string) ([]*meridianv1.BackupFile, error) {
	var list fileList
	err := visitFiles(directory, func(path string) error {
		fullPath := filepath.Join(directory, path)
		source, encoded, err := deferred.ReadPlaceholder(fullPath)
		if err != nil {
			return err
		} else if source == nil {
			return readFileParts(vfs.Default, fullPath, func(data []byte) error {
				list.addPart(path, data)
				return ctx.Err()
			})
		}
		list.addPart(path, encoded)
		last := list.files[len(list.files)-1]
		last.DeferredLocation, last.DeferredBytes = source.Location, source.SizeBytes
		// The other half of a split has a link to the same file.
		output := fileSetWriter{output: vfs.Default, directory: directory}
		defer output.abandonFile()
		if err := os.Remove(fullPath); err != nil {
			return err
		}
		return errors.Join(output.writePart(path, encoded), output.finishFile())
	})
	return list.getFiles(), err
}

// ResolveLocation returns location in the form in which other processes can use it.
func ResolveLocation(location string) (string, error) {
	if archive.IsBucketURL(location) {
		return location, nil
	}
	return filepath.Abs(location)
}
