package topology

import (
	"fmt"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func TestStatusNamesTheCauseOfAFailedReplica(t *testing.T) {
	agent := startTestCluster(t, 3, 1, 3).nodes[1].agent
	causes := map[string]replica.GroupStatus{
		"cannot read the backup": {Damage: replica.ErrInitialStateUnavailable, LacksInitialState: true},
		"has no --archive":       {Damage: fmt.Errorf("shard 1: %w", history.ErrArchiveUnavailable)},
		"has a damaged file":     {Damage: platform.ErrCorrupt},
	}
	for expected, group := range causes {
		group.Group, group.State, group.IsDamaged = 1, replica.StateFailed, true
		reports := map[uint32]*meridianv1.NodeReport{1: {Replicas: []*meridianv1.ReplicaReport{agent.buildReplicaReport(group, true)}}}
		warnings := strings.Join(buildStatus(agent.State(), reports).Warnings, "\n")
		for text := range causes {
			if strings.Contains(warnings, text) != (text == expected) {
				t.Errorf("expected only the cause %q in the warnings:\n%s", expected, warnings)
			}
		}
	}
}
