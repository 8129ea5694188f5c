package runner

import (
	"context"
	"fmt"
	"time"
)

// checkClocks fails if the workers' clocks provably differ by more than the clock error that the checker
// will assume, because it would then report false violations of real-time order. The workers must have
// just left a barrier, so that they read their clocks at nearly the same time.
func (r *run) checkClocks(ctx context.Context) error {
	if r.workers.count == 1 {
		return nil
	}
	sendTimes, err := exchangeValues(ctx, r.workers, time.Now())
	if err != nil {
		return err
	}
	return checkSendTimes(sendTimes, time.Now(), r.Remote.ClockError)
}

// checkSendTimes compares the other workers' clock readings with receiveTime, which this worker read later.
func checkSendTimes(sendTimes []time.Time, receiveTime time.Time, clockError time.Duration) error {
	for index, sendTime := range sendTimes {
		if lead := sendTime.Sub(receiveTime); lead > clockError {
			return fmt.Errorf("the clock of worker %d is at least %v ahead of this worker's, expected at most --clock-error %v: synchronize the clocks",
				index, lead.Round(time.Millisecond), clockError)
		}
	}
	return nil
}
