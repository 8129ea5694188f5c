package topology

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// buildVoterReports returns the reports of nodeCount nodes, of which the first voterCount are the healthy voters of shard 1.
func buildVoterReports(nodeCount, voterCount int) map[uint32]*meridianv1.NodeReport {
	var members []*meridianv1.MemberReport
	reports := map[uint32]*meridianv1.NodeReport{}
	for node := uint32(1); node <= uint32(nodeCount); node++ {
		reports[node] = &meridianv1.NodeReport{Usage: &meridianv1.NodeUsage{}}
		if id := uint64(replica.InitialID(platform.NodeID(node))); len(members) < voterCount {
			members = append(members, &meridianv1.MemberReport{ReplicaId: id, CaughtUp: true})
			reports[node].Replicas = []*meridianv1.ReplicaReport{{Group: 1, ReplicaId: id, Leader: node == 1, Term: 1}}
		}
	}
	reports[1].Replicas[0].Members = members
	return reports
}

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
		reports := buildVoterReports(test.nodeCount, test.voterCount)
		for _, cut := range test.cuts {
			usage, confirmed := reports[cut[0]].Usage, &meridianv1.ConfirmedRelays{Peer: cut[1]}
			for node := uint32(1); node <= uint32(test.nodeCount); node++ {
				if node != cut[0] && node != cut[1] {
					confirmed.Relays = append(confirmed.Relays, node)
				}
			}
			usage.DetouredPeers, usage.ConfirmedRelays = append(usage.DetouredPeers, cut[1]), append(usage.ConfirmedRelays, confirmed)
		}
		status := buildStatus(p.State, reports)
		hasWarning := strings.Contains(strings.Join(status.Warnings, "\n"), "only through a third node")
		if count := status.Shards[0].FailuresTolerated; count != test.expectedCount || hasWarning != (test.cuts != nil) {
			t.Errorf("%s: %d failures are tolerated, expected %d; warnings %q", name, count, test.expectedCount, status.Warnings)
		}
	}
}

// The link between the voters 2 and 3 is cut. Node 4 is a spare, and no node reports a cut to it.
func TestToleratedFailuresCountOnlyConfirmedRelays(t *testing.T) {
	for name, test := range map[string]struct {
		// relays has no element for a node of an earlier release.
		relays        map[uint32][]uint32
		sharesGroup   bool
		expectedCount int32
	}{
		"the spare is confirmed":                       {map[uint32][]uint32{2: {1, 4}, 3: {1, 4}}, false, 1},
		"the spare is not confirmed":                   {map[uint32][]uint32{2: {1}, 3: {1}}, false, 0},
		"one end has confirmed the spare":              {map[uint32][]uint32{2: {1}, 3: {4}}, false, 1},
		"the only upgraded end has confirmed it":       {map[uint32][]uint32{3: {1, 4}}, false, 1},
		"the only upgraded end has not":                {map[uint32][]uint32{3: {1}}, true, 0},
		"earlier releases do not watch the spare":      {nil, false, 0},
		"earlier releases watch a node of their group": {nil, true, 1},
	} {
		p, reports := newTestPlanner(t, 4, 4, 1, 3), buildVoterReports(4, 3)
		if p.editGroup(topologyGroupID).Placement = []uint32{1, 2, 3}; test.sharesGroup {
			p.editGroup(topologyGroupID).Placement = []uint32{2, 3, 4}
		}
		for _, link := range [][2]uint32{{2, 3}, {3, 2}} {
			usage := reports[link[0]].Usage
			usage.DetouredPeers = []uint32{link[1]}
			if relays, isUpgraded := test.relays[link[0]]; isUpgraded {
				usage.ConfirmedRelays = []*meridianv1.ConfirmedRelays{{Peer: link[1], Relays: relays}}
			}
		}
		if count := buildStatus(p.State, reports).Shards[0].FailuresTolerated; count != test.expectedCount {
			t.Errorf("%s: %d failures are tolerated, expected %d", name, count, test.expectedCount)
		}
	}
}
