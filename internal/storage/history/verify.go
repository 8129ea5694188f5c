package history

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifyBufferBytes is a multiple of pageBytes and of nodeBytes.
const verifyBufferBytes = 256 << 10

// VerifyExport reads every page and index node that Export put in outputDirectory for encodedState. It
// returns platform.ErrCorrupt for a wrong checksum. Without it, damage that no query has read yet would
// be copied to another replica, and one bad disk could cost a shard its majority. It blocks.
func (l *Log) VerifyExport(encodedState []byte, outputDirectory string) error {
	verifiers, err := listVerifiers(encodedState, outputDirectory)
	for index := 0; err == nil && index < len(verifiers); index++ {
		err = verifiers[index](l.directory.fs)
	}
	if err != nil {
		return fmt.Errorf("history %s: verify export: %w", l.directory.path, err)
	}
	return nil
}

// ListVerifiers returns, for each file of encodedState, a function that verifies it as VerifyExport does.
// The functions may be called one at a time on any goroutine, also after Close.
func (l *Log) ListVerifiers(encodedState []byte) ([]func(vfs.FS) error, error) {
	return listVerifiers(encodedState, l.directory.path)
}

func listVerifiers(encodedState []byte, path string) (verifiers []func(vfs.FS) error, err error) {
	if encodedState == nil {
		return nil, nil
	}
	listed, err := decodeState(encodedState)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, verifyBufferBytes)
	for _, number := range listed.runNumbers {
		verifiers = append(verifiers, func(files vfs.FS) error { return verifyRun(directory{files, path}, number, buffer) })
	}
	for number := uint64(0); number*listed.pagesPerSegment < listed.pageCount; number++ {
		firstPage := number * listed.pagesPerSegment
		verifiers = append(verifiers, func(files vfs.FS) error {
			return verifySegment(directory{files, path}, number, firstPage, min(listed.pagesPerSegment, listed.pageCount-firstPage), buffer)
		})
	}
	return verifiers, nil
}

func verifyRun(output directory, number uint64, buffer []byte) error {
	file, err := output.openFile(makeRunName(number))
	if err != nil {
		return err
	}
	defer file.Close()
	exported := &run{number: number, file: file}
	err = exported.readSummary()
	var nodeCount uint32
	for _, current := range exported.trees {
		nodeCount = max(nodeCount, current.endNode)
	}
	const batchNodeCount = verifyBufferBytes / nodeBytes
	for first := uint32(0); err == nil && first < nodeCount; first += batchNodeCount {
		err = exported.readNodes(buffer[:min(batchNodeCount, nodeCount-first)*nodeBytes], first)
	}
	return err
}

// verifySegment skips a segment that was dropped after it was archived, of which only a receipt is exported.
func verifySegment(output directory, number, firstPage, pageCount uint64, buffer []byte) error {
	name := makeSegmentName(number)
	if _, err := output.fs.Stat(output.getPath(name)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	file, err := output.openFile(name)
	if err != nil {
		return err
	}
	defer file.Close()
	const batchPageCount = verifyBufferBytes / pageBytes
	for first := uint64(0); err == nil && first < pageCount; first += batchPageCount {
		count := min(batchPageCount, pageCount-first)
		err = readExactly(file, buffer[:count*pageBytes], int64(first*pageBytes))
		for index := uint64(0); err == nil && index < count; index++ {
			_, err = decodePage(buffer[index*pageBytes:][:pageBytes], firstPage+first+index)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
