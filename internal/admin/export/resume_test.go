package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func createRecords(count int) []*meridianv1.TransactionRecord {
	records := make([]*meridianv1.TransactionRecord, count)
	for index := range records {
		records[index] = &meridianv1.TransactionRecord{Timestamp: 1 + int64(index), TransactionId: uint64(index + 1)}
	}
	return records
}

func newSource(records []*meridianv1.TransactionRecord) *Source {
	return &Source{Feed: func(_ context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		var batch meridianv1.FeedBatch
		for _, record := range records {
			if comparePosition(record, request.After) > 0 && record.Timestamp >= request.StartTimestamp && (request.EndTimestamp == 0 || record.Timestamp < request.EndTimestamp) {
				batch.Records = append(batch.Records, record)
			}
		}
		return consume(&batch)
	}}
}

func formatRecords(t *testing.T, records []*meridianv1.TransactionRecord) string {
	var output strings.Builder
	requireNoError(t, WriteRecords(&output, records))
	return output.String()
}

func checkResumedContent(t *testing.T, source *Source, content, expected string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	file, err := OpenFile(t.Context(), path, source)
	requireNoError(t, err)
	request := &meridianv1.FeedRequest{After: file.LastPosition, StartTimestamp: source.Request.GetStartTimestamp()}
	requireNoError(t, source.Feed(t.Context(), request, func(batch *meridianv1.FeedBatch) error { return WriteRecords(file, batch.Records) }))
	requireNoError(t, file.Close())
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Errorf("resuming %d bytes gave %d other bytes and error %v, expected %d bytes", len(content), len(actual), err, len(expected))
	}
}

func TestResumeRefusesFileThatClusterDoesNotConfirm(t *testing.T) {
	const logLine, otherLine = `{"timestamp":"2027-01-09T07:00:00Z","level":"INFO"}` + "\n", `{"timestamp":"500","transaction_id":"7"}` + "\n"
	exported := formatRecords(t, createRecords(10))
	for name, content := range map[string]string{
		"other cluster":                    otherLine,
		"other cluster with partial end":   otherLine + linePrefix,
		"other cluster with partial start": otherLine[:len(otherLine)-2],
		"other cluster after damage":       exported + "\x00\n" + otherLine,
		"rotated JSON log":                 strings.Repeat("\x00", 4096) + strings.Repeat(logLine, 100),
		"JSON document":                    strings.TrimSpace(logLine),
		"export after header":              "notes\x00\n" + exported,
		"export with note":                 exported + "checked\n",
		"repeated records":                 exported + exported,
	} {
		t.Run(name, func(t *testing.T) { checkFileIsRefused(t, []byte(content)) })
	}
}

func TestResumeRemovesBlockWithoutControlCharacters(t *testing.T) {
	const blockBytes = 4096
	for _, metadataBytes := range []int{0, maxUnsyncedBytes / 100} {
		records := createRecords(1000)
		for _, record := range records[:100] {
			record.Metadata = make([]byte, metadataBytes)
		}
		expected := formatRecords(t, records)
		offset := (len(expected)/blockBytes - 3) * blockBytes
		for _, pattern := range []string{"\xff", "level=INFO msg=started\n"} {
			checkResumedContent(t, newSource(records), expected[:offset]+strings.Repeat(pattern, blockBytes)[:blockBytes]+expected[offset+blockBytes:], expected)
		}
	}
}

func TestResumeAcceptsPartialFirstLineOfFilteredExport(t *testing.T) {
	records := createRecords(10)
	source, expected := newSource(records), formatRecords(t, records[4:])
	source.Request = &meridianv1.FeedRequest{StartTimestamp: records[4].Timestamp}
	for _, length := range []int{1, len(linePrefix) + 3, strings.IndexByte(expected, '\n')} {
		checkResumedContent(t, source, expected[:length], expected)
		checkResumedContent(t, source, expected[:length]+strings.Repeat("\x00", 4096), expected)
	}
	checkResumedContent(t, newSource(records), expected[:strings.IndexByte(expected, '\n')], formatRecords(t, records))
}

func TestResumeDoesNotTruncateFileWhosePositionIsRefused(t *testing.T) {
	records, refusal := createRecords(10), errors.New("the position is beyond the cut")
	path, content := filepath.Join(t.TempDir(), "history.jsonl"), []byte(formatRecords(t, records)+linePrefix)
	requireNoError(t, os.WriteFile(path, content, 0o644))
	_, err := OpenFile(t.Context(), path, &Source{Feed: func(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		if request.After != nil {
			return refusal
		}
		return newSource(records).Feed(ctx, request, consume)
	}})
	if actual, _ := os.ReadFile(path); !errors.Is(err, refusal) || !bytes.Equal(actual, content) {
		t.Errorf("OpenFile returned %v and left %d of %d bytes, expected error %v and no change", err, len(actual), len(content), refusal)
	}
}

func TestResumeRefusesAddedText(t *testing.T) {
	// The history has 1000 records. The other counts end the file at, just after and far from a sector boundary.
	recordCounts := []int{10, 1000}
	for count, size := 1, 0; count < 1000; count++ {
		if size += len(formatRecords(t, createRecords(count)[count-1:])); size%sectorBytes <= 1 {
			recordCounts = append(recordCounts, count)
		}
	}
	for _, count := range recordCounts {
		exported := formatRecords(t, createRecords(count))
		for name, content := range map[string]string{
			"added field":          strings.ReplaceAll(exported, "}\n", `,"ticket":"T-1"}`+"\n"),
			"JSON log":             exported + strings.Repeat(`{"timestamp":"2027-01-09T07:00:00Z"}`+"\n", 100),
			"note on last line":    exported[:len(exported)-1] + " # checked\n",
			"Latin-1 note":         exported + "gepr\xfcft\n",
			"UTF-16 note":          exported + "\xff\xfeo\x00k\x00\n\x00",
			"heading":              strings.Replace(exported, "\n", "\n# ticket T-1\n", 1),
			"heading and note":     strings.Replace(exported, "\n", "\n# ticket T-1\n", 1) + "checked\n",
			"note after torn line": exported + linePrefix + "checked\n",
			"note after zeros":     exported + strings.Repeat("\x00", sectorBytes) + "checked\n",
			"edit of equal length": strings.Replace(exported, `{"timestamp":"5"`, `# disputed: T-1 `, 1),
		} {
			t.Run(fmt.Sprintf("%s/%d", name, count), func(t *testing.T) { checkFileIsRefused(t, []byte(content)) })
		}
	}
}

func TestResumeAcceptsLargeFileWithWhiteSpace(t *testing.T) {
	records := createRecords(101)
	for _, record := range records {
		record.Metadata = make([]byte, maxUnsyncedBytes/100)
	}
	content := strings.ReplaceAll(formatRecords(t, records[:100]), `":`, `": `)
	checkResumedContent(t, newSource(records), content+linePrefix, content+formatRecords(t, records[100:]))
}

// A split changes the order of a record's effects in the feed.
func TestResumeAcceptsEffectsInOtherOrder(t *testing.T) {
	records := createRecords(3)
	for _, record := range records {
		for index := range 12 {
			record.Effects = append(record.Effects, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, Amount: 1 << (3 * index)})
		}
	}
	beforeSplit := formatRecords(t, records)
	for _, record := range records {
		slices.Reverse(record.Effects)
	}
	afterSplit := formatRecords(t, records)
	for length := 0; length < len(beforeSplit)-sectorBytes; length += sectorBytes / 4 {
		intactBytes := strings.LastIndexByte(beforeSplit[:length], '\n') + 1
		expected := beforeSplit[:intactBytes] + afterSplit[intactBytes:]
		checkResumedContent(t, newSource(records), beforeSplit[:length], expected)
		if length%sectorBytes == 0 {
			checkResumedContent(t, newSource(records), beforeSplit[:length]+strings.Repeat("\x00", sectorBytes)+beforeSplit[length+sectorBytes:], expected)
		}
	}
	if newSource(records).confirmDamage(t.Context(), nil, 0, []byte(strings.ReplaceAll(beforeSplit, "amount", "amtuon"))) == nil {
		t.Error("a renamed field of the effects was accepted as damage")
	}
}

// A search of the whole line for each effect would exceed the timeout of the test.
func TestResumeCompletesTornLineWithManyEffects(t *testing.T) {
	records := createRecords(2)
	for index := range 600_000 {
		records[1].Effects = append(records[1].Effects, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, Account: uint64(index)})
	}
	beforeSplit := formatRecords(t, records)
	torn := beforeSplit[:len(beforeSplit)-sectorBytes]
	checkResumedContent(t, newSource(records), torn, beforeSplit)
	slices.Reverse(records[1].Effects)
	checkResumedContent(t, newSource(records), torn, formatRecords(t, records))
}
