package backup

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

var errInjectedOutage = errors.New("injected outage")

// fakeNode refuses connections while isDown is set. Its status lists only itself.
type fakeNode struct {
	meridianv1.UnimplementedBackupsServer
	meridianv1.UnimplementedClusterServer
	isDown, isRetainingLogs atomic.Bool
}

const fakeNodeAddress = "fake-node"

func (n *fakeNode) RetainLogs(context.Context, *meridianv1.RetainLogsRequest) (*meridianv1.RetainLogsResponse, error) {
	n.isRetainingLogs.Store(true)
	return &meridianv1.RetainLogsResponse{}, nil
}

func (n *fakeNode) GetStatus(context.Context, *meridianv1.GetStatusRequest) (*meridianv1.ClusterStatus, error) {
	return &meridianv1.ClusterStatus{Nodes: []*meridianv1.NodeStatus{{Id: 1, Location: &meridianv1.NodeLocation{ClientAddress: fakeNodeAddress}}}}, nil
}

// newFakeNodeReader returns a reader with an in-memory connection to n, which its view lacks.
func newFakeNodeReader(t *testing.T, n *fakeNode) *logReader {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	meridianv1.RegisterBackupsServer(server, n)
	meridianv1.RegisterClusterServer(server, n)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+fakeNodeAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			if n.isDown.Load() {
				return nil, errInjectedOutage
			}
			return listener.DialContext(ctx)
		}))
	if err != nil {
		t.Fatal(err)
	}
	cluster := NewCluster(&client.Credentials{Addresses: []string{fakeNodeAddress}})
	cluster.connections[fakeNodeAddress] = connection
	t.Cleanup(cluster.Close)
	return &logReader{cluster: cluster, view: &clusterView{}}
}

// startFollowerInStoreOutage runs a follower with a known end of its chain, whose store fails every listing.
func startFollowerInStoreOutage(t *testing.T, reader *logReader) {
	store := newMemoryStore().newClient(failCalls(operationList, errInjectedOutage, ""))
	f := newFollower(FollowOptions{Logger: slog.New(slog.DiscardHandler)}, reader, ClusterIdentity{}, store)
	f.writer.role, f.writer.end = roleWriter, chainEnd{}
	reader.notifications.Go(func() {
		for monotonic.Sleep(t.Context(), retryInterval) == nil {
			_, _ = f.advance(t.Context(), t.Context())
		}
	})
	t.Cleanup(reader.notifications.Wait)
}

func TestFollowerFindsANewNodeDuringAStoreOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		added := &fakeNode{}
		reader := newFakeNodeReader(t, added)
		reader.refreshTime = time.Now().Add(topologyInterval)
		startFollowerInStoreOutage(t, reader)
		if time.Sleep(topologyInterval + incrementInterval); !added.isRetainingLogs.Load() {
			t.Fatalf("the new node got no call of RetainLogs within %v of simulated time", topologyInterval+incrementInterval)
		}
	})
}

func TestFollowerReconnectsToARestartedNodeDuringAStoreOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restarted := &fakeNode{}
		restarted.isDown.Store(true)
		reader := newFakeNodeReader(t, restarted)
		known, err := reader.cluster.connect(fakeNodeAddress)
		if err != nil {
			t.Fatal(err)
		}
		reader.view.nodes = []node{known}
		startFollowerInStoreOutage(t, reader)
		time.Sleep(10*topologyInterval + topologyInterval/2)
		restarted.isDown.Store(false)
		if time.Sleep(incrementInterval); !restarted.isRetainingLogs.Load() {
			t.Fatalf("the restarted node got no call of RetainLogs within %v of simulated time", incrementInterval)
		}
	})
}
