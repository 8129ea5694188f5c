package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"index/suffixarray"
	"regexp"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// linePrefix starts every line of an export.
const linePrefix = `{"timestamp":`

// positionPattern matches the start of a line, which identifies its transaction.
var positionPattern = regexp.MustCompile("^" + regexp.QuoteMeta(linePrefix) + `"\d+","transaction_id":"\d+"`)

// confirmDamage fails unless a torn write or a power loss explains content, which is at offset in the file and follows the
// record at last, if any. Each sector must have only zeros and the bytes that the export writes there, or be replaced as a whole.
func (s *Source) confirmDamage(ctx context.Context, last *meridianv1.Position, offset int64, content []byte) error {
	if isEqualOrZero(content, nil) {
		return nil
	}
	expected, alignedBytes, err := s.readExpectedContent(ctx, last, offset, content)
	if err != nil {
		return err
	}
	isExport := last != nil || alignedBytes > 0
	for start, end := 0, 0; start < len(content); start = end {
		offsetInSector := int((offset + int64(start)) % sectorBytes)
		end = min(start+sectorBytes-offsetInSector, len(content))
		sector := content[start:end]
		if isEqualOrZero(sector, expected[min(start, len(expected)):]) {
			continue
		}
		isReplaced := offsetInSector == 0 && end <= len(expected) && differsAtBothEnds(sector, expected[start:end])
		// Inserted text shifts all later records. Appended text has no later record.
		// A short last sector is classified together with the bytes before it.
		mayBeAddedText := end > alignedBytes && !isBinary(content[max(end-sectorBytes, 0):end])
		if !isExport || !isReplaced || mayBeAddedText {
			return s.explainRefusal(ctx, offset, content)
		}
	}
	return nil
}

// explainRefusal returns the error for content, which is at offset and differs from the history. It has the cluster's reason
// for refusing the last position in content, if there is one, such as the cut of a restore.
func (s *Source) explainRefusal(ctx context.Context, offset int64, content []byte) error {
	var last *meridianv1.Position
	for line := range bytes.Lines(content) {
		last = cmp.Or(parsePosition(line), last)
	}
	if last != nil {
		if err := s.confirmPosition(ctx, last); err != nil {
			return fmt.Errorf("the line at offset %d is not a transaction record, and the cluster does not confirm the last position from there: %w", offset, err)
		}
	}
	return fmt.Errorf("the line at offset %d is not a transaction record, and the bytes from there are not an interrupted export of this cluster with these --since and --skip-imports; export to a new file", offset)
}

// parsePosition returns the position at the start of line, which may be incomplete, or nil.
func parsePosition(line []byte) *meridianv1.Position {
	var position meridianv1.Position
	if prefix := positionPattern.Find(line); prefix == nil || protojson.Unmarshal([]byte(string(prefix)+"}"), &position) != nil {
		return nil
	}
	return &position
}

// readExpectedContent returns the export after last, until it is as long as content or the history ends. alignedBytes is
// the end of the last position that both have at the same offset, or 0.
func (s *Source) readExpectedContent(ctx context.Context, last *meridianv1.Position, offset int64, content []byte) (expected []byte, alignedBytes int, err error) {
	request := &meridianv1.FeedRequest{
		After: last, StartTimestamp: s.Request.GetStartTimestamp(), SkipImports: s.Request.GetSkipImports(), CredentialId: s.Request.GetCredentialId(), StopAtPresent: true,
	}
	var first *meridianv1.Position
	// Zeros before other bytes may have replaced a newline.
	isSingleLine := !bytes.ContainsAny(bytes.TrimRight(content, "\x00"), "\n\x00")
	if position := parsePosition(content); isSingleLine && position != nil {
		// A single torn line names its record, which a run with other filters may have written.
		first, request = position, &meridianv1.FeedRequest{StartTimestamp: position.Timestamp, StopAtPresent: true}
	}
	var output bytes.Buffer
	err = s.visitRecords(ctx, request, func(record *meridianv1.TransactionRecord) error {
		if comparePosition(record, first) < 0 {
			return nil
		}
		start := output.Len()
		if err := encodeRecords(&output, []*meridianv1.TransactionRecord{record}); err != nil {
			return err
		}
		line := output.Bytes()[start:]
		copyEffectOrder(line, content[start:], offset+int64(start))
		if position := positionPattern.Find(line); position != nil && bytes.HasPrefix(content[start:], position) {
			alignedBytes = start + len(position)
		}
		if output.Len() >= len(content) {
			return errStopFeed
		}
		return nil
	})
	return output.Bytes(), alignedBytes, err
}

// copyEffectOrder gives the effects in line the order that they have in content, which is at offset in the file. The feed
// groups effects by shard, so a split changes their order. It copies only fragments that occur in the effects of line.
func copyEffectOrder(line, content []byte, offset int64) {
	var record struct{ Effects json.RawMessage }
	if bytes.HasPrefix(content, line) || json.Unmarshal(line, &record) != nil || record.Effects == nil {
		return
	}
	effects := record.Effects[1 : len(record.Effects)-1]
	start := bytes.Index(line, effects)
	limit := min(start+len(effects), len(content))
	getIndex := sync.OnceValue(func() *suffixarray.Index { return suffixarray.New(append(effects, ",{"...)) })
	for end := start + 1; end <= limit; end++ {
		// A fragment ends at the next object, or where damage can start or end.
		if end == limit || content[end-1] == '{' || content[end] == 0 || (offset+int64(end))%sectorBytes == 0 {
			if content[start] != 0 && !bytes.HasPrefix(line[start:], content[start:end]) && len(getIndex().Lookup(content[start:end], 1)) > 0 {
				copy(line[start:], content[start:end])
			}
			start = end
		}
	}
}

// isEqualOrZero reports whether each byte of actual is zero, or equals the byte of expected at its index.
func isEqualOrZero(actual, expected []byte) bool {
	for index, value := range actual {
		if value != 0 && (index >= len(expected) || value != expected[index]) {
			return false
		}
	}
	return true
}

// differsAtBothEnds compares several bytes at each end of two slices of equal length, since one can be equal by chance.
func differsAtBothEnds(actual, expected []byte) bool {
	length := min(len(actual), 4)
	return !bytes.HasPrefix(actual, expected[:length]) && !bytes.HasSuffix(actual, expected[len(expected)-length:])
}

// isBinary reports whether content is invalid UTF-8 and has a control character that text in an 8-bit encoding lacks.
func isBinary(content []byte) bool {
	return !utf8.Valid(content) && slices.ContainsFunc(content, func(value byte) bool { return value > 0 && value < '\a' })
}
