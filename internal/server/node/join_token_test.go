package node_test

import (
	"os"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// The topology has the keys, and the node that answers may lack the token's revocation.
func TestJoinTokenGetsNoTopologyFromAnExchangeOfAddresses(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	initialToken, err := os.ReadFile(clusterdir.GetJoinTokenPath(c.Directory()))
	c.check(err)
	for _, token := range []string{string(initialToken), c.expectOutput(auth.JoinTokenPrefix, "node", "join-token")} {
		connection, err := auth.DialSeed(c.Nodes()[0].ClientAddress, token)
		c.check(err)
		response, err := meridianv1.NewMembershipClient(connection).ExchangePeerAddresses(c.ctx, &meridianv1.PeerAddresses{})
		c.check(connection.Close())
		if err != nil || response.TopologyChanges != nil {
			t.Errorf("the exchange has error %v and a topology of %d bytes, expected neither", err, response.GetTopologyChanges().SizeVT())
		}
	}

	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	connection, err := credentials.DialGRPC(c.Nodes()[0].ClientAddress)
	c.check(err)
	defer connection.Close()
	if _, err := meridianv1.NewCredentialsClient(connection).CreateCredential(c.ctx, &meridianv1.Credential{Name: "join", Role: meridianv1.Role_ROLE_JOIN}); err == nil {
		t.Error("an operator has created a token that a stale node would take for a member's")
	}
}
