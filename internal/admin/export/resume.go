package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// FeedFunc reads a cluster's history, as client.Client.Feed does.
type FeedFunc func(context.Context, *meridianv1.FeedRequest, func(*meridianv1.FeedBatch) error) error

// Source is the history that an existing file must be an export of.
type Source struct {
	Feed FeedFunc
	// Request is that of the export.
	Request *meridianv1.FeedRequest
}

// linePrefix starts every line of an export.
const linePrefix = `{"timestamp":`

// positionPattern matches the start of a line, which identifies its transaction.
var positionPattern = regexp.MustCompile(`^\{"timestamp":"\d+","transaction_id":"\d+"`)

// errStopFeed ends a feed that has given its answer.
var errStopFeed = errors.New("the feed's consumer has stopped")

// removeDamagedEnd sets LastPosition, and truncates the file after that record. It changes only a file that source
// confirms as an export of its history.
func (f *File) removeDamagedEnd(ctx context.Context, source *Source) error {
	offset, end, err := f.readUnsyncedEnd()
	if err != nil {
		return err
	}
	lines, err := parseLines(end)
	if err != nil {
		return err
	}
	if offset > 0 {
		start := make([]byte, sectorBytes)
		if _, err := f.file.ReadAt(start, 0); err != nil {
			return err
		}
		if !positionPattern.Match(start) || lines.lastIntact == nil {
			return fmt.Errorf("the line at offset 0 or %d is not a transaction record", offset)
		}
	}
	if lines.lastIntact == nil {
		err = source.confirmContent(ctx, end)
	} else {
		err = source.confirmPosition(ctx, lines.lastIntact)
	}
	if err != nil {
		return err
	}
	intactSize := offset + int64(lines.intactBytes)
	if lines.last != lines.lastIntact {
		// The cluster must be able to write the removed records again.
		if err := source.confirmPosition(ctx, lines.last); err != nil {
			return err
		}
	} else if isAppendedText(end[lines.intactBytes:]) {
		return fmt.Errorf("the text at offset %d is not a transaction record", intactSize)
	}
	f.LastPosition = lines.lastIntact
	return f.file.Truncate(intactSize)
}

// readUnsyncedEnd returns the bytes that a power loss can have damaged, from the last complete line before them, which is at offset.
func (f *File) readUnsyncedEnd() (offset int64, end []byte, err error) {
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, nil, err
	}
	if offset, err = f.findLastLineOffset(max(size-maxUnsyncedBytes, 0) / sectorBytes * sectorBytes); err != nil {
		return 0, nil, err
	}
	end = make([]byte, size-offset)
	_, err = f.file.ReadAt(end, offset)
	return offset, end, err
}

// findLastLineOffset returns the offset of the last line whose newline is in the first size bytes, or 0.
func (f *File) findLastLineOffset(size int64) (int64, error) {
	for length := int64(64 << 10); ; length *= 4 {
		offset := max(size-length, 0)
		end := make([]byte, size-offset)
		if _, err := f.file.ReadAt(end, offset); err != nil {
			return 0, err
		}
		lineEnd := max(bytes.LastIndexByte(end, '\n'), 0)
		if lineStart := bytes.LastIndexByte(end[:lineEnd], '\n') + 1; lineStart > 0 || offset == 0 {
			return offset + int64(lineStart), nil
		}
	}
}

type parsedLines struct {
	// intactBytes is the size of the lines before the first that is not a complete record.
	intactBytes int
	// lastIntact is the position of the last of those lines, and last that of any record. Each is nil if there is none.
	lastIntact, last *meridianv1.Position
}

// parseLines fails if the records of content are not in ascending order.
func parseLines(content []byte) (lines parsedLines, err error) {
	isIntact := true
	for line := range bytes.Lines(content) {
		var record meridianv1.TransactionRecord
		if line[len(line)-1] != '\n' || protojson.Unmarshal(line, &record) != nil || record.Timestamp <= 0 {
			isIntact = false
			continue
		}
		if comparePosition(&record, lines.last) <= 0 {
			return lines, fmt.Errorf("the record with timestamp %d and transaction_id %d is repeated or out of order", record.Timestamp, record.TransactionId)
		}
		lines.last = &meridianv1.Position{Timestamp: record.Timestamp, TransactionId: record.TransactionId, RestoreId: record.RestoreId}
		if isIntact {
			lines.intactBytes, lines.lastIntact = lines.intactBytes+len(line), lines.last
		}
	}
	return lines, nil
}

func comparePosition(record *meridianv1.TransactionRecord, position *meridianv1.Position) int {
	return cmp.Or(cmp.Compare(record.Timestamp, position.GetTimestamp()), cmp.Compare(record.TransactionId, position.GetTransactionId()))
}

// isAppendedText reports whether rest, which follows the last record, is text that no export has started, such as a note.
func isAppendedText(rest []byte) bool {
	length := min(len(rest), len(linePrefix))
	return string(rest[:length]) != linePrefix[:length] && utf8.Valid(rest) && bytes.IndexByte(rest, 0) < 0
}

// confirmPosition fails unless the history has a transaction at position, and can be continued from it.
func (s *Source) confirmPosition(ctx context.Context, position *meridianv1.Position) error {
	// An export that follows the history waits for the cluster without a timeout.
	stopAtPresent := s.Request.GetStopAtPresent()
	// A restored cluster refuses a position beyond its cut, also if it has that transaction.
	request := &meridianv1.FeedRequest{After: position, EndTimestamp: position.Timestamp + 1, StopAtPresent: stopAtPresent}
	if err := s.visitRecords(ctx, request, func(*meridianv1.TransactionRecord) error { return errStopFeed }); err != nil {
		return err
	}
	order := -1
	request = &meridianv1.FeedRequest{StartTimestamp: position.Timestamp, EndTimestamp: position.Timestamp + 1, StopAtPresent: stopAtPresent}
	err := s.visitRecords(ctx, request, func(record *meridianv1.TransactionRecord) error {
		if order = comparePosition(record, position); order >= 0 {
			return errStopFeed
		}
		return nil
	})
	if err == nil && order != 0 {
		return fmt.Errorf("the file is not an export of this cluster, which has no transaction with timestamp %d and transaction_id %d", position.Timestamp, position.TransactionId)
	}
	return err
}

// confirmContent compares a file that has no intact first line with a new export, at equal offsets. It fails unless
// they have the position of one line in common, or differ only where content has zeros, or content starts with a position of the history.
func (s *Source) confirmContent(ctx context.Context, content []byte) error {
	if hasOnlyZeros(content) {
		return nil
	}
	var first meridianv1.Position
	hasFirstPosition := protojson.Unmarshal([]byte(string(positionPattern.Find(content))+"}"), &first) == nil
	var line bytes.Buffer
	var hasEqualPosition, hasOtherByte bool
	request := &meridianv1.FeedRequest{StartTimestamp: s.Request.GetStartTimestamp(), SkipImports: s.Request.GetSkipImports(), StopAtPresent: true}
	err := s.visitRecords(ctx, request, func(record *meridianv1.TransactionRecord) error {
		line.Reset()
		if err := encodeRecords(&line, []*meridianv1.TransactionRecord{record}); err != nil {
			return err
		}
		position := positionPattern.Find(line.Bytes())
		hasEqualPosition = position != nil && bytes.HasPrefix(content, position)
		length := min(line.Len(), len(content))
		for index, value := range content[:length] {
			hasOtherByte = hasOtherByte || value != 0 && value != line.Bytes()[index]
		}
		if content = content[length:]; hasEqualPosition || len(content) == 0 {
			return errStopFeed
		}
		return nil
	})
	if err == nil && !hasEqualPosition && (hasOtherByte || !hasOnlyZeros(content)) {
		if hasFirstPosition {
			// The file may have been started with other filters.
			return s.confirmPosition(ctx, &first)
		}
		return errors.New("the file does not start with a transaction record, and does not match an export of this cluster with these --since and --skip-imports")
	}
	return err
}

func hasOnlyZeros(content []byte) bool { return len(bytes.TrimLeft(content, "\x00")) == 0 }

// visitRecords calls visit with each record of request, until it returns an error. errStopFeed is not a failure.
func (s *Source) visitRecords(ctx context.Context, request *meridianv1.FeedRequest, visit func(*meridianv1.TransactionRecord) error) error {
	err := s.Feed(ctx, request, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if err := visit(record); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errStopFeed) {
		return nil
	}
	return err
}
