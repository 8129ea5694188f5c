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

func TestStatusOfAnotherFormationIsRefused(t *testing.T) {
	cluster := new(Cluster)
	// The formation ID is empty until the cluster has formed.
	for _, formationID := range []string{"", "first", ""} {
		if err := cluster.pinIdentity(ClusterIdentity{"own", formationID}); err != nil {
			t.Fatal(err)
		}
	}
	if cluster.pinIdentity(ClusterIdentity{"own", "second"}) == nil {
		t.Fatal("a status of formation second was accepted after one of formation first")
	}
}
