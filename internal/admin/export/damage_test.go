package export

import (
	"context"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

func TestKnownIssueResumeRefusesTornLineAfterCut(t *testing.T) {
	records := createRecords(3)
	tornLine := strings.TrimSuffix(formatRecords(t, records[1:2]), "}\n")
	restored := newSource(slices.Delete(records, 1, 2))
	knownissue.ExpectFailure(t, restored.confirmDamage(t.Context(), &meridianv1.Position{Timestamp: 1, TransactionId: 1}, 0, []byte(tornLine)))
}
