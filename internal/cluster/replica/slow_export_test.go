package replica

import (
	"strings"
	"testing"
	"time"
)

// During each export, the damaged replica logs more than half of MaxLogBytes, and passes several checkpoints.
func TestSnapshotRepairsAReplicaIfEveryExportIsSlow(t *testing.T) {
	const exportDuration, proposalInterval, maxExportCount = 1500 * time.Millisecond, 2 * time.Millisecond, 5
	for name, reportDamage := range map[string]func(*testNode){"latent": (*testNode).reportLatentDamage, "failed": (*testNode).reportCorruption} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			for _, n := range c.nodes {
				n.host.tuning.CheckpointInterval = 100 * time.Millisecond
			}
			leader, damaged := c.nodes[0], c.nodes[1]
			recipient := leader.host.groupsByID[testGroup].getMember(InitialID(damaged.ID()))
			reportDamage(damaged)
			var stalledUpload *upload
			hasNewExport := func() bool {
				return recipient.upload != nil && recipient.upload != stalledUpload && recipient.upload.transferID != 0
			}
			for exportCount := 0; damaged.host.Status().SnapshotsInstalled == 0; {
				leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte(strings.Repeat(".", 1000)))
				if c.RunUntil(hasNewExport, proposalInterval) {
					if exportCount++; exportCount > maxExportCount {
						t.Fatalf("status %+v after %d exports, expected an installed snapshot", damaged.getStatus(), maxExportCount)
					}
					stalledUpload = recipient.upload
					leader.StallQueues("snapshot-send", exportDuration)
				}
			}
			c.RunFor(time.Second)
			c.waitUntilRepaired()
		})
	}
}
