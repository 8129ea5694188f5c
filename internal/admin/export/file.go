package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/durable"
)

const (
	// maxUnsyncedBytes bounds the end of a file that a power loss can damage, which a resume therefore checks.
	maxUnsyncedBytes = 64 << 20
	// sectorBytes divides the offset at which such damage starts, unless that is the end of the synced bytes.
	sectorBytes = 512
)

// File is an export that is locked and open for appending. Its last intact line is its only resume state.
type File struct {
	file          *os.File
	unsyncedBytes int
	// LastPosition is that of the last record, or nil if there is none.
	LastPosition *meridianv1.Position
}

// OpenFile creates the file at path. With resume it accepts an existing export, and removes an incomplete
// or damaged end from it. It fails if another process has the file open.
func OpenFile(path string, resume bool) (*File, error) {
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if !resume {
		flags |= os.O_EXCL
	}
	opened, err := os.OpenFile(path, flags, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("output file %s exists; give --resume to continue it", path)
	} else if err != nil {
		return nil, err
	}
	file := &File{file: opened}
	if err := file.prepare(); err != nil {
		opened.Close()
		return nil, fmt.Errorf("output file %s: %w", path, err)
	}
	return file, nil
}

// prepare locks the file, and leaves it durable and ending with a record.
func (f *File) prepare() error {
	if err := syscall.Flock(int(f.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another export is writing it")
	} else if err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	if err := f.readLastRecord(); err != nil {
		return fmt.Errorf("cannot resume: %w", err)
	}
	return errors.Join(f.file.Sync(), durable.SyncDirectory(filepath.Dir(f.file.Name())))
}

// Write appends content, and syncs the file after each maxUnsyncedBytes.
func (f *File) Write(content []byte) (writtenBytes int, err error) {
	for err == nil && writtenBytes < len(content) {
		var count int
		count, err = f.file.Write(content[writtenBytes:min(len(content), writtenBytes+maxUnsyncedBytes-f.unsyncedBytes)])
		writtenBytes += count
		if f.unsyncedBytes += count; err == nil && f.unsyncedBytes == maxUnsyncedBytes {
			f.unsyncedBytes, err = 0, f.file.Sync()
		}
	}
	return writtenBytes, err
}

// linePrefix starts every line of an export.
const linePrefix = `{"timestamp":`

// readLastRecord sets LastPosition. It truncates the file only once it has recognized an export.
func (f *File) readLastRecord() error {
	size, err := f.findIntactSize()
	if err != nil {
		return err
	}
	line, rest, err := f.readLastLine(size)
	if err != nil {
		return err
	}
	if !startsLikeRecord(rest) {
		return errors.New("the file does not end with a transaction record")
	}
	if len(rest) < int(size) {
		record := new(meridianv1.TransactionRecord)
		if err := protojson.Unmarshal(line, record); err != nil || record.Timestamp == 0 {
			return errors.Join(errors.New("the last complete line is not a transaction record"), err)
		}
		f.LastPosition = &meridianv1.Position{Timestamp: record.Timestamp, TransactionId: record.TransactionId, RestoreId: record.RestoreId}
	}
	return f.file.Truncate(size - int64(len(rest)))
}

// findIntactSize returns the number of bytes before the first sector that a power loss has zeroed or garbled. Such a
// sector has control characters, which JSON escapes.
func (f *File) findIntactSize() (int64, error) {
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	start := max(size-maxUnsyncedBytes, 0) / sectorBytes * sectorBytes
	end := make([]byte, size-start)
	if _, err := f.file.ReadAt(end, start); err != nil {
		return 0, err
	}
	index := slices.IndexFunc(end, isControlCharacter)
	if index < 0 {
		return size, nil
	}
	intactSize := start + int64(index/sectorBytes*sectorBytes)
	prefix := make([]byte, min(intactSize, sectorBytes))
	if _, err := f.file.ReadAt(prefix, 0); err != nil {
		return 0, err
	}
	// Without an intact first sector, only the rest can show that the file is an export.
	if !startsLikeRecord(prefix) || intactSize == 0 && !endsWithRecords(end) && !hasOnlyRecordsAndZeros(end) {
		return 0, errors.New("the file does not start with a transaction record")
	}
	return intactSize, nil
}

func isControlCharacter(value byte) bool {
	return value < ' ' && value != '\n' && value != '\r' && value != '\t'
}

// hasOnlyRecordsAndZeros reports whether content starts with a sector of zeros, as no archive does, and has only parts of records between its zeros.
func hasOnlyRecordsAndZeros(content []byte) bool {
	if len(bytes.Trim(content[:min(len(content), sectorBytes)], "\x00")) > 0 {
		return false
	}
	for part := range bytes.FieldsFuncSeq(content, func(value rune) bool { return value == 0 }) {
		first, rest, isComplete := bytes.Cut(part, []byte("\n"))
		if slices.ContainsFunc(part, isControlCharacter) || isComplete && len(first) > 0 && first[len(first)-1] != '}' || !hasOnlyRecords(rest) {
			return false
		}
	}
	return true
}

// endsWithRecords reports whether content has a record, and from there on only undamaged lines that start like a record.
// Before the first one must be the end of another record, or only zeros. In an archive, a header is there.
func endsWithRecords(content []byte) bool {
	start := bytes.Index(content, []byte(linePrefix))
	if start < 0 || slices.ContainsFunc(content[start:], isControlCharacter) {
		return false
	}
	if before := content[:start]; !bytes.HasSuffix(before, []byte("}\n")) && len(bytes.Trim(before, "\x00\n")) > 0 {
		return false
	}
	return hasOnlyRecords(content[start:])
}

// hasOnlyRecords reports whether each line of content starts like a record.
func hasOnlyRecords(content []byte) bool {
	for line := range bytes.Lines(content) {
		if !startsLikeRecord(line) {
			return false
		}
	}
	return true
}

// startsLikeRecord reports whether line, which may be incomplete, agrees with linePrefix.
func startsLikeRecord(line []byte) bool {
	length := min(len(line), len(linePrefix))
	return string(line[:length]) == linePrefix[:length]
}

// readLastLine returns the last line that ends in a newline, and the bytes after it.
func (f *File) readLastLine(size int64) (line, rest []byte, err error) {
	for length := int64(64 << 10); ; length *= 4 {
		end := make([]byte, min(length, size))
		if _, err := f.file.ReadAt(end, size-int64(len(end))); err != nil {
			return nil, nil, err
		}
		restStart := bytes.LastIndexByte(end, '\n') + 1
		if lineStart := bytes.LastIndexByte(end[:max(restStart-1, 0)], '\n') + 1; lineStart > 0 || length >= size {
			return end[lineStart:restStart], end[restStart:], nil
		}
	}
}

// Close syncs and closes the file.
func (f *File) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
