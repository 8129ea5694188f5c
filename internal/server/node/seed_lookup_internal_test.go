package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

// The three seeds are in a formed cluster, whose credentials take downloadTime to arrive.
func TestFirstNodeFindsItsClusterBehindASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downloadTime = 20 * time.Second
		var downloadCount atomic.Int32
		askSeed := func(ctx context.Context, _ string, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error) {
			changes := &meridianv1.Topology{Version: 9, Settings: &meridianv1.ClusterSettings{}}
			if !request.OmitsCredentials {
				defer downloadCount.Add(-1)
				if count := downloadCount.Add(1); count > 1 {
					t.Errorf("%d concurrent downloads, expected at most 1", count)
				}
				select {
				case <-ctx.Done():
					return nil, ctx.Err()
				case <-time.After(downloadTime):
					changes.Credentials = []*meridianv1.CredentialRecord{{}}
				}
			}
			return &meridianv1.PeerAddresses{TopologyChanges: changes}, nil
		}
		unformed, err := topology.NewUnformedState(&meridianv1.ClusterSettings{ReplicaCount: 3, InitialNodeCount: 3, InitialShardCount: 1}, nil)
		if err != nil {
			t.Fatal(err)
		}
		n := &unformedNode{
			process: &process{
				config: Config{Seeds: []string{"b:1", "c:1", "d:1"}}, location: &meridianv1.NodeLocation{}, logger: slog.New(slog.DiscardHandler),
				identity: &meridianv1.NodeIdentity{Topology: unformed.Topology},
			},
			foundStates: make(chan topology.State, 1), formation: topology.NewFormation(unformed, "second", &meridianv1.JoinRequest{}),
		}
		n.lookup = n.newSeedLookup()
		n.lookup.askSeed = askSeed
		ctx, cancel := context.WithCancel(t.Context())
		var searches sync.WaitGroup
		defer searches.Wait()
		defer cancel()

		if n.searchAllAddresses(ctx) {
			t.Error("the search found no cluster, so the node would form a second one")
		}
		for startTime := time.Now(); len(n.foundStates) == 0; time.Sleep(rendezvousInterval) {
			if time.Since(startTime) > 3*downloadTime {
				t.Fatalf("the node has no topology after %v", time.Since(startTime))
			}
			searches.Go(func() { n.searchCluster(ctx, n.listSearchAddresses()) })
		}
		if found := <-n.foundStates; len(found.Credentials) != 1 {
			t.Errorf("the found topology has %d credentials, expected 1", len(found.Credentials))
		}
	})
}
