package node

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// fixedReachability lists this node among the reachable ones.
type fixedReachability struct{ reachable, unreachable []platform.NodeID }

func (r fixedReachability) IsInMinority() bool { return len(r.unreachable) > len(r.reachable) }

func (r fixedReachability) IsReachable(node platform.NodeID) bool {
	return slices.Contains(r.reachable, node)
}

func (r fixedReachability) IsUnreachable(node platform.NodeID) bool {
	return slices.Contains(r.unreachable, node)
}

func TestIsolationDependsOnlyOnTheMajoritiesOfShards(t *testing.T) {
	type ids = []platform.NodeID
	stable := []*meridianv1.GroupRecord{{Placement: []uint32{1, 2, 3}, Members: []uint32{1, 2, 3}}, {Placement: []uint32{1, 2, 4}, Members: []uint32{1, 2, 4}}}
	moving := []*meridianv1.GroupRecord{{Placement: []uint32{1, 2, 4}, Members: []uint32{1, 2, 3}}, {Placement: []uint32{1, 2, 4}, Members: []uint32{1, 2, 3, 4}}}
	for name, test := range map[string]struct {
		shards   []*meridianv1.GroupRecord
		network  fixedReachability
		expected bool
	}{
		"a rack with half of the nodes":      {stable, fixedReachability{ids{3, 4}, ids{1, 2}}, true},
		"a rack with most of the nodes":      {stable, fixedReachability{ids{3, 4, 5}, ids{1, 2}}, true},
		"the other half":                     {stable, fixedReachability{ids{1, 2}, ids{3, 4}}, false},
		"one shard has a majority":           {stable, fixedReachability{ids{1, 4}, ids{2, 3, 5}}, false},
		"the other nodes are unknown":        {stable, fixedReachability{ids{3}, ids{1}}, false},
		"both hosts of a replica that moves": {moving, fixedReachability{ids{3, 4}, ids{1, 2, 5, 6}}, true},
		"the majority of the old voters":     {moving, fixedReachability{ids{1, 3}, ids{2, 4, 5}}, false},
	} {
		if isIsolated := lacksEveryMajority(test.shards, test.network); isIsolated != test.expected {
			t.Errorf("%s: lacksEveryMajority is %t, expected %t", name, isIsolated, test.expected)
		}
	}
}
