package bot

import (
	"os"

	"github.com/dovetailforge/meridian/internal/base/tracing"
)

// maxTraceCount bounds the sampled actions of a run that the benchmark joins.
const maxTraceCount = 200_000

// ComputeTraceDivisor returns the number by which the tracing.Key of an action must be divisible, in a run of actionCount actions.
func ComputeTraceDivisor(actionCount float64) tracing.Key {
	return tracing.Key(actionCount/tracing.SamplingDivisor/maxTraceCount) + 1
}

// traceSubmission notes the time if the action that c has just submitted is sampled.
func (c *call) traceSubmission() {
	if c.Kind.IsAction() && c.host.spec.TraceDivisor != 0 {
		if key := tracing.MakeKey(c.host.builder.action.RequestId); key != 0 && key%c.host.spec.TraceDivisor == 0 {
			c.traceKey, c.submitTime = key, c.host.readClock()
		}
	}
}

// traceResult adds the events of a sampled call that has a final reply.
func (c *call) traceResult() {
	events := c.host.traceEvents
	events = tracing.Event{Key: c.traceKey, Stage: tracing.StageStart, Time: c.IntendedTime}.Append(events)
	events = tracing.Event{Key: c.traceKey, Stage: tracing.StageCaller, Time: c.submitTime}.Append(events)
	c.host.traceEvents = tracing.Event{Key: c.traceKey, Stage: tracing.StageResponse, Time: c.EndTime()}.Append(events)
}

func (p *process) writeTraceEvents() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.spec.TraceDivisor == 0 {
		return nil
	}
	return os.WriteFile(p.spec.TracePath, p.traceEvents, 0o600)
}
