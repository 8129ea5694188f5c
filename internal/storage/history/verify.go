package history

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifyBufferBytes is a multiple of pageBytes and of nodeBytes.
const verifyBufferBytes = 256 << 10

// VerifyExport reads every page, index node and receipt that Export put in outputDirectory for encodedState. It
// returns platform.ErrCorrupt for a wrong checksum or a missing file. Without it, damage that no query has read yet
// would be copied to another replica, and one bad disk could cost a shard its majority. It blocks.
func (l *Log) VerifyExport(encodedState []byte, outputDirectory string) error {
	if err := VerifyFiles(l.directory.fs, encodedState, outputDirectory); err != nil {
		return fmt.Errorf("history %s: verify export: %w", l.directory.path, err)
	}
	return nil
}

// VerifyFiles is VerifyExport without a log.
func VerifyFiles(files vfs.FS, encodedState []byte, outputDirectory string) error {
	return VerifyFilesExcept(files, encodedState, outputDirectory, func(string) bool { return false })
}

// VerifyFilesExcept is VerifyFiles, but does not read the files whose ExportedFile.Name isSkipped accepts. They must exist.
func VerifyFilesExcept(files vfs.FS, encodedState []byte, outputDirectory string, isSkipped func(name string) bool) error {
	buffer := make([]byte, verifyBufferBytes)
	return visitExportedLogs(files, encodedState, outputDirectory, func(exported exportedLog) (err error) {
		for _, file := range exported.listFiles(exported.counts) {
			if isSkipped(exported.directory.prefix + file.getName()) {
				_, err = files.Stat(exported.directory.getPath(file.getName()))
			} else {
				err = exported.verifyFile(exported.directory, file, buffer)
			}
			if err != nil {
				return classifyFileError(err)
			}
		}
		return nil
	})
}

// ListVerifiers returns, for each file of encodedState, a function that verifies it as VerifyExport does, unless
// the log has deleted it since. The functions may be called one at a time on any goroutine, also after Close.
func (l *Log) ListVerifiers(encodedState []byte) (verifiers []func(vfs.FS) error, err error) {
	if encodedState == nil {
		return nil, nil
	}
	listed, err := decodeState(encodedState)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, verifyBufferBytes)
	verifiers = l.listOwnVerifiers(listed, buffer)
	for index, earlier := range l.ancestry.predecessors {
		verifiers = append(verifiers, earlier.log.listOwnVerifiers(listed.predecessors[index].state, buffer)...)
	}
	return verifiers, nil
}

func (l *Log) listOwnVerifiers(listed state, buffer []byte) (verifiers []func(vfs.FS) error) {
	for _, file := range listed.listFiles(l.archiveProgress.getCounts()) {
		verifiers = append(verifiers, func(files vfs.FS) error {
			err := listed.verifyFile(directory{files, l.directory.path, l.directory.prefix}, file, buffer)
			if errors.Is(err, fs.ErrNotExist) && !l.usesFile(file) {
				return nil
			}
			return err
		})
	}
	return verifiers
}

// usesFile reports whether the log is open and has not deleted file. It may block.
func (l *Log) usesFile(file storedFile) bool {
	if l.isClosed.Load() {
		return false
	}
	if file.suffix == runSuffix {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.findRun(file.number) != nil
	}
	l.archiveProgress.mutex.Lock()
	defer l.archiveProgress.mutex.Unlock()
	if file.suffix == receiptSuffix {
		return file.number >= l.archiveProgress.firstReceipt.Load()
	}
	return file.number >= l.archiveProgress.droppedCount.Load()
}

func (s *state) verifyFile(parent directory, file storedFile, buffer []byte) (err error) {
	switch file.suffix {
	case runSuffix:
		err = verifyRun(parent, file.number, buffer)
	case receiptSuffix:
		_, err = parent.readReceipt(file.number)
	default:
		err = verifySegment(parent, file, s.pagesPerSegment, buffer)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.getName(), err)
	}
	return nil
}

func verifyRun(output directory, number uint64, buffer []byte) error {
	file, err := output.openFile(makeRunName(number))
	if err != nil {
		return err
	}
	defer file.Close()
	exported := &run{number: number, nodeBytes: nodeBytes, file: file}
	if err := exported.readSummary(); err != nil {
		return err
	}
	return exported.verifyNodes(buffer)
}

// verifyNodes reads all nodes, as many at a time as buffer holds.
func (r *run) verifyNodes(buffer []byte) (err error) {
	nodeCount, batchNodeCount := r.getNodeCount(), uint32(len(buffer)/r.nodeBytes)
	for first := uint32(0); err == nil && first < nodeCount; first += batchNodeCount {
		err = r.readNodes(buffer[:int(min(batchNodeCount, nodeCount-first))*r.nodeBytes], first)
	}
	return err
}

func verifySegment(parent directory, segment storedFile, pagesPerSegment uint64, buffer []byte) error {
	file, err := parent.openSegment(segment.number, pagesPerSegment)
	if err != nil {
		return err
	}
	defer file.Close()
	const batchPageCount = verifyBufferBytes / pageBytes
	for first := uint64(0); err == nil && first < segment.pageCount; first += batchPageCount {
		pages := buffer[:min(batchPageCount, segment.pageCount-first)*pageBytes]
		if err = readExactly(file, pages, int64(first*pageBytes)); err == nil {
			err = verifyPages(pages, segment.number*pagesPerSegment+first)
		}
	}
	return err
}
