package node_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// waitForHealthResponse returns the status code of the first response to `GET /healthz` that condition accepts.
func (c *testCluster) waitForHealthResponse(node *localcluster.Node, condition func(statusCode int, body string) bool) int {
	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	config, err := credentials.NewTLSConfig()
	c.check(err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+node.ClientAddress+"/healthz", nil)
	c.check(err)
	for ; ; time.Sleep(10 * time.Millisecond) {
		response, err := web.Do(request)
		if err != nil {
			// A node that has just started does not listen yet.
			c.check(errors.Join(c.ctx.Err(), c.CheckProcesses()))
			continue
		}
		body, err := io.ReadAll(response.Body)
		if c.check(errors.Join(err, response.Body.Close())); condition(response.StatusCode, string(body)) {
			return response.StatusCode
		}
	}
}

func TestReplacementWaitsForItsRackAcrossRestartsUntilItHasBeenReady(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 2, NodeArguments: []string{"--dead-node-timeout=1h"}})
	replaced := c.Nodes()[2]
	c.check(replaced.Kill())
	replacement, err := c.AddNode(replaced.Rack)
	c.check(err)
	requireStatusCode := func(step string, expected int) {
		actual := c.waitForHealthResponse(replacement, func(statusCode int, body string) bool {
			return statusCode == http.StatusOK || strings.Contains(body, "have not been rebuilt")
		})
		if actual != expected {
			t.Fatalf("%s: /healthz of the replacement has status %d, expected %d", step, actual, expected)
		}
	}
	requireStatusCode("after the join", http.StatusServiceUnavailable)
	c.check(replacement.Kill())
	c.check(replacement.Restart())
	requireStatusCode("after a restart", http.StatusServiceUnavailable)

	c.check(replaced.Restart())
	c.check(replacement.WaitUntilReady(c.ctx))
	c.check(replaced.Kill())
	c.check(replacement.Kill())
	c.check(replacement.Restart())
	requireStatusCode("after a restart of the established node", http.StatusOK)
}
