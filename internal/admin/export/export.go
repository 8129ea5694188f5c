// Package export writes transaction records as JSON Lines, and resumes an interrupted file.
package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// minChunkLength records are worth a goroutine.
const minChunkLength = 64

// WriteRecords writes one line for each of records. The JSON encoder is many times slower than the feed,
// so it runs on all cores.
func WriteRecords(output io.Writer, records []*meridianv1.TransactionRecord) error {
	chunks := make([]bytes.Buffer, min(runtime.GOMAXPROCS(0), (len(records)+minChunkLength-1)/minChunkLength))
	var group errgroup.Group
	for index := range chunks {
		group.Go(func() error {
			return encodeRecords(&chunks[index], records[index*len(records)/len(chunks):(index+1)*len(records)/len(chunks)])
		})
	}
	err := group.Wait()
	for index := 0; err == nil && index < len(chunks); index++ {
		_, err = chunks[index].WriteTo(output)
	}
	return err
}

func encodeRecords(output *bytes.Buffer, records []*meridianv1.TransactionRecord) (err error) {
	var line []byte
	for _, record := range records {
		if line, err = (protojson.MarshalOptions{UseProtoNames: true}).MarshalAppend(line[:0], record); err != nil {
			return err
		}
		// protojson varies its white space from build to build.
		if err := json.Compact(output, line); err != nil {
			return err
		}
		output.WriteByte('\n')
	}
	return nil
}

// File is an export that is open for appending. Its last line is its only resume state.
type File struct {
	*os.File
	// LastPosition is that of the last record, or nil if there is none.
	LastPosition *meridianv1.Position
}

// OpenFile creates the file at path. With resume it accepts an existing export, and removes an incomplete
// last line from it.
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
	file := &File{File: opened}
	if err := file.readLastRecord(); err != nil {
		opened.Close()
		return nil, fmt.Errorf("cannot resume %s: %w", path, err)
	}
	return file, nil
}

// linePrefix starts every line of an export.
const linePrefix = `{"timestamp":`

// readLastRecord sets LastPosition. It truncates the file only once it has recognized an export.
func (f *File) readLastRecord() error {
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	line, rest, err := f.readLastLine(size)
	if err != nil {
		return err
	}
	if length := min(len(rest), len(linePrefix)); string(rest[:length]) != linePrefix[:length] {
		return errors.New("the file does not end with a transaction record")
	}
	if len(rest) < int(size) {
		record := new(meridianv1.TransactionRecord)
		if err := protojson.Unmarshal(line, record); err != nil || record.Timestamp == 0 {
			return errors.Join(errors.New("the last complete line is not a transaction record"), err)
		}
		f.LastPosition = &meridianv1.Position{Timestamp: record.Timestamp, TransactionId: record.TransactionId, RestoreId: record.RestoreId}
	}
	return f.Truncate(size - int64(len(rest)))
}

// readLastLine returns the last line that ends in a newline, and the bytes after it.
func (f *File) readLastLine(size int64) (line, rest []byte, err error) {
	for length := int64(64 << 10); ; length *= 4 {
		end := make([]byte, min(length, size))
		if _, err := f.ReadAt(end, size-int64(len(end))); err != nil {
			return nil, nil, err
		}
		restStart := bytes.LastIndexByte(end, '\n') + 1
		if lineStart := bytes.LastIndexByte(end[:max(restStart-1, 0)], '\n') + 1; lineStart > 0 || length >= size {
			return end[lineStart:restStart], end[restStart:], nil
		}
	}
}

// Close syncs and closes the file.
func (f *File) Close() error { return errors.Join(f.Sync(), f.File.Close()) }
