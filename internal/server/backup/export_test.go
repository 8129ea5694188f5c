package backup

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// SkewCuts replaces the increments after the newest base with one, whose cut has no entry of any shard but leadingShard.
// It is what a follower would store if only that shard had answered late.
func SkewCuts(ctx context.Context, location string, leadingShard uint32) error {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return err
	}
	var merged *meridianv1.BackupIncrement
	var logs []*meridianv1.ShardLog
	err = point.readIncrements(func(increment *meridianv1.BackupIncrement, _ bool) (bool, error) {
		merged, logs = increment, append(logs, increment.Logs...)
		return false, nil
	})
	if err != nil {
		return err
	}
	merged.Logs = logs
	for _, cut := range merged.Cuts {
		if cut.Shard != leadingShard {
			cut.Index = 0
		}
	}
	first := point.base.position.getNext()
	if err := point.repository.deleteObjects(incrementDirectory, func(name string) bool { return name >= first.String() }); err != nil {
		return err
	}
	_, err = point.repository.writeIncrement(first, merged)
	return err
}
