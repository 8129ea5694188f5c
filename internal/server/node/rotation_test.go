package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func (c *testCluster) expectRefusal(expected string, arguments ...string) {
	c.t.Helper()
	if output, err := c.runCommand(arguments...); err == nil || !strings.Contains(output, expected) {
		c.t.Fatalf("%v printed %q with error %v, expected a failure with %q", arguments, output, err, expected)
	}
}

func (c *testCluster) reissueCredentials() {
	paths, err := filepath.Glob(filepath.Join(c.Directory(), "*.json"))
	c.check(err)
	arguments := []string{"credential", "reissue"}
	for _, path := range paths {
		if filepath.Base(path) != "layout.json" {
			arguments = append(arguments, path)
		}
	}
	c.expectOutput("Reissued credential", arguments...)
}

func (c *testCluster) dialService() (*client.Client, *client.Credentials) {
	credentials, err := c.LoadCredentials("service")
	c.check(err)
	ledger, err := client.Dial(c.ctx, client.Options{Credentials: credentials, RequestTimeout: testTimeout})
	c.check(err)
	c.t.Cleanup(ledger.Close)
	return ledger, credentials
}

func TestRotationReplacesTheKeysWhilePaymentsContinue(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	first, early := c.Nodes()[0], c.ledger
	_, earlyCredentials := c.dialService()
	c.expectOutput("generation 1 are trusted beside", "authority", "rotate")
	c.expectRefusal("caller's own token", "authority", "rotate", "--finish", "--force")
	c.expectOutput("Reissued", "credential", "reissue", c.CredentialPath("operator"))
	c.expectRefusal("has not been reissued", "authority", "rotate", "--finish")
	c.reissueCredentials()
	c.expectRefusal("is connected with its old token", "authority", "rotate", "--finish")
	_, err := early.GetBalance(c.ctx, 1, currency)
	c.check(err)

	ledger, credentials := c.dialService()
	c.ledger = ledger
	c.startPayments()
	c.check(first.Kill())
	c.expectRefusal("nodes [1] are down", "authority", "rotate", "--finish", "--force")
	c.check(first.Restart())
	c.waitUntilHealthy()
	c.expectOutput("Only the keys of generation 1", "authority", "rotate", "--finish", "--force")
	c.waitForPayments()

	// A caller that ignores the new certificate is still refused by its token.
	mixed := *credentials
	mixed.Token = earlyCredentials.Token
	if _, err := client.Dial(c.ctx, client.Options{Credentials: &mixed}); client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
		t.Errorf("the old token: %v, expected CODE_UNAUTHENTICATED", err)
	}
	if _, err := client.Dial(c.ctx, client.Options{Credentials: earlyCredentials}); err == nil || !strings.Contains(err.Error(), "x509") {
		t.Errorf("the old certificate authority: %v, expected a certificate error", err)
	}
	for _, node := range c.Nodes() {
		c.check(node.Kill())
	}
	// The identity file alone must have the keys.
	c.check(os.Remove(filepath.Join(first.DataDirectory, "topology")))
	for _, node := range c.Nodes() {
		c.check(node.Restart())
	}
	c.waitUntilHealthy()
	token := c.expectOutput(auth.JoinTokenPrefix, "node", "join-token")
	c.check(os.WriteFile(clusterdir.GetJoinTokenPath(c.Directory()), []byte(token), 0o600))
	_, err = c.AddNode("rack1")
	c.check(err)
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		return len(status.Nodes) == 4 && status.Nodes[3].ReplicaCount > 0
	})
	c.expectOutput("generation 2 are trusted beside", "authority", "rotate")
	c.checkBalances()
}

func TestFinishClaimsOnlyWhatItHasDone(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.expectRefusal("no rotation has begun", "authority", "rotate", "--finish")
	c.createOperator()
	c.expectOutput("generation 1 are trusted beside", "authority", "rotate")
	c.expectOutput(auth.JoinTokenPrefix, "node", "join-token")
	c.reissueCredentials()
	c.expectOutput("Earlier tokens and join tokens are refused", "authority", "rotate", "--finish", "--force")
	c.expectOutput("has replaced no key", "authority", "rotate", "--finish")
	// The second operator has not been reissued, and both join tokens precede the finish.
	for line := range strings.Lines(c.expectOutput("second", "credential", "list")) {
		if isLockedOut := strings.Contains(line, " second ") || strings.Contains(line, " join "); isLockedOut != strings.Contains(line, " revoked ") {
			t.Errorf("the list has %q, expected only the locked-out credentials as revoked", line)
		}
	}
	// The other nodes cannot know that this one has stored the finish.
	c.check(c.Nodes()[2].Kill())
	c.expectRefusal("may accept earlier tokens", "authority", "rotate", "--finish")
}

// A continuous backup makes only short calls.
func TestFinishIsRefusedWhileAConnectionWithAnOldTokenIsBetweenCalls(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	connection, err := credentials.DialGRPC(c.Nodes()[0].ClientAddress)
	c.check(err)
	defer connection.Close()
	_, err = meridianv1.NewClusterClient(connection).GetStatus(c.ctx, &meridianv1.GetStatusRequest{})
	c.check(err)
	c.expectOutput("generation 1 are trusted beside", "authority", "rotate")
	c.reissueCredentials()
	c.expectRefusal(`"reader (ID`, "authority", "rotate", "--finish")
}
