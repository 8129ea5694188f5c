package runner

import "context"

// mergeInstanceFaults adds the other workers' parts of each instance fault to reports, which is parallel to r.faults.
// Worker 0 has a part of every one.
func (r *run) mergeInstanceFaults(ctx context.Context, reports []FaultReport) error {
	// own is keyed by the index in the workload's faults.
	own := map[int]*FaultReport{}
	for index, fault := range r.faults {
		if len(fault.victims) > 0 {
			own[fault.victims[0].faultIndex] = &reports[index]
		}
	}
	all, err := exchangeValues(ctx, r.workers, own)
	if err != nil || r.workers.index != 0 {
		return err
	}
	for _, parts := range all[1:] {
		for faultIndex, part := range parts {
			total := own[faultIndex]
			total.PlayerCount += part.PlayerCount
			total.ReclaimedPlayerCount += part.ReclaimedPlayerCount
			total.ReclaimedItemCount += part.ReclaimedItemCount
			total.StaleAttemptCount += part.StaleAttemptCount
			total.StaleCommitCount += part.StaleCommitCount
			total.ReclaimSeconds = max(total.ReclaimSeconds, part.ReclaimSeconds)
		}
	}
	return nil
}
