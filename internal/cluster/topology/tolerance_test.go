package topology

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

func TestToleratedFailuresCountTheRelaysOfCutLinks(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, voterCount int
		cuts                  []nodePair
		expectedCount         int32
	}{
		"no cut":                        {3, 3, nil, 1},
		"the third voter relays":        {3, 3, []nodePair{{2, 3}}, 0},
		"another rack can relay":        {4, 3, []nodePair{{2, 3}}, 1},
		"the other rack is cut too":     {4, 3, []nodePair{{2, 3}, {3, 4}}, 0},
		"five voters with one cut":      {5, 5, []nodePair{{2, 3}}, 2},
		"a voter with one working link": {5, 5, []nodePair{{2, 5}, {3, 5}, {4, 5}}, 1},
	} {
		p := newTestPlanner(t, test.nodeCount, test.nodeCount, 1, test.voterCount)
		var members []*meridianv1.MemberReport
		reports := map[uint32]*meridianv1.NodeReport{}
		for node := uint32(1); node <= uint32(test.nodeCount); node++ {
			reports[node] = &meridianv1.NodeReport{Usage: &meridianv1.NodeUsage{}}
			if id := uint64(replica.InitialID(platform.NodeID(node))); len(members) < test.voterCount {
				members = append(members, &meridianv1.MemberReport{ReplicaId: id, CaughtUp: true})
				reports[node].Replicas = []*meridianv1.ReplicaReport{{Group: 1, ReplicaId: id, Leader: node == 1, Term: 1}}
			}
		}
		reports[1].Replicas[0].Members = members
		for _, cut := range test.cuts {
			reports[cut[0]].Usage.DetouredPeers = append(reports[cut[0]].Usage.DetouredPeers, cut[1])
		}
		status := buildStatus(p.State, reports)
		hasWarning := strings.Contains(strings.Join(status.Warnings, "\n"), "only through a third node")
		if count := status.Shards[0].FailuresTolerated; count != test.expectedCount || hasWarning != (test.cuts != nil) {
			t.Errorf("%s: %d failures are tolerated, expected %d; warnings %q", name, count, test.expectedCount, status.Warnings)
		}
	}
}
