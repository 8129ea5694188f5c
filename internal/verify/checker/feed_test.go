package checker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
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

func TestSlicesStartBetweenCutAndStartOfRestore(t *testing.T) {
	const cutTimestamp, startTimestamp = 40, 60
	var history, actual []*meridianv1.TransactionRecord
	for index := range 100 {
		history = append(history, &meridianv1.TransactionRecord{Timestamp: int64(index + 1), TransactionId: uint64(index + 1)})
	}
	feed := func(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
		timestamp := request.After.GetTimestamp()
		if cutTimestamp < timestamp && timestamp < startTimestamp {
			return &client.Error{Detail: &meridianv1.Error{Code: meridianv1.Code_CODE_INVALID_ARGUMENT}}
		}
		after := &meridianv1.Position{Timestamp: max(timestamp, request.StartTimestamp-1)}
		return newScriptedFeed(history, nil, nil)(ctx, &meridianv1.FeedRequest{After: after}, consume)
	}
	err := streamHistory(t.Context(), feed, slicePlan{lastTimestamp: 100, duration: 5, feedCount: 3}, func(records []*meridianv1.TransactionRecord) error {
		actual = append(actual, records...)
		return nil
	})
	if err != nil || !slices.Equal(actual, history) {
		t.Errorf("%d records and error %v, expected the %d of the history", len(actual), err, len(history))
	}
}
