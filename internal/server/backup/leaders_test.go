package backup

import (
	"strings"
	"testing"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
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

func TestLeaderThatIsOnlyKnownByASharedAddressIsReported(t *testing.T) {
	cluster, location := NewCluster(&client.Credentials{}), &meridianv1.NodeLocation{ClientAddress: "balancer:1"}
	cluster.connections["balancer:1"], cluster.detectors["balancer:1"] = new(grpc.ClientConn), new(failureDetector)
	view, err := cluster.mergeStatuses([]*meridianv1.ClusterStatus{{
		Nodes:  []*meridianv1.NodeStatus{{Id: 1, Live: true, Location: location}, {Id: 2, Live: true, Location: location}},
		Shards: []*meridianv1.GroupStatus{{Id: 1, Leader: 1}},
	}})
	if err == nil {
		err = view.verifyLeaders()
	}
	if err == nil || !strings.Contains(err.Error(), "node 1 advertises the address balancer:1") {
		t.Errorf("the error is %v, expected the shared address", err)
	}
}
