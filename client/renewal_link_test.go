package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const sessionTimeout = 6 * time.Second

// checkDelay fails the test if more than maxDelay has passed since startTime, by the simulation's clock.
func checkDelay(t *testing.T, event string, startTime time.Time, maxDelay time.Duration) {
	t.Helper()
	if delay := time.Since(startTime); delay > maxDelay {
		t.Errorf("%s after %v, expected it within %v", event, delay, maxDelay)
	}
}

// dialWithSession returns a client that reaches the first node through proxyAddress, never suspects it, and renews every 1.5 s.
func dialWithSession(t *testing.T, cluster *gatewaytest.Cluster, proxyAddress string, options client.Options) *client.Client {
	cluster.Nodes[0].Address = proxyAddress
	ledger := cluster.Dial(options)
	openClientSession(t, cluster, ledger, client.SessionOptions{Location: 9, Timeout: sessionTimeout})
	return ledger
}

// answerRenewalsUntilCall returns the first call of node that is no renewal.
func answerRenewalsUntilCall(t *testing.T, node *gatewaytest.Node) *gatewaytest.Call {
	t.Helper()
	for deadline := time.Now().Add(gatewaytest.Timeout); time.Now().Before(deadline); {
		call := node.ReceiveCall()
		if call.Command.Type != command.TypeRenewSession {
			return call
		}
		call.Answer(&meridianv1.Response{})
	}
	t.Fatalf("only renewals on node %s for %v, expected another call", node.Address, gatewaytest.Timeout)
	return nil
}

// startLargeRead makes node answer a read with 5 MiB.
func startLargeRead(t *testing.T, ledger *client.Client, node *gatewaytest.Node) gatewaytest.Results {
	results := gatewaytest.Submit(t, ledger, newLargeRead())
	sendLargeResponse(answerRenewalsUntilCall(t, node))
	return results
}

func newLargeRead() *meridianv1.Request {
	return client.NewRead(nil, &meridianv1.AccountQuery{Account: 7, ItemLimit: 1000})
}

var largeResponse, _ = newLargeResponse().MarshalVT()

func sendLargeResponse(call *gatewaytest.Call) {
	call.Sink.DeliverReply(call.Token, routing.StatusAnswered, largeResponse)
}

func newLargeResponse() *meridianv1.Response {
	view := &meridianv1.AccountView{Items: []*meridianv1.Item{{Attributes: make([]byte, 5<<20)}}}
	return &meridianv1.Response{Read: &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{view}}}
}

// answerCallsUntilResult requires a session whose renewals reach node.
func answerCallsUntilResult(node *gatewaytest.Node, results gatewaytest.Results) {
	for len(results) == 0 {
		node.ReceiveCall().Answer(&meridianv1.Response{})
	}
}

func receiveRenewal(t *testing.T, node *gatewaytest.Node) *gatewaytest.Call {
	t.Helper()
	call := node.ReceiveCall()
	if call.Command.Type != command.TypeRenewSession {
		t.Fatalf("command of type %v on node %s, expected only renewals", call.Command.Type, node.Address)
	}
	return call
}

// checkOnlyRenewalsArrive expects a renewal on node, refuses it, and expects its retry.
func checkOnlyRenewalsArrive(t *testing.T, node *gatewaytest.Node) {
	receiveRenewal(t, node).Reject(meridianv1.Code_CODE_OVERLOADED)
	defer checkDelay(t, "the retry", time.Now(), 300*time.Millisecond)
	receiveRenewal(t, node).Answer(&meridianv1.Response{})
}

func TestRenewalsDoNotAbortLargeResponse(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		var proxy slowProxy
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster, cluster.Nodes[0].Address), options)
		results := startLargeRead(t, ledger, cluster.Nodes[0])
		checkOnlyRenewalsArrive(t, cluster.Nodes[1])
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestRenewalsDoNotAbortLargeResponseThatBeginsDuringTheDial(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		released, release := context.WithCancel(t.Context())
		defer release()
		homeProxy, otherProxy := slowProxy{}, slowProxy{released: released.Done()}
		cluster.Nodes[1].Address = otherProxy.start(t, cluster, cluster.Nodes[1].Address)
		ledger := dialWithSession(t, cluster, homeProxy.start(t, cluster, cluster.Nodes[0].Address), options)
		earlierConnectionCount := otherProxy.connectionCount.Load()
		results := gatewaytest.Submit(t, ledger, newLargeRead())
		call := answerRenewalsUntilCall(t, cluster.Nodes[0])
		waitForCount(t, "connectionCount", &otherProxy.connectionCount, earlierConnectionCount+1)
		sendLargeResponse(call)
		waitForCount(t, "downloadedBytes", &homeProxy.downloadedBytes, 256<<10)
		release()
		checkOnlyRenewalsArrive(t, cluster.Nodes[1])
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func waitForCount(t *testing.T, name string, counter *atomic.Int64, minCount int64) {
	t.Helper()
	for deadline := time.Now().Add(gatewaytest.Timeout); counter.Load() < minCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s is %d after %v, expected at least %d", name, counter.Load(), gatewaytest.Timeout, minCount)
		}
	}
}

func TestRenewalsDoNotAbortLargeRequest(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		proxy := slowProxy{uploadDelay: 100 * time.Millisecond}
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster, cluster.Nodes[0].Address), options)
		results := gatewaytest.Submit(t, ledger, newLargeRequest())
		checkOnlyRenewalsArrive(t, cluster.Nodes[1])
		answerRenewalsUntilCall(t, cluster.Nodes[0]).Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestSessionIsRenewedIfNodeStallsWithinResponse(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		proxy := slowProxy{downloadLimitBytes: 128 << 10}
		options.FailoverTimeout = 5 * time.Second
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster, cluster.Nodes[0].Address), options)
		results := startLargeRead(t, ledger, cluster.Nodes[0])
		defer checkDelay(t, "the result", time.Now(), 2*options.FailoverTimeout)
		receiveRenewal(t, cluster.Nodes[1]).Answer(&meridianv1.Response{})
		answerRenewalsUntilCall(t, cluster.Nodes[1]).Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestRenewalLinkReportsRevocation(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		proxy := slowProxy{downloadLimitBytes: 128 << 10}
		cluster.Nodes[0].Address = proxy.start(t, cluster, cluster.Nodes[0].Address)
		ledger, revocations := cluster.Dial(options), make(chan error, 1)
		openClientSession(t, cluster, ledger, client.SessionOptions{Location: 9, Timeout: sessionTimeout, OnRevoked: func(err error) { revocations <- err }})
		startLargeRead(t, ledger, cluster.Nodes[0])
		for timeout := time.After(sessionTimeout); ; {
			select {
			case call := <-cluster.Nodes[1].Calls:
				call.Reject(meridianv1.Code_CODE_SESSION_REVOKED)
			case err := <-revocations:
				if client.GetCode(err) != meridianv1.Code_CODE_SESSION_REVOKED {
					t.Fatalf("OnRevoked(%v), expected code 301", err)
				}
				return
			case <-timeout:
				t.Fatalf("OnRevoked did not run within %v", sessionTimeout)
			}
		}
	})
}

func TestSmallPartialFrameDoesNotPreventNodeChange(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		proxy := slowProxy{downloadLimitBytes: 32 << 10}
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster, cluster.Nodes[0].Address), options)
		results := startLargeRead(t, ledger, cluster.Nodes[0])
		// gRPC's keepalive would also end the connection, but later.
		defer checkDelay(t, "the result", time.Now(), sessionTimeout)
		answerCallsUntilResult(cluster.Nodes[1], results)
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestSecondLargeResponseDoesNotPreventNodeChange(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		proxy := slowProxy{downloadLimitBytes: 6 << 20}
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster, cluster.Nodes[0].Address), options)
		secondResults := gatewaytest.Submit(t, ledger, newLargeRead())
		secondCall := answerRenewalsUntilCall(t, cluster.Nodes[0])
		firstResults := startLargeRead(t, ledger, cluster.Nodes[0])
		receiveRenewal(t, cluster.Nodes[1]).Answer(&meridianv1.Response{})
		sendLargeResponse(secondCall)
		// The rest of the first response takes less than sessionTimeout.
		defer checkDelay(t, "the second result", time.Now(), 2*sessionTimeout)
		answerCallsUntilResult(cluster.Nodes[1], secondResults)
		if result := firstResults.Expect(t, client.OutcomeCommitted, codeOK); result.AttemptCount != 1 {
			t.Errorf("AttemptCount of the first read is %d, expected 1", result.AttemptCount)
		}
		secondResults.Expect(t, client.OutcomeCommitted, codeOK)
	})
}
