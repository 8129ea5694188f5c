package history

import (
	"errors"
	"slices"
	"strings"
)

// The ArchiveManifest lets every replica lack the segments that one has ever verified in a redundant archive, and that count never
// falls. A replica whose archive is not redundant deletes nothing, and may outlive the archive. It records in an empty file how many
// segments it lacks, so that Open takes the loss of another one for damage. No export has the file: each Open derives it again.

// retentionMarkerSuffix marks that file. Its number is the first segment that the replica keeps.
const retentionMarkerSuffix = ".retained"

// findRetentionMarker returns the number of the lowest marker in the sorted names.
func findRetentionMarker(names []string) (number uint64, isFound bool) {
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, retentionMarkerSuffix) })
	if index >= 0 {
		number, _ = parseFileName(names[index])
	}
	return number, index >= 0
}

// isRetentionMarkerDue reports whether the log has segments that neither its manifest nor its marker requires of it.
func (l *Log) isRetentionMarkerDue() bool {
	manifest, progress := l.confirmedState.Load().archiveManifest, &l.archiveProgress
	// In a state of an earlier release, the peers decide what a replica may lack.
	return !l.isArchiveRedundant() && manifest.inheritedPageCount != unknownPageCount &&
		progress.droppedCount.Load() < min(manifest.getDroppablePageCount()/l.segments.pagesPerSegment, progress.retentionMarker)
}

// writeRetentionMarker leaves a higher marker to the next Open.
func (l *Log) writeRetentionMarker() error {
	// The segments must be durable before the marker.
	if err := l.directory.sync(); err != nil {
		return err
	}
	number := l.archiveProgress.droppedCount.Load()
	if err := errors.Join(l.directory.writeFile(makeFileName(number, retentionMarkerSuffix), strings.NewReader("")), l.directory.sync()); err != nil {
		return err
	}
	l.archiveProgress.retentionMarker = number
	return nil
}

// recordRetention writes the marker once the log has all segments. Until then, it fetches a lost one like the others.
func (l *Log) recordRetention() (hasAdvanced bool, err error) {
	if l.getFirstLocalPage() > 0 || !l.isRetentionMarkerDue() {
		return false, nil
	}
	err = l.changeArchiveFiles(l.writeRetentionMarker)
	return err == nil, err
}
