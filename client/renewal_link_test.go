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

// dialWithSession returns a client that reaches the first node through proxyAddress, never suspects it, and renews every 1.5 s.
func dialWithSession(t *testing.T, cluster *gatewaytest.Cluster, proxyAddress string, options client.Options) *client.Client {
	cluster.Nodes[0].Address = proxyAddress
	ledger := cluster.Dial(options)
	openClientSession(t, cluster, ledger, client.SessionOptions{Location: 9, Timeout: 6 * time.Second})
	return ledger
}

// answerRenewalsUntilCall returns the first call of node that is no renewal.
func answerRenewalsUntilCall(node *gatewaytest.Node) *gatewaytest.Call {
	for {
		call := node.ReceiveCall()
		if call.Command.Type != command.TypeRenewSession {
			return call
		}
		call.Answer(&meridianv1.Response{})
	}
}

// startLargeRead makes node answer a read with 5 MiB.
func startLargeRead(t *testing.T, ledger *client.Client, node *gatewaytest.Node) gatewaytest.Results {
	results := gatewaytest.Submit(t, ledger, newLargeRead())
	sendLargeResponse(answerRenewalsUntilCall(node))
	return results
}

func newLargeRead() *meridianv1.Request {
	return client.NewRead(nil, &meridianv1.AccountQuery{Account: 7, ItemLimit: 1000})
}

// largeResponse is encoded before any test. Under -race on a busy machine that can take longer than a renewal's timeout.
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

// checkOnlyRenewalsArrive expects a renewal on node, refuses it, and expects another.
func checkOnlyRenewalsArrive(t *testing.T, node *gatewaytest.Node) {
	receiveRenewal(t, node).Reject(meridianv1.Code_CODE_OVERLOADED)
	receiveRenewal(t, node).Answer(&meridianv1.Response{})
}

func TestRenewalsDoNotAbortLargeResponse(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		var proxy slowProxy
		cluster := startCluster(t, 2)
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster.Nodes[0].Address), client.Options{Protocol: protocol, EventLoop: loop})
		results := startLargeRead(t, ledger, cluster.Nodes[0])
		checkOnlyRenewalsArrive(t, cluster.Nodes[1])
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestRenewalsDoNotAbortLargeResponseThatBeginsDuringTheDial(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		released, release := context.WithCancel(t.Context())
		defer release()
		homeProxy, otherProxy := slowProxy{}, slowProxy{released: released.Done()}
		cluster := startCluster(t, 2)
		cluster.Nodes[1].Address = otherProxy.start(t, cluster.Nodes[1].Address)
		ledger := dialWithSession(t, cluster, homeProxy.start(t, cluster.Nodes[0].Address), client.Options{Protocol: protocol, EventLoop: loop})
		earlierConnectionCount := otherProxy.connectionCount.Load()
		results := gatewaytest.Submit(t, ledger, newLargeRead())
		call := answerRenewalsUntilCall(cluster.Nodes[0])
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
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		proxy := slowProxy{uploadDelay: 100 * time.Millisecond}
		cluster := startCluster(t, 2)
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster.Nodes[0].Address), client.Options{Protocol: protocol, EventLoop: loop})
		results := gatewaytest.Submit(t, ledger, newLargeRequest())
		checkOnlyRenewalsArrive(t, cluster.Nodes[1])
		answerRenewalsUntilCall(cluster.Nodes[0]).Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestSessionIsRenewedIfNodeStallsWithinResponse(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		proxy := slowProxy{downloadLimitBytes: 128 << 10}
		cluster := startCluster(t, 2)
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster.Nodes[0].Address), client.Options{Protocol: protocol, EventLoop: loop, FailoverTimeout: 5 * time.Second})
		results := startLargeRead(t, ledger, cluster.Nodes[0])
		receiveRenewal(t, cluster.Nodes[1]).Answer(&meridianv1.Response{})
		answerRenewalsUntilCall(cluster.Nodes[1]).Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestRenewalLinkReportsRevocation(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		proxy := slowProxy{downloadLimitBytes: 128 << 10}
		cluster := startCluster(t, 2)
		cluster.Nodes[0].Address = proxy.start(t, cluster.Nodes[0].Address)
		ledger, revocations := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop}), make(chan error, 1)
		openClientSession(t, cluster, ledger, client.SessionOptions{Location: 9, Timeout: 6 * time.Second, OnRevoked: func(err error) { revocations <- err }})
		startLargeRead(t, ledger, cluster.Nodes[0])
		for timeout := time.After(gatewaytest.Timeout); ; {
			select {
			case call := <-cluster.Nodes[1].Calls:
				call.Reject(meridianv1.Code_CODE_SESSION_REVOKED)
			case err := <-revocations:
				if client.GetCode(err) != meridianv1.Code_CODE_SESSION_REVOKED {
					t.Fatalf("OnRevoked(%v), expected code 301", err)
				}
				return
			case <-timeout:
				t.Fatalf("OnRevoked did not run within %v", gatewaytest.Timeout)
			}
		}
	})
}

func TestSmallPartialFrameDoesNotPreventNodeChange(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		proxy := slowProxy{downloadLimitBytes: 32 << 10}
		cluster := startCluster(t, 2)
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster.Nodes[0].Address), client.Options{Protocol: protocol, EventLoop: loop})
		results := startLargeRead(t, ledger, cluster.Nodes[0])
		answerCallsUntilResult(cluster.Nodes[1], results)
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestSecondLargeResponseDoesNotPreventNodeChange(t *testing.T) {
	t.Parallel()
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		proxy := slowProxy{downloadLimitBytes: 6 << 20}
		cluster := startCluster(t, 2)
		ledger := dialWithSession(t, cluster, proxy.start(t, cluster.Nodes[0].Address), client.Options{Protocol: protocol, EventLoop: loop})
		secondResults := gatewaytest.Submit(t, ledger, newLargeRead())
		secondCall := answerRenewalsUntilCall(cluster.Nodes[0])
		firstResults := startLargeRead(t, ledger, cluster.Nodes[0])
		receiveRenewal(t, cluster.Nodes[1]).Answer(&meridianv1.Response{})
		sendLargeResponse(secondCall)
		answerCallsUntilResult(cluster.Nodes[1], secondResults)
		if result := firstResults.Expect(t, client.OutcomeCommitted, codeOK); result.AttemptCount != 1 {
			t.Errorf("AttemptCount of the first read is %d, expected 1", result.AttemptCount)
		}
		secondResults.Expect(t, client.OutcomeCommitted, codeOK)
	})
}
