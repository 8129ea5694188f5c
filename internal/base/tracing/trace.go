package tracing

import "time"

// Trace joins the events of one action from all processes. Each element is the end of a stage on a common clock, or 0.
type Trace [StageCount]int64

// AddEvent keeps the first arrival at a gateway, and otherwise the events of the last attempt. The order of the calls has no effect.
func (t *Trace) AddEvent(stage Stage, eventTime int64) {
	if stage == StageRetry && (t[StageRequest] == 0 || eventTime < t[StageRequest]) {
		t[StageRequest] = eventTime
	}
	t[stage] = max(t[stage], eventTime)
}

// IsComplete reports whether the caller and the gateway have recorded both ends of the action.
func (t *Trace) IsComplete() bool {
	return t[StageStart] != 0 && t[StageRequest] != 0 && t[StageLinger] != 0 && t[StageResponse] != 0
}

// ComputeDurations divides the latency of a complete trace among its stages. A stage without an event takes no time, and
// so does one whose event is out of order, as after a retransmission.
func (t *Trace) ComputeDurations() (durations [StageCount]time.Duration) {
	end := t[StageResponse]
	for stage := StageResponse; stage > StageStart; {
		previous := stage - 1
		for previous > StageStart && (t[previous] == 0 || isShardStage(previous) && t[previous] > t[StageResult]) {
			previous--
		}
		start := max(min(t[previous], end), t[StageStart])
		durations[stage], stage, end = time.Duration(end-start), previous, start
	}
	return durations
}

func isShardStage(stage Stage) bool { return stage >= StageForwarding && stage < StageResult }
