package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// archivedRunID is random. Runs depend on the replica that wrote them, so unlike segments they do not share objects.
type archivedRunID [2]uint64

// archivedRun is the ArchiveManifest's description of a run in the archive. It is immutable.
//
// The run has the nodes of a local one, but of cachedBlockBytes, since a read costs a round trip. They are stored in objects of partBytes
// each. Its summary is here, so opening it reads nothing. It starts and ends at the start of a page.
// Its level is not that of a merge, but rises with a check or a repair (completeLevel).
type archivedRun struct {
	runSummary
	id                   archivedRunID
	firstAddress         recordAddress
	nodeBytes, partBytes uint64
}

func (a *archivedRun) getPageCount() uint64 {
	return a.endAddress.getPageNumber() - a.firstAddress.getPageNumber()
}

func (a *archivedRun) appendTo(buffer []byte) []byte {
	buffer = codec.AppendFixed64(codec.AppendFixed64(buffer, a.id[0]), a.id[1])
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, uint64(a.firstAddress)), a.nodeBytes), a.partBytes)
	summary := a.encode(a.id[0])
	return codec.AppendBytes(buffer, summary[:len(summary)-summaryLengthBytes])
}

func readArchivedRun(reader *codec.Reader) *archivedRun {
	a := &archivedRun{id: archivedRunID{reader.Fixed64(), reader.Fixed64()}, firstAddress: recordAddress(reader.Uint()), nodeBytes: reader.Uint(), partBytes: reader.Uint()}
	if a.decode(slices.Clone(reader.Bytes()), a.id[0]) != nil || a.firstAddress >= a.endAddress ||
		a.nodeBytes != nodeBytes && a.nodeBytes != cachedBlockBytes || a.partBytes == 0 {
		reader.Fail()
	}
	return a
}

// openArchivedRun does no I/O. Both halves of a split get the same cacheID, which no local run has.
func (l *Log) openArchivedRun(described *archivedRun) *run {
	namePrefix := makeFileName(described.firstAddress.getPageNumber(), fmt.Sprintf("-%016x%016x-", described.id[0], described.id[1]))
	return &run{
		runSummary: described.runSummary, number: described.id[0], nodeBytes: int(described.nodeBytes),
		objects: &runObjects{
			archivedRun: described, archive: l.archive, namePrefix: namePrefix,
			failedReads: &l.archiveProgress.index.failedReads, loadedCatalogs: &l.archiveProgress.index.catalogCopies.loaded,
		},
		cache: l.cache, cacheID: described.id[0] | 1<<63,
	}
}

// getPartNodeCount returns the number of nodes in one sequential read of an archived run.
func (r *run) getPartNodeCount() uint32 {
	return uint32(max(1, r.objects.partBytes/r.objects.nodeBytes))
}

// runObjects holds the nodes of an archived run. Its methods block, and need an archive.
type runObjects struct {
	*archivedRun
	archive    *Archive
	namePrefix string
	// failedReads and loadedCatalogs are those of the log's indexArchiver.
	failedReads, loadedCatalogs *sync.Map
}

func (o *runObjects) getPartName(part int64) string {
	return fmt.Sprintf("%s%d%s", o.namePrefix, part, runSuffix)
}

// readBytes fills buffer from offset on, with unverified bytes.
func (o *runObjects) readBytes(buffer []byte, offset int64) error {
	for partBytes := int64(o.partBytes); len(buffer) > 0; {
		length := min(int64(len(buffer)), partBytes-offset%partBytes)
		if err := o.archive.readObject(o.getPartName(offset/partBytes), buffer[:length], offset%partBytes); err != nil {
			return err
		}
		buffer, offset = buffer[length:], offset+length
	}
	return nil
}

// storeObject stores content, and reads it back.
func (o *runObjects) storeObject(name string, content []byte) error {
	stored := make([]byte, len(content))
	err := o.archive.Store.PutObject(name, NewContentReader(content))
	if err == nil {
		err = o.archive.readObject(name, stored, 0)
	}
	if err == nil && !bytes.Equal(stored, content) {
		err = errors.New("the stored content differs from the upload")
	}
	if err != nil {
		return fmt.Errorf("archive object %s: %w", name, err)
	}
	return nil
}
