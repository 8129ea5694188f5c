package export

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxOmittedBytes of records that a file's filters have omitted end confirmLines, which would otherwise read most of the history.
const maxOmittedBytes = 64 << 20

// parsedLine is a line that is a record, at offset in the file.
type parsedLine struct {
	offset   int64
	position *meridianv1.Position
	digest   uint64
}

// digestRecord changes record. It disregards the order of the effects, which a split changes, and the fields that
// depend on the cluster or on the release of the command.
func digestRecord(record *meridianv1.TransactionRecord) (digest uint64) {
	for _, effect := range record.Effects {
		encoded, _ := effect.MarshalVT() // It has no invalid value.
		digest += xxh3.Hash(encoded)
	}
	record.Effects, record.RestoreId, record.CredentialId = nil, 0, 0
	encoded, _ := record.MarshalVT()
	return xxh3.HashSeed(encoded, digest)
}

// confirmLines fails unless each of lines, which are in ascending order, is a transaction of the history. A stale block can
// leave valid JSON. It reads the history without filters, since earlier runs may have had others.
func (s *Source) confirmLines(ctx context.Context, lines []parsedLine) error {
	request := &meridianv1.FeedRequest{StartTimestamp: lines[0].position.Timestamp, EndTimestamp: lines[len(lines)-1].position.Timestamp + 1, StopAtPresent: true}
	omittedBytes := 0
	err := s.visitRecords(ctx, request, func(record *meridianv1.TransactionRecord) error {
		switch order := comparePosition(record, lines[0].position); {
		case order < 0:
			if omittedBytes += record.SizeVT(); omittedBytes > maxOmittedBytes {
				lines = nil
			}
		case order > 0 || digestRecord(record.CloneVT()) != lines[0].digest:
			return errStopFeed
		default:
			lines = lines[1:]
		}
		if len(lines) == 0 {
			return errStopFeed
		}
		return nil
	})
	if err == nil && len(lines) > 0 {
		return fmt.Errorf("the line at offset %d differs from this cluster's transaction, or is none; cut the file to that size, or export to a new file", lines[0].offset)
	}
	return err
}
