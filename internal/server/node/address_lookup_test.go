package node_test

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// readAuthority returns the keys with which node has joined.
func (c *testCluster) readAuthority(node *localcluster.Node) *auth.Authority {
	encoded, err := topology.ReadFile(vfs.Default, filepath.Join(node.DataDirectory, clusterdir.IdentityFileName))
	c.check(err)
	identity := &meridianv1.NodeIdentity{}
	c.check(identity.UnmarshalVT(encoded))
	authority, err := auth.DecodeAuthority(identity.Authority)
	c.check(err)
	authority.FormationID = topology.State{Topology: identity.Topology}.GetFormationID()
	return authority
}

// The lookup has a short timeout, and a copy that misses the keys of a rotation does not recognize its original.
func TestCopyLooksUpItsOriginalWithoutTheCredentials(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	arguments, _ := c.copyNode(c.Nodes()[0])
	authority := c.readAuthority(c.Nodes()[1])
	seedIdentity, err := authority.IssueNodeIdentity(2)
	c.check(err)
	requests := make(chan *meridianv1.PeerAddresses, 1)
	seed := grpc.NewServer(grpc.Creds(credentials.NewTLS(seedIdentity.NewGatewayConfig())), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		request := &meridianv1.PeerAddresses{}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		select {
		case requests <- request:
		default:
		}
		return stream.SendMsg(&meridianv1.PeerAddresses{})
	}))
	defer seed.Stop()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.check(err)
	go func() { _ = seed.Serve(listener) }()
	// On a busy machine, a lookup may time out before it reaches the seed.
	for len(requests) == 0 {
		if output, _ := c.runCommand(append(arguments, "--join", listener.Addr().String())...); !strings.Contains(output, "node 1 is already running at") {
			t.Fatalf("the copy has output %q, expected a refusal that names node 1", output)
		}
	}

	request := <-requests
	// A copy of version 0 has missed every credential.
	request.TopologyVersion = 0
	connection, err := authority.DialMember(c.Nodes()[1].ClientAddress)
	c.check(err)
	defer connection.Close()
	response, err := meridianv1.NewMembershipClient(connection).ExchangePeerAddresses(c.ctx, request)
	c.check(err)
	if changes := response.TopologyChanges; len(changes.GetNodes()) != len(c.Nodes()) || len(changes.GetCredentials()) != 0 {
		t.Errorf("the response has %d nodes and %d credentials, expected %d and 0", len(changes.GetNodes()), len(changes.GetCredentials()), len(c.Nodes()))
	}
}
