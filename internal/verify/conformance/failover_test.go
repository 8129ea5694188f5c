package conformance

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestFailoverResendsPendingCalls(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*attempt){
		"closed":      func(first *attempt) { first.node.closeConnections() },
		"silent":      func(first *attempt) { first.node.isSilent.Store(true) },
		"partitioned": func(first *attempt) { first.sendResponse(newLongRefusal(codeUnavailable)) },
		"malformed":   func(first *attempt) { _ = first.stream.Send([]byte{0x0a, 0x7f}) },
		"shut down":   func(first *attempt) { sendResponse(first.stream, newLongRefusal(codeUnavailable)) },
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c := startScriptedCluster(t, 2)
				call := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 400}).submitRequest(newGrant(player))
				first := c.receiveAttempt()
				retries := c.failOverToSecondNode(first, injectFault)
				retries[len(retries)-1].sendSuccess()
				call.expectCommit()
			})
		})
	}
}

// failOverToSecondNode returns the retries of first, of which the last is on the second node. A client whose dial of that node takes
// dialStagger also dials the first again, which may answer sooner. Only then is the fault repeated.
func (c *scriptedCluster) failOverToSecondNode(first *attempt, injectFault func(*attempt)) (retries []*attempt) {
	c.t.Helper()
	const dialStagger, maxRetryCount = 250 * time.Millisecond, 3
	for failed := first; len(retries) < maxRetryCount; {
		dialCount, faultTime := c.nodes[1].connectionCount.Load(), time.Now()
		injectFault(failed)
		retry := c.receiveAttempt()
		if !retry.GetAction().EqualVT(first.GetAction()) || retry.stream == failed.stream {
			c.t.Fatalf("node %s got {%v}, expected {%v} on a new connection", retry.node.address, retry.Request, first.Request)
		}
		if failed, retries = retry, append(retries, retry); retry.node == c.nodes[1] {
			return retries
		}
		if delay := retry.receiveTime.Sub(faultTime); delay < dialStagger {
			c.t.Fatalf("the failed node got the retry after %v, expected at least %v", delay, dialStagger)
		}
		waitUntil(c.t, "a dial of the second node", func() bool { return c.nodes[1].connectionCount.Load() > dialCount })
	}
	c.t.Fatalf("the failed node got %d retries, expected one on the second node", maxRetryCount)
	return nil
}

// newLongRefusal returns a response after which no retry is due on the same connection.
func newLongRefusal(code meridianv1.Code) *meridianv1.Response {
	return &meridianv1.Response{Error: &meridianv1.Error{Code: code, RetryAfterMs: longTimeoutMs}}
}

func TestSlowOrOverloadedShardCausesNoFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 1000})
		calls, attempts := d.submitTick(newGrants(player, 2)...), c.receiveAttempts(2)
		attempts[1].sendResponse(newLongRefusal(codeOverloaded))
		// Three pings take a timeout, and a node may report unreachable shards for six of those.
		waitUntil(t, "21 pings", func() bool { return c.nodes[0].pingCount.Load() >= 21 })
		attempts[0].sendSuccess()
		if count := calls[0].expectCommit().attemptCount; count != 1 || d.getAddress() != c.nodes[0].address {
			t.Errorf("%d attempts, and now on node %s, expected 1 on the first node", count, d.getAddress())
		}
	})
}

func TestTickDoesNotWaitForANodeThatStopsReading(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const tickCount = 16 // Their requests exceed the buffers of a socket.
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		c.nodes[0].readMutex.Lock()
		var calls []pendingReply
		for range tickCount {
			calls = append(calls, d.queueLargeRequest(1<<20))
			d.runCommand(message{Name: "flush"})
		}
		c.nodes[0].readMutex.Unlock()
		for range tickCount {
			c.receiveAttempt().sendSuccess()
		}
		expectCommits(calls)
	})
}

func TestCallsSurviveAnOutageOfAllNodesWhileDialsBackOff(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const roundCount, minDuration = 6, (20 + 40 + 80 + 160 + 320) * time.Millisecond
		c := startScriptedCluster(t, 1)
		d, node := c.connectDriver(tested, clientOptions{}), c.nodes[0]
		calls, outageTime := d.submitTick(newGrant(player)), time.Now()
		c.receiveAttempt()
		node.isDown.Store(true)
		node.closeConnections()
		waitUntil(t, "rounds of dials", func() bool { return node.connectionCount.Load() > roundCount })
		if duration := time.Since(outageTime); duration < minDuration {
			t.Errorf("%d rounds of dials in %v, expected at least %v", roundCount, duration, minDuration)
		}
		calls = append(calls, d.submitRequest(newGrant(player)))
		node.isDown.Store(false)
		for range calls {
			c.receiveAttempt().sendSuccess()
		}
		expectCommits(calls)
	})
}

func TestOldCallIsDeferredOnANewConnection(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		call := c.connectDriver(tested, clientOptions{}).submitRequest(newGrant(player))
		first := c.receiveAttempt()
		time.Sleep(1500 * time.Millisecond)
		c.nodes[0].closeConnections()
		retry := c.receiveRetry(first, c.nodes[0])
		if retry.sendSuccess(); !retry.isDeferred {
			t.Error("the retry is not deferred")
		}
		call.expectCommit()
	})
}

func TestClientReturnsToItsPreferredNode(t *testing.T) {
	t.Parallel()
	// The SDKs wait side by side for the 10 to 15 s.
	var checks []func()
	for _, tested := range listSDKs() {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{})
		// If the dial of the second node is slow, the client also dials the first again.
		c.nodes[0].isDown.Store(true)
		c.nodes[0].closeConnections()
		waitUntil(t, tested.name+" on the second node", func() bool { return d.getAddress() == c.nodes[1].address })
		c.nodes[0].isDown.Store(false)
		checks = append(checks, func() {
			waitUntil(t, tested.name+" on the preferred node", func() bool {
				// The call that starts the probe may be sent on both connections.
				call := d.submitRequest(newGrant(player))
				waitUntil(t, "a result", func() bool {
					for _, received := range c.collectAttempts(20 * time.Millisecond) {
						received.sendSuccess()
					}
					return len(call.reply) > 0
				})
				return d.getAddress() == c.nodes[0].address
			})
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestDialSkipsNodesThatArePausedOrDown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		paused, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts connections, and nobody reads them.
		requireNoError(t, err)
		defer paused.Close()
		c := startScriptedCluster(t, 1)
		healthy := strings.Replace(c.nodes[0].address, "127.0.0.1", "localhost", 1)
		c.credentials.Addresses = []string{startProxy(t, "").address, healthy}
		d := connectDriver(t, tested, clientOptions{CredentialsPath: saveCredentials(t, c.credentials), PreferredAddress: paused.Addr().String()})
		if address := d.getAddress(); address != healthy {
			t.Errorf("connected to %s, expected %s", address, healthy)
		}
	})
}

func TestDialRefusesAnotherClusterAndNamesTheCause(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		valid, foreign := startScriptedCluster(t, 2).credentials, startScriptedCluster(t, 1).credentials
		for expectedText, modify := range map[string]func(*client.Credentials){
			"formation":            func(credentials *client.Credentials) { credentials.FormationID = "other" },
			"the token is revoked": func(credentials *client.Credentials) { credentials.Token = "other" },
			"certificate":          func(credentials *client.Credentials) { credentials.CACertificate = foreign.CACertificate },
			foreign.ClusterID:      func(credentials *client.Credentials) { credentials.ClusterID = foreign.ClusterID },
			"cluster_id":           func(credentials *client.Credentials) { credentials.ClusterID = "" },
			"ca_certificate":       func(credentials *client.Credentials) { credentials.CACertificate = "" },
			"no addresses":         func(credentials *client.Credentials) { credentials.Addresses = nil },
		} {
			credentials := *valid
			modify(&credentials)
			command := message{Name: "connect", Options: &clientOptions{CredentialsPath: saveCredentials(t, &credentials), RequestTimeoutMs: 5000}}
			if text := startDriver(t, tested).sendCommand(command).expectError(); !strings.Contains(text, expectedText) {
				t.Errorf("error %q, expected one with %q", text, expectedText)
			}
		}
	})
}

func TestCredentialsFileMayHaveCRLFAndAByteOrderMark(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		path := saveCredentials(t, startScriptedCluster(t, 1).credentials)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		edited := strings.NewReplacer("\n", "\r\n\r\n", `\n`, `\r\n`, `"token":`, `"Token":`).Replace(string(content))
		requireNoError(t, os.WriteFile(path, []byte("\ufeff"+edited), 0o600))
		connectDriver(t, tested, clientOptions{CredentialsPath: path})
	})
}

func TestRevokedCredentialLeavesSentCallsUnknownAndRejectsNewOnes(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		call := d.submitRequest(newGrant(player))
		c.receiveAttempt().node.refusesToken.Store(true)
		c.nodes[0].closeConnections()
		call.expectResult(unknown, meridianv1.Code_CODE_UNAUTHENTICATED)
		d.submitRequest(newGrant(player)).expectResult(rejected, meridianv1.Code_CODE_UNAUTHENTICATED)
	})
}
