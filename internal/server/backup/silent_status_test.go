package backup

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// statusServer answers after delay with a shard that leader leads.
type statusServer struct {
	meridianv1.UnimplementedClusterServer
	delay  time.Duration
	leader uint32
}

func (s statusServer) GetStatus(context.Context, *meridianv1.GetStatusRequest) (*meridianv1.ClusterStatus, error) {
	time.Sleep(s.delay)
	return &meridianv1.ClusterStatus{
		Nodes:  []*meridianv1.NodeStatus{{Id: 1, Live: true, Location: &meridianv1.NodeLocation{ClientAddress: "other"}}},
		Shards: []*meridianv1.GroupStatus{{Id: 1, Leader: s.leader}},
	}, nil
}

// addStatusServer makes the node at address accept no connection if server is nil.
func addStatusServer(t *testing.T, cluster *Cluster, address string, server *statusServer) {
	listener := bufconn.Listen(1 << 16)
	if server != nil {
		serving := grpc.NewServer()
		meridianv1.RegisterClusterServer(serving, server)
		go func() { _ = serving.Serve(listener) }()
		t.Cleanup(serving.Stop)
	}
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		t.Fatal(err)
	}
	cluster.connections[address] = connection
}

func TestStatusesWaitForASlowNodeButNotForASilentOne(t *testing.T) {
	for _, other := range []*statusServer{nil, {delay: 3 * time.Second, leader: 1}} {
		for _, addresses := range [][]string{{"electing", "other"}, {"other", "electing"}} {
			synctest.Test(t, func(t *testing.T) {
				// The last health check ends within the test.
				t.Cleanup(func() { time.Sleep(2 * callTimeout) })
				cluster := NewCluster(&client.Credentials{Addresses: addresses})
				defer cluster.Close()
				addStatusServer(t, cluster, "electing", &statusServer{})
				addStatusServer(t, cluster, "other", other)
				startTime := time.Now()
				view, err := cluster.findShards(t.Context())
				if err != nil || (view.verifyLeaders() == nil) != (other != nil) || other == nil && time.Since(startTime) > incrementInterval {
					t.Errorf("with the nodes %v and %+v, findShards returned %+v and %v after %v", addresses, other, view, err, time.Since(startTime))
				}
			})
		}
	}
}
