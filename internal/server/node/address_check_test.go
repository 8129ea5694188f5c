package node_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestStatusReportsEachKindOfWrongClientAddress(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	foreign := httptest.NewTLSServer(http.NotFoundHandler())
	defer foreign.Close()
	closed, err := localcluster.ReserveFreeAddress()
	c.check(err)
	node := c.Nodes()[2]
	for address, cause := range map[string]string{
		closed: "connection refused", c.Nodes()[0].ClientAddress: "node 1 answers there", foreign.Listener.Addr().String(): "another cluster",
	} {
		c.check(node.Kill())
		node.SetArguments("--advertise", address)
		c.check(node.Restart())
		expected := regexp.MustCompile(fmt.Sprintf("advertises the client address %s, .*%s", regexp.QuoteMeta(address), cause))
		c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
			return slices.ContainsFunc(status.Warnings, expected.MatchString)
		})
	}
	c.check(node.Kill())
	node.SetArguments("--certificate-host", "ledger.example")
	c.check(node.Restart())
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return len(status.Warnings) == 0 })

	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	config, err := credentials.NewTLSConfig()
	c.check(err)
	config.ServerName = "ledger.example"
	connection, err := tls.Dial("tcp", node.ClientAddress, config)
	c.check(err)
	c.check(connection.Close())

	for flags, expected := range map[string]string{
		"--advertise=0.0.0.0:7400": "expected a host", "--advertise=:7400": "expected a host", "--peer-advertise=[::]:7401": "expected a host",
		"--peer-advertise=ledger:0": "a port from 1", "--advertise=ledger:1 --peer-advertise=ledger:1": "two ports", "--rack=": "--rack is empty",
	} {
		if output, err := c.runCommand(append([]string{"node", "--data-dir", t.TempDir()}, strings.Fields(flags)...)...); err == nil || !strings.Contains(output, expected) {
			t.Errorf("node %s printed %q, expected an error with %q", flags, output, expected)
		}
	}
}
