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
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

var errInjectedOutage = errors.New("injected outage")

type unavailableStore struct{ archive.Store }

func (unavailableStore) ListObjects(string, string) ([]archive.Object, error) {
	return nil, errInjectedOutage
}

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

// newFollowerInStoreOutage returns a follower with an in-memory connection to n, which its view lacks.
func newFollowerInStoreOutage(t *testing.T, n *fakeNode) *follower {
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
	return &follower{
		FollowOptions: FollowOptions{Logger: slog.New(slog.DiscardHandler)}, repository: repository{unavailableStore{}},
		reader: logReader{cluster: cluster, view: &clusterView{}}, storedState: storedState{readerID: 1, end: chainEnd{}},
	}
}

func startFollowerLoop(t *testing.T, f *follower) {
	f.reader.notifications.Go(func() { _, _ = f.run(t.Context(), t.Context()) })
	t.Cleanup(f.reader.notifications.Wait)
}

func TestFollowerFindsANewNodeDuringAStoreOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		added := &fakeNode{}
		f := newFollowerInStoreOutage(t, added)
		f.reader.refreshTime = time.Now().Add(topologyInterval)
		startFollowerLoop(t, f)
		if time.Sleep(topologyInterval + incrementInterval); !added.isRetainingLogs.Load() {
			t.Fatalf("the new node got no call of RetainLogs within %v of simulated time", topologyInterval+incrementInterval)
		}
	})
}

func TestFollowerReconnectsToARestartedNodeDuringAStoreOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restarted := &fakeNode{}
		restarted.isDown.Store(true)
		f := newFollowerInStoreOutage(t, restarted)
		known, err := f.reader.cluster.connect(fakeNodeAddress)
		if err != nil {
			t.Fatal(err)
		}
		f.reader.view.nodes = []node{known}
		startFollowerLoop(t, f)
		time.Sleep(10*topologyInterval + topologyInterval/2)
		restarted.isDown.Store(false)
		if time.Sleep(incrementInterval); !restarted.isRetainingLogs.Load() {
			t.Fatalf("the restarted node got no call of RetainLogs within %v of simulated time", incrementInterval)
		}
	})
}
