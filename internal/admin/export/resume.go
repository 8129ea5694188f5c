package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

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

// errStopFeed ends a feed that has given its answer.
var errStopFeed = errors.New("the feed's consumer has stopped")

// removeDamagedEnd sets LastPosition, and truncates the file after that record. It changes only a file that source
// confirms as an export of its history.
func (f *File) removeDamagedEnd(ctx context.Context, source *Source) error {
	offset, end, err := f.readUnsyncedEnd()
	if err != nil {
		return err
	}
	intactBytes, lines, err := parseIntactLines(end, offset)
	if err != nil {
		return err
	}
	last := getLastPosition(lines)
	if offset > 0 {
		if last == nil {
			return fmt.Errorf("the line at offset %d is not a transaction record, and starts before the last %d MiB, the only part that --resume repairs; export to a new file",
				offset, maxUnsyncedBytes>>20)
		}
		firstLine, err := bufio.NewReader(io.NewSectionReader(f.file, 0, offset)).ReadBytes('\n')
		if err != nil {
			return err
		}
		if parseRecord(firstLine) == nil {
			return errors.New("the line at offset 0 is not a transaction record")
		}
	}
	if last != nil {
		if err := source.confirmPosition(ctx, last); err != nil {
			return err
		}
		if err := source.confirmLines(ctx, lines); err != nil {
			return err
		}
	}
	intactSize := offset + int64(intactBytes)
	if err := source.confirmDamage(ctx, last, intactSize, end[intactBytes:]); err != nil {
		return err
	}
	f.LastPosition = last
	return f.file.Truncate(intactSize)
}

// readUnsyncedEnd returns the bytes that a power loss can have damaged, from the last complete line before them, which is at offset.
func (f *File) readUnsyncedEnd() (offset int64, end []byte, err error) {
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, nil, err
	}
	if offset, err = f.findLastLineOffset(max(size-maxUnsyncedBytes, 0) / pageBytes * pageBytes); err != nil {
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

// parseIntactLines returns the lines before the first that is not a complete record, and their size. content is at offset in the
// file. It fails if they are not in ascending order.
func parseIntactLines(content []byte, offset int64) (intactBytes int, lines []parsedLine, err error) {
	for line := range bytes.Lines(content) {
		record := parseRecord(line)
		if record == nil {
			break
		}
		if comparePosition(record, getLastPosition(lines)) <= 0 {
			return 0, nil, fmt.Errorf("the record with timestamp %d and transaction_id %d is repeated or out of order", record.Timestamp, record.TransactionId)
		}
		position := &meridianv1.Position{Timestamp: record.Timestamp, TransactionId: record.TransactionId, RestoreId: record.RestoreId}
		lines = append(lines, parsedLine{offset + int64(intactBytes), position, digestRecord(record)})
		intactBytes += len(line)
	}
	return intactBytes, lines, nil
}

// getLastPosition returns nil without lines.
func getLastPosition(lines []parsedLine) *meridianv1.Position {
	if len(lines) == 0 {
		return nil
	}
	return lines[len(lines)-1].position
}

// parseRecord returns nil unless line is a complete record with its newline.
func parseRecord(line []byte) *meridianv1.TransactionRecord {
	var record meridianv1.TransactionRecord
	if !bytes.HasSuffix(line, []byte("\n")) || protojson.Unmarshal(line, &record) != nil || record.Timestamp <= 0 {
		return nil
	}
	return &record
}

func comparePosition(record *meridianv1.TransactionRecord, position *meridianv1.Position) int {
	return cmp.Or(cmp.Compare(record.Timestamp, position.GetTimestamp()), cmp.Compare(record.TransactionId, position.GetTransactionId()))
}

// confirmPosition fails unless the history has a transaction at position, and can be continued from it.
func (s *Source) confirmPosition(ctx context.Context, position *meridianv1.Position) error {
	// An export that follows the history waits for the first batch without a timeout, but not for a position in the future.
	// A restored cluster refuses a position beyond its cut, also if it has that transaction.
	request := &meridianv1.FeedRequest{After: position, EndTimestamp: position.Timestamp + 1, StopAtPresent: s.Request.GetStopAtPresent()}
	if err := s.Feed(ctx, request, func(*meridianv1.FeedBatch) error { return errStopFeed }); err != nil && !errors.Is(err, errStopFeed) {
		return err
	}
	order := -1
	request = &meridianv1.FeedRequest{StartTimestamp: position.Timestamp, EndTimestamp: position.Timestamp + 1, StopAtPresent: true}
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
