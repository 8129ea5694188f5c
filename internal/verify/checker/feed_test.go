package checker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// newScriptedFeed serves history in batches, and fails with failure before it sends failedRecord.
func newScriptedFeed(history []*meridianv1.TransactionRecord, failedRecord *meridianv1.TransactionRecord, failure error) feedFunction {
	return func(_ context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		rest := slices.DeleteFunc(slices.Clone(history), func(record *meridianv1.TransactionRecord) bool {
			return record.Timestamp <= request.GetAfter().GetTimestamp()
		})
		for records := range slices.Chunk(rest, 7) {
			if slices.Contains(records, failedRecord) {
				return failure
			}
			last := records[len(records)-1]
			if err := consume(&meridianv1.FeedBatch{Records: records, Position: &meridianv1.Position{Timestamp: last.Timestamp, TransactionId: last.TransactionId}}); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestSlicedFeedHasNoGapOrRepeat(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var history []*meridianv1.TransactionRecord
	for index, timestamp := uint64(1), int64(1000); index <= 500; index++ {
		timestamp += []int64{0, 0, 1, 2, 3, 1e9}[random.IntN(6)]
		history = append(history, &meridianv1.TransactionRecord{Timestamp: timestamp, TransactionId: index})
	}
	failure := errors.New("feed refused")
	for _, duration := range []time.Duration{0, 1, 5, time.Second, time.Hour} {
		for _, lastTimestamp := range []int64{0, history[250].Timestamp, 1e15} {
			var actual []*meridianv1.TransactionRecord
			consume := func(records []*meridianv1.TransactionRecord) error {
				actual = append(actual, records...)
				return nil
			}
			plan := slicePlan{lastTimestamp: lastTimestamp, duration: duration, feedCount: 3}
			if err := streamHistory(t.Context(), newScriptedFeed(history, nil, nil), plan, consume); err != nil || !slices.Equal(actual, history) {
				t.Errorf("plan %v: %d records and error %v, expected the %d of the history", plan, len(actual), err, len(history))
			}
			if err := streamHistory(t.Context(), newScriptedFeed(history, history[300], failure), plan, consume); !errors.Is(err, failure) {
				t.Errorf("plan %v: error %v, expected %v", plan, err, failure)
			}
		}
	}
}
