package topology

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

func TestStatusExplainsAGroupThatWaitsForALostReplica(t *testing.T) {
	state := startTestCluster(t, 3, 1, 3).findAgent().State()
	first, second, third := uint64(replica.InitialID(1)), uint64(replica.InitialID(2)), uint64(replica.InitialID(3))
	rebuilt := third + 1
	// The voter on node 3 is being replaced.
	earlier := []*meridianv1.MemberReport{{ReplicaId: first}, {ReplicaId: second}, {ReplicaId: third}}
	joint := []*meridianv1.MemberReport{{ReplicaId: first}, {ReplicaId: second}, {ReplicaId: rebuilt, Joining: true}}
	for _, test := range []struct {
		firstReplicas   []*meridianv1.ReplicaReport
		expectedWarning string
	}{
		{nil, "without the replicas that nodes [1] have lost, of 2 voters"},
		{
			[]*meridianv1.ReplicaReport{{Group: 1, ReplicaId: first, Term: 2, ConfigurationIndex: 1, Members: earlier, Suspect: true, AwaitedNodes: []uint32{3}}},
			"meridian node confirm-disk 1",
		},
	} {
		status := buildStatus(state, map[uint32]*meridianv1.NodeReport{
			1: {Replicas: test.firstReplicas},
			2: {Replicas: []*meridianv1.ReplicaReport{{Group: 1, ReplicaId: second, Term: 2, ConfigurationIndex: 9, Members: joint}}},
			3: {Replicas: []*meridianv1.ReplicaReport{{Group: 1, ReplicaId: rebuilt, Term: 2, ConfigurationIndex: 9, Members: joint}}},
		})
		if !hasWarning(status, test.expectedWarning) {
			t.Errorf("warnings %q, expected one that contains %q", status.Warnings, test.expectedWarning)
		}
	}
}
