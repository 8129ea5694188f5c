package topology

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestReplicaThatDoesNotFitMovesToANodeWithSpace(t *testing.T) {
	p := newTestPlanner(t, 5, 5, 1, 3)
	p.plan()
	p.advance()
	p.plan()
	p.advance()
	placement := p.FindGroup(1).Placement
	small := placement[2]
	spare := slices.DeleteFunc([]uint32{1, 2, 3, 4, 5}, func(node uint32) bool { return slices.Contains(placement, node) })
	findReplicaReport(p.observer.getReport(small), 1).LacksSpace = true
	p.observer.getReport(spare[0]).Usage = &meridianv1.NodeUsage{LacksSpace: true}
	p.plan()
	if actual := p.FindGroup(1).Placement; slices.Contains(actual, small) || !slices.Contains(actual, spare[1]) {
		t.Fatalf("placement %v, expected node %d instead of node %d", actual, spare[1], small)
	}
}
