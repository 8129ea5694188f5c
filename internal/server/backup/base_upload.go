package backup

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// A block is basePartBytes of a file, from a multiple of that. One that grows gets a part from each base, and is written again
// as one part when it would have more than these. Otherwise the manifests of a slow cluster would grow with each base.
const (
	maxOpenBlockPartCount = 16
	maxFullBlockPartCount = 4
)

// baseUpload writes the parts of an incremental base that its parent lacks.
type baseUpload struct {
	ctx        context.Context
	repository repository
	checks     *partChecks
	written    *base
	// writes ends ctx at its first error. The owner waits for it.
	writes *errgroup.Group

	// filesByFingerprint and filesByPath have the parent's files, also those with an unusable part.
	filesByFingerprint map[string]*meridianv1.BackupFile
	filesByPath        map[shardPath]*meridianv1.BackupFile
	// partsByDigest maps a digest to the *meridianv1.BackupPart that is intact in the parent, or that this base writes.
	partsByDigest sync.Map
}

type shardPath struct {
	shard uint32
	path  string
}

func newBaseUpload(ctx context.Context, output repository, checks *partChecks, written *base) *baseUpload {
	upload := &baseUpload{repository: output, checks: checks, written: written}
	upload.writes, upload.ctx = errgroup.WithContext(ctx)
	upload.writes.SetLimit(concurrentRequestCount)
	return upload
}

// loadParent makes the intact parts of parent available. It reads all of them if parent is not verified, or one is known to be
// damaged or missing, since damage seldom affects only the object in which it is first found.
//
// The manifest must be read after the command has stored its epoch; see deleteGarbage.
func (u *baseUpload) loadParent(parent record) error {
	found, err := u.repository.readRecordedBase(parent)
	if isDamage(err) || err == nil && !found.isIncremental() {
		return nil
	} else if err != nil {
		return err
	}
	listing, err := u.repository.listParts()
	if err != nil {
		return err
	}
	parts := found.listParts()
	objects, readsContent := make([]archive.Object, len(parts)), !parent.isVerified()
	for index, part := range parts {
		objects[index], err = listing.findPart(part)
		readsContent = readsContent || err != nil || u.checks.getCheck(part.Name).damage != nil
	}
	u.written.parentID, u.filesByFingerprint, u.filesByPath = parent.BaseID, map[string]*meridianv1.BackupFile{}, map[shardPath]*meridianv1.BackupFile{}
	for _, shard := range found.manifest.Shards {
		for _, file := range shard.Files {
			if file.ArchiveObject == "" {
				u.filesByFingerprint[string(file.Fingerprint)], u.filesByPath[shardPath{shard.Cut.Shard, file.Path}] = file, file
			}
		}
	}
	return runOnAll(u.ctx, len(parts), concurrentRequestCount, func(ctx context.Context, index int) error {
		if objects[index].Name == "" || ctx.Err() != nil {
			return ctx.Err()
		}
		if readsContent {
			if _, err := u.checks.readPart(u.repository, objects[index]); isDamage(err) {
				return nil
			} else if err != nil {
				return err
			}
		}
		_, digest := parsePartName(parts[index].Name)
		u.partsByDigest.Store(digest, parts[index])
		return nil
	})
}

// findIntactPart returns nil if no intact part has digest.
func (u *baseUpload) findIntactPart(digest string) *meridianv1.BackupPart {
	stored, _ := u.partsByDigest.Load(digest)
	part, _ := stored.(*meridianv1.BackupPart)
	return part
}

// findStoredFile returns the manifest's entry for listed, a file of a node, or nil if the node must send it.
func (u *baseUpload) findStoredFile(listed *meridianv1.BackupFile) *meridianv1.BackupFile {
	if listed.ArchiveObject != "" {
		return listed
	}
	earlier := u.filesByFingerprint[string(listed.Fingerprint)]
	if len(listed.Fingerprint) == 0 || earlier == nil {
		return nil
	}
	stored := listed.CloneVT()
	stored.Sha256 = earlier.Sha256
	for _, part := range earlier.Parts {
		_, digest := parsePartName(part.Name)
		if part = u.findIntactPart(digest); part == nil {
			return nil
		}
		stored.Parts = append(stored.Parts, part)
	}
	return stored
}

// storePart starts to write content, unless an intact part has it. If a write fails, so does the base.
func (u *baseUpload) storePart(content []byte) (*meridianv1.BackupPart, error) {
	digest := digestPart(content)
	stored, isStored := u.partsByDigest.LoadOrStore(digest, &meridianv1.BackupPart{Name: u.written.getPartName(digest), SizeBytes: int64(len(content))})
	part := stored.(*meridianv1.BackupPart)
	if !isStored {
		content := bytes.Clone(content)
		u.writes.Go(func() error {
			err := u.ctx.Err()
			if err == nil {
				err = u.repository.createVerifiedObject(u.ctx, part.Name, content)
			}
			if err == nil {
				u.checks.addWrittenPart(part.Name)
			}
			return err
		})
	}
	return part, context.Cause(u.ctx)
}

// newTransfer keeps the parts of a failed attempt for the next one.
func (u *baseUpload) newTransfer() transfer {
	return transfer{
		listsFiles:   true,
		newWriter:    func(shard uint32) shardWriter { return &partWriter{baseUpload: u, shard: shard} },
		deleteOutput: func([]*meridianv1.ShardBackup) error { return nil },
	}
}

// partWriter is the shardWriter of an incremental base.
type partWriter struct {
	*baseUpload
	shard uint32
	// listedFiles has the node's descriptions, by path.
	listedFiles map[string]*meridianv1.BackupFile
	omitted     []*meridianv1.BackupFile
	list        fileList
	// pending is the part of the last file of list from pendingOffset on, which is the start of a block.
	pending       bytes.Buffer
	pendingOffset int64
}

// omitStoredFiles returns the indexes of those of listed that the node need not send.
func (w *partWriter) omitStoredFiles(listed []*meridianv1.BackupFile) (indexes []uint32) {
	w.listedFiles = map[string]*meridianv1.BackupFile{}
	for index, file := range listed {
		w.listedFiles[file.Path] = file
		if stored := w.findStoredFile(file); stored != nil {
			w.omitted, indexes = append(w.omitted, stored), append(indexes, uint32(index))
		}
	}
	return indexes
}

func (w *partWriter) writePart(path string, data []byte) error {
	if !w.list.isLastFile(path) {
		if err := w.storeBlock(); err != nil {
			return err
		}
		w.pendingOffset = 0
	}
	w.list.addPart(path, data)
	for w.pending.Write(data); w.pending.Len() >= basePartBytes; {
		if err := w.storeBlock(); err != nil {
			return err
		}
	}
	return nil
}

// storeBlock adds the parts of the first pending block to the last file. It keeps those with which the parent's file starts that block.
func (w *partWriter) storeBlock() error {
	block := w.pending.Next(basePartBytes)
	if len(block) == 0 {
		return nil
	}
	file := w.list.files[len(w.list.files)-1]
	kept, rest := w.findUnchangedPrefix(file.Path, block)
	if len(rest) > 0 {
		if len(kept) >= maxOpenBlockPartCount || len(block) == basePartBytes && len(kept) >= maxFullBlockPartCount {
			kept, rest = nil, block
		}
		part, err := w.storePart(rest)
		if err != nil {
			return err
		}
		kept = append(kept, part)
	}
	file.Parts, w.pendingOffset = append(file.Parts, kept...), w.pendingOffset+int64(len(block))
	return nil
}

// findUnchangedPrefix compares block, which is at w.pendingOffset of the file at path, with the parts of the parent's file.
func (w *partWriter) findUnchangedPrefix(path string, block []byte) (kept []*meridianv1.BackupPart, rest []byte) {
	rest, skippedBytes := block, int64(0)
	for _, earlier := range w.filesByPath[shardPath{w.shard, path}].GetParts() {
		if skippedBytes < w.pendingOffset {
			skippedBytes += earlier.SizeBytes
			continue
		}
		if earlier.SizeBytes > int64(len(rest)) {
			break
		}
		part := w.findIntactPart(digestPart(rest[:earlier.SizeBytes]))
		if part == nil {
			break
		}
		kept, rest = append(kept, part), rest[earlier.SizeBytes:]
	}
	return kept, rest
}

func (w *partWriter) finish() ([]*meridianv1.BackupFile, error) {
	err := w.storeBlock()
	files := w.list.getFiles()
	for _, file := range files {
		listed := w.listedFiles[file.Path]
		file.Fingerprint, file.IsUnindexed = listed.GetFingerprint(), listed.GetIsUnindexed()
	}
	files = append(files, w.omitted...)
	slices.SortFunc(files, func(left, right *meridianv1.BackupFile) int { return strings.Compare(left.Path, right.Path) })
	return files, err
}

func (w *partWriter) abandonFile() {}
