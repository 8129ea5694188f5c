package export

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestResumeSkipsImportAfterZeroedNewline(t *testing.T) {
	records := slices.Delete(createRecords(3), 1, 2)
	source := &Source{Request: &meridianv1.FeedRequest{SkipImports: true}}
	source.Feed = func(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		if request.SkipImports {
			return newSource(records).Feed(ctx, request, consume)
		}
		return newSource(createRecords(3)).Feed(ctx, request, consume)
	}
	requireNoError(t, source.confirmDamage(t.Context(), nil, 0, []byte(strings.ReplaceAll(formatRecords(t, records), "\n", "\x00"))))
}

func TestResumeRemovesShortSectorAfterBinarySector(t *testing.T) {
	records := createRecords(100)
	expected := formatRecords(t, records)
	checkResumedContent(t, newSource(records), expected[:sectorBytes]+strings.Repeat("\x01\xff", sectorBytes/2)+"\xfeZ", expected)
}

func checkRefusalMessage(t *testing.T, source *Source, content, expectedMessage string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	if _, err := OpenFile(t.Context(), path, source); err == nil || !strings.Contains(err.Error(), expectedMessage) {
		t.Errorf("OpenFile returned %v, expected an error with %q", err, expectedMessage)
	}
	if actual, err := os.ReadFile(path); err != nil || string(actual) != content {
		t.Errorf("the file has %d bytes and error %v, expected its %d bytes unchanged", len(actual), err, len(content))
	}
}

func TestRefusalOfDamagedEndAfterCutNamesCut(t *testing.T) {
	const cutTimestamp = 100
	records, refusal := createRecords(cutTimestamp+1), errors.New("the position is beyond the cut")
	restored := &Source{Feed: func(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		if request.After.GetTimestamp() > cutTimestamp {
			return refusal
		}
		return newSource(records[:cutTimestamp]).Feed(ctx, request, consume)
	}}
	exported := formatRecords(t, records)
	checkRefusalMessage(t, restored, strings.TrimSuffix(exported, "}\n"), refusal.Error())
	checkRefusalMessage(t, restored, exported[:sectorBytes]+strings.Repeat("\x00", sectorBytes)+exported[2*sectorBytes:], refusal.Error())
}

func TestFollowingResumeRefusesFutureTimestamp(t *testing.T) {
	const presentTimestamp = 2
	records := createRecords(presentTimestamp + 1)
	source := &Source{Feed: func(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		err := newSource(records[:presentTimestamp]).Feed(ctx, request, consume)
		if err == nil && !request.StopAtPresent && request.EndTimestamp-1 > presentTimestamp {
			return errors.New("the feed waits for end_timestamp")
		}
		return err
	}}
	checkRefusalMessage(t, source, formatRecords(t, records), "has no transaction with timestamp 3")
}

func TestRefusalOfDamageBeforeUnsyncedBytesNamesLimit(t *testing.T) {
	records := createRecords(10)
	content := formatRecords(t, records) + strings.Repeat("\xff\n", pageBytes) + strings.Repeat("\x00", maxUnsyncedBytes)
	checkRefusalMessage(t, newSource(records), content, "before the last 64 MiB")
}

func TestResumeRemovesGarbledPageOfLastSyncedByte(t *testing.T) {
	records := createRecords(1000)
	expected := formatRecords(t, records)
	content := expected[:pageBytes] + strings.Repeat("\x01\xff\xfe\n", pageBytes/4) + strings.Repeat("\x00", maxUnsyncedBytes-1)
	checkResumedContent(t, newSource(records), content, expected)
}
