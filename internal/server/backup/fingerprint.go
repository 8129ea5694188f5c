package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
)

const (
	// fingerprintSampleBytes has at least one whole record of a segment, with the numbers and timestamps of its pages.
	fingerprintSampleBytes = 16 << 10
	fingerprintBytes       = 16
)

// listFiles returns BackupReply.files for exported.
func (s *Service) listFiles(exported shardserver.ExportedFiles) (files []*meridianv1.BackupFile, _ error) {
	for _, file := range exported.Files {
		listed := &meridianv1.BackupFile{Path: file.Name, SizeBytes: file.SizeBytes, IsUnindexed: file.IsUnindexed}
		if file.ArchiveObject != "" {
			listed.ArchiveObject, listed.Sha256 = file.ArchiveObject, fmt.Sprintf("%x", file.Digest)
		}
		if files = append(files, listed); file.IsImmutable {
			var err error
			if listed.Fingerprint, err = s.computeFingerprint(filepath.Join(exported.Directory, file.Name), file.IsReplicated); err != nil {
				return nil, err
			}
		}
	}
	return files, nil
}

// computeFingerprint identifies the immutable file at path by its size and its end, which is enough for a replicated one: the end
// of a segment is a position in the log of one shard. Two tables or runs can differ only elsewhere, so those add the node and the
// time of their last write. A hard link, as in a split, keeps the fingerprint.
func (s *Service) computeFingerprint(path string, isReplicated bool) ([]byte, error) {
	file, err := s.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	hash, sampleBytes := sha256.New(), min(info.Size(), fingerprintSampleBytes)
	if fmt.Fprintln(hash, info.Size(), isReplicated); !isReplicated {
		fmt.Fprintln(hash, s.NodeID, filepath.Base(path), info.ModTime().UnixNano())
	}
	_, err = io.CopyN(hash, io.NewSectionReader(file, info.Size()-sampleBytes, sampleBytes), sampleBytes)
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s is shorter than listed: the replica was removed", path)
	}
	return hash.Sum(nil)[:fingerprintBytes], err
}
