package backup

import (
	"testing"
	"testing/synctest"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestFollowerDoesNotPruneTheLocationOfAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		// prune deletes these parts with any retention.
		prunable := r.addParts(position{1, 0}, 10, formatVersion)
		r.addBase(position{1, 1}, 20, formatVersion)
		r.addBase(position{1, 2}, 30, formatVersion)
		_, err := r.writeIncrement(position{1, 2}, &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: "other"})
		r.requireNoError(err)
		f := newTestFollower(t, r.store)
		f.reader.view.clusterID, f.hasWriteFailed = "own", true
		if _, err := f.run(t.Context(), t.Context()); !isPermanent(err) {
			t.Errorf("the error is %v, expected a permanent one", err)
		}
		f.reader.notifications.Wait()
		r.requireNoError(r.verifyParts(prunable))
	})
}
