package history

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// VerifyArchive reads back every object of store that the export in outputDirectory needs for encodedState: its archived runs,
// and the segments that it lacks. It returns their size. It blocks.
func VerifyArchive(files vfs.FS, encodedState []byte, outputDirectory string, store ObjectStore) (verifiedBytes int64, _ error) {
	archive, cache := &Archive{Store: store}, NewCache(defaultCacheBytes)
	err := visitExportedLogs(files, encodedState, outputDirectory, func(exported exportedLog) error {
		// The catalog and the receipts need only these fields.
		l, current := &Log{archive: archive, cache: cache, directory: exported.directory}, new(version)
		l.segments.pagesPerSegment = exported.pagesPerSegment
		l.archiveProgress.firstReceipt.Store(exported.counts.firstReceipt)
		for _, listed := range exported.archiveManifest.runs {
			opened := l.openArchivedRun(listed)
			if err := opened.verifyNodes(make([]byte, int(opened.getPartNodeCount())*opened.nodeBytes)); err != nil {
				return err
			}
			current.archived, verifiedBytes = append(current.archived, opened), verifiedBytes+int64(opened.getNodeCount())*int64(opened.nodeBytes)
		}
		l.publishedVersion.Store(current)
		for page := uint64(0); page < exported.counts.droppedCount*exported.pagesPerSegment; {
			segment, err := l.findArchivedSegment(page)
			if err != nil {
				return err
			}
			sizeBytes := int64(segment.pageCount) * pageBytes
			if err := archive.verifyObject(segment.getObjectName(), sizeBytes, segment.digest, nil); err != nil {
				return fmt.Errorf("archive object %s: %w", segment.getObjectName(), err)
			}
			page, verifiedBytes = segment.firstPage+segment.pageCount, verifiedBytes+sizeBytes
		}
		return nil
	})
	return verifiedBytes, err
}
