package backup

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestViewHasAChildThatOnlyOneStatusLists(t *testing.T) {
	isolated := &meridianv1.ClusterStatus{TopologyVersion: 8, Shards: []*meridianv1.GroupStatus{{Id: 1}}}
	connected := &meridianv1.ClusterStatus{TopologyVersion: 7, Shards: []*meridianv1.GroupStatus{{Id: 1}, {Id: 2}}}
	for _, statuses := range [][]*meridianv1.ClusterStatus{{isolated, connected}, {connected, isolated}} {
		if view, err := new(Cluster).mergeStatuses(statuses); err != nil || len(view.leaders) != 2 {
			t.Errorf("the view of %v is %v with error %v, expected 2 shards", statuses, view, err)
		}
	}
}
