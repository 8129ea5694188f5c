package backup

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// credentialServer answers with list, or never if that is nil.
type credentialServer struct {
	meridianv1.UnimplementedCredentialsServer
	list *meridianv1.CredentialList
}

func (s credentialServer) ListCredentials(ctx context.Context, _ *meridianv1.ListCredentialsRequest) (*meridianv1.CredentialList, error) {
	if s.list == nil {
		<-ctx.Done()
	}
	return s.list, ctx.Err()
}

// startCredentialServers returns the view of the first node, which leads the only shard and reaches no other node.
// The others host the topology group.
func startCredentialServers(t *testing.T, lists ...*meridianv1.CredentialList) *clusterView {
	cluster := NewCluster(&client.Credentials{})
	t.Cleanup(cluster.Close)
	current := &meridianv1.ClusterStatus{Shards: []*meridianv1.GroupStatus{{Id: 1, Leader: 1}}, TopologyGroup: &meridianv1.GroupStatus{}}
	for index, list := range lists {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server, address, id := grpc.NewServer(), listener.Addr().String(), uint32(index+1)
		meridianv1.RegisterCredentialsServer(server, credentialServer{list: list})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		if cluster.connections[address], err = grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())); err != nil {
			t.Fatal(err)
		}
		current.Nodes = append(current.Nodes, &meridianv1.NodeStatus{Id: id, Live: index == 0, Location: &meridianv1.NodeLocation{ClientAddress: address}})
		if index > 0 {
			current.TopologyGroup.Replicas = append(current.TopologyGroup.Replicas, &meridianv1.ReplicaStatus{Node: id})
		}
	}
	view, err := cluster.mergeStatuses([]*meridianv1.ClusterStatus{current})
	if err != nil {
		t.Fatal(err)
	}
	return view
}

func TestBackupHasTheCredentialChangesThatAShardLeaderMissed(t *testing.T) {
	stale := &meridianv1.CredentialList{Credentials: []*meridianv1.Credential{{Id: 9, CreateTime: 1}}}
	current := &meridianv1.CredentialList{Credentials: []*meridianv1.Credential{{Id: 9, CreateTime: 1, Revoked: true, RevokeTime: 2}, {Id: 5, CreateTime: 3}}}
	cases := map[string]struct {
		lists    []*meridianv1.CredentialList
		expected *meridianv1.CredentialList
	}{
		"stale leader":          {[]*meridianv1.CredentialList{stale, stale, nil, current}, current},
		"stale topology hosts":  {[]*meridianv1.CredentialList{current, stale, stale, stale}, current},
		"silent topology hosts": {[]*meridianv1.CredentialList{stale, nil, nil, nil}, stale},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			view := startCredentialServers(t, testCase.lists...)
			actual, err := view.collectCredentials(t.Context(), view.leaders[0].node)
			if err != nil || !proto.Equal(testCase.expected, &meridianv1.CredentialList{Credentials: actual}) {
				t.Fatalf("collectCredentials returned %v and %v, expected %v", actual, err, testCase.expected)
			}
		})
	}
}

func TestOldBackupRestoresEachCredentialOfAnEarlierKeyAsRevoked(t *testing.T) {
	listed := []*meridianv1.Credential{
		{Name: "vendor"}, {Name: "operator", KeyGeneration: 1}, {Name: "revoked", Revoked: true}, {Name: "expired", ExpireTime: 1},
		{Name: "join", Role: meridianv1.Role_ROLE_JOIN},
	}
	// From version 7 on, a valid credential of an earlier key is of a rotation in progress.
	for version, expectedCount := range map[uint32]int{0: 1, 6: 1, 7: 0} {
		shards := []*meridianv1.ShardBackup{{Cut: &meridianv1.ShardCut{}}, {Cut: &meridianv1.ShardCut{ClusterVersion: version}}}
		credentials, withheld := (&Backup{Manifest: &meridianv1.BackupManifest{Shards: shards, Credentials: listed}}).ListCredentials(time.Now())
		if !slices.Equal(withheld, listed[:expectedCount]) || credentials[0].Revoked != (expectedCount == 1) || !slices.Equal(credentials[1:], listed[1:]) {
			t.Errorf("version %d: the credentials are %v and %v are withheld, expected that only the first %d change", version, credentials, withheld, expectedCount)
		}
	}
}

// The increment follows an outage of the backup, in which a rotation has locked out all three.
func TestRestoreNamesEachCredentialThatMayHaveBeenValidAtItsTime(t *testing.T) {
	point := &RestorePoint{untilTime: 100, replayPlan: replayPlan{base: &base{manifest: &meridianv1.BackupManifest{Shards: []*meridianv1.ShardBackup{{Cut: newTestCut(10)}}}}}}
	point.selectCredentials([]*meridianv1.Credential{{Id: 1}, {Id: 2, Revoked: true}}, &meridianv1.BackupIncrement{CompleteTime: 200, Credentials: &meridianv1.CredentialList{
		Credentials: []*meridianv1.Credential{{Id: 1, Name: "older", Revoked: true}, {Id: 2, Name: "revoked", Revoked: true}, {Id: 3, Name: "newer", CreateTime: 50, Revoked: true}},
	}})
	if warnings := fmt.Sprint(point.Warnings); len(point.Warnings) != 2 || !strings.Contains(warnings, "older") || !strings.Contains(warnings, "newer") {
		t.Errorf("the warnings are %s, expected one each of older and newer", warnings)
	}
}
