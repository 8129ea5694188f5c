package tracing

import (
	"encoding/binary"
	"testing"
	"time"
)

func TestMakeKeySamplesSequentialIDsEvenly(t *testing.T) {
	const expectedCount = 2000
	for _, offset := range []int{0, 8} {
		var requestID [16]byte
		sampledCount := 0
		for number := range uint64(expectedCount * SamplingDivisor) {
			if binary.BigEndian.PutUint64(requestID[offset:], number); MakeKey(requestID[:]) != 0 {
				sampledCount++
			}
		}
		if sampledCount < expectedCount*9/10 || sampledCount > expectedCount*11/10 {
			t.Errorf("counter at offset %d: %d IDs sampled, expected about %d", offset, sampledCount, expectedCount)
		}
	}
}

func TestTracerTimesOnlyConsecutiveLocalStages(t *testing.T) {
	tracer := NewTracer(func() time.Duration { return 0 })
	tracer.Record(7, StageRetry, 0, time.Millisecond, 3*time.Millisecond, 4*time.Millisecond)
	tracer.Record(7, StageSync, 9*time.Millisecond)
	tracer.Record(0, StageRetry, 0, time.Second)
	var expected [StageCount]Histogram
	expected[StageAdmission].Counts[4], expected[StageAdmission].Sum = 1, time.Millisecond
	expected[StageGateway].Counts[5], expected[StageGateway].Sum = 1, 2*time.Millisecond
	if actual := tracer.GetHistograms(); actual != expected {
		t.Errorf("histograms %v, expected %v", actual, expected)
	}
}

func TestReadEventsSkipsOverwrittenEvents(t *testing.T) {
	tracer := NewTracer(func() time.Duration { return 0 })
	_, position := tracer.readEvents(0)
	for key := range Key(maxLogEventCount + 10) {
		tracer.Record(key+1, StageResult, 0)
	}
	encoded, position := tracer.readEvents(position)
	expectedKey := Key(11)
	VisitEvents(encoded, func(event Event) {
		if event.Key != expectedKey || event.Stage != StageResult {
			t.Fatalf("event %v, expected key %d", event, expectedKey)
		}
		expectedKey++
	})
	if rest, _ := tracer.readEvents(position); expectedKey != maxLogEventCount+11 || len(rest) != 0 {
		t.Errorf("the events end before key %d, and %d bytes follow; expected %d and 0", expectedKey, len(rest), maxLogEventCount+11)
	}
}

func TestComputeDurationsDividesTheLatencyOfARetriedAction(t *testing.T) {
	var trace Trace
	for _, event := range []Event{
		{Stage: StageRetry, Time: 150}, {Stage: StageStart, Time: 100}, {Stage: StageCaller, Time: 101}, {Stage: StageRetry, Time: 103},
		{Stage: StageAdmission, Time: 103}, {Stage: StageAdmission, Time: 154}, {Stage: StageExecution, Time: 160},
		// This retransmission comes after the reply.
		{Stage: StageChannel, Time: 400},
		{Stage: StageResult, Time: 165}, {Stage: StageLinger, Time: 172}, {Stage: StageResponse, Time: 180},
	} {
		trace.AddEvent(event.Stage, event.Time)
	}
	expected := [StageCount]time.Duration{
		StageCaller: 1, StageRequest: 2, StageRetry: 47, StageAdmission: 4, StageExecution: 6, StageResult: 5, StageLinger: 7, StageResponse: 8,
	}
	if actual := trace.ComputeDurations(); !trace.IsComplete() || actual != expected {
		t.Errorf("durations %v, expected %v", actual, expected)
	}
}
