package history

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Earlier versions copied damaged receipts with snapshots, so all replicas of a shard may have the same one, and
// none of them could then rebuild another. A log therefore checks its receipts once, and repairs them from the archive.

// repairReceipts continues that check. It reports a receipt that it cannot repair as damage.
func (l *Log) repairReceipts() error {
	progress := &l.archiveProgress
	for progress.checkedCount.Store(max(progress.checkedCount.Load(), progress.firstReceipt.Load())); progress.checkedCount.Load() < progress.archivedCount.Load(); {
		number := progress.checkedCount.Load()
		_, err := l.directory.readReceipt(number)
		if errors.Is(err, platform.ErrCorrupt) {
			var digest []byte
			if digest, err = l.recoverDigest(number); err == nil {
				if err := l.changeArchiveProgress(&progress.checkedCount, func() error { return l.writeReceipt(number, digest) }); err != nil {
					return err
				}
				continue
			}
		}
		if err == nil || errors.Is(err, platform.ErrCorrupt) {
			progress.checkedCount.Add(1)
		}
		if err != nil {
			return fmt.Errorf("repair %s: %w", makeReceiptName(number), err)
		}
	}
	return nil
}

// recoverDigest returns the digest of the segment whose receipt is damaged. Other shards have objects with the
// same number, so without the local file it needs half of the digest from the receipt.
func (l *Log) recoverDigest(number uint64) ([]byte, error) {
	if number >= l.archiveProgress.droppedCount.Load() {
		return l.storeSegment(number)
	}
	file, err := l.directory.openFile(makeReceiptName(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	damaged := make([]byte, sealBytes+sha256.Size)
	if _, err := file.ReadAt(damaged, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	prefix := makeFileName(number, "-")
	names, err := l.archive.ListObjectNames(prefix)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		// The object was read back once, and a store that is stopping may list nothing.
		return nil, fmt.Errorf("%w: its listing has no object of %s", ErrArchiveUnavailable, makeSegmentName(number))
	}
	for _, name := range names {
		digest, err := hex.DecodeString(strings.TrimSuffix(strings.TrimPrefix(name, prefix), segmentSuffix))
		if err == nil && len(digest) == sha256.Size && countEqualBytes(digest, damaged[sealBytes:]) >= sha256.Size/2 {
			return digest, nil
		}
	}
	return nil, fmt.Errorf("no object of the archive resembles it: %w", platform.ErrCorrupt)
}

func countEqualBytes(first, second []byte) (count int) {
	for index, value := range first {
		if value == second[index] {
			count++
		}
	}
	return count
}
