package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func waitForAddress(t *testing.T, ledger *client.Client, expected string) {
	t.Helper()
	for deadline := time.Now().Add(gatewaytest.Timeout); ledger.Address() != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the client is connected to %q, expected %q", ledger.Address(), expected)
		}
	}
}

func TestClientLeavesStoppingNodeWithoutInterruptingACall(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		cluster := startCluster(t, 2)
		stopping, other := cluster.Nodes[0], cluster.Nodes[1]
		ledger := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop})
		earlier := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		accepted := stopping.ReceiveCall()
		go stopping.Gateway.SendClientsAway(t.Context())
		waitForAddress(t, ledger, other.Address)

		later := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(8, 1))
		moved := other.ReceiveCall()
		if moved.Command.Actor != 8 {
			t.Fatalf("the other node received the call of actor %d, expected only that of actor 8", moved.Command.Actor)
		}
		moved.Answer(&meridianv1.Response{})
		accepted.Answer(&meridianv1.Response{})
		for _, results := range []gatewaytest.Results{earlier, later} {
			if attemptCount := results.Expect(t, client.OutcomeCommitted, codeOK).AttemptCount; attemptCount != 1 {
				t.Errorf("a call took %d attempts, expected 1", attemptCount)
			}
		}
		for deadline := time.Now().Add(gatewaytest.Timeout); stopping.Gateway.Stats().ConnectionCount > 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the client has not closed its connection to the stopping node")
			}
		}
	})
}

func TestCallMovesIfStoppingNodeEndsBeforeItAnswers(t *testing.T) {
	cluster := startCluster(t, 2)
	stopping, other := cluster.Nodes[0], cluster.Nodes[1]
	ledger := cluster.Dial(client.Options{})
	results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
	stopping.ReceiveCall()
	go stopping.Gateway.SendClientsAway(t.Context())
	waitForAddress(t, ledger, other.Address)
	stopping.Gateway.Close()
	other.ReceiveCall().Answer(&meridianv1.Response{})
	results.Expect(t, client.OutcomeCommitted, codeOK)
}

func TestStoppingNodeServesClientWithoutAnotherAndFinishesItsCalls(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		cluster := startCluster(t, 1)
		node := cluster.Nodes[0]
		ledger := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop, Retry: client.RetryPolicy{MaxAttemptCount: 1}})
		node.Gateway.SendClientsAway(t.Context())
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		accepted := node.ReceiveCall()
		go func() {
			node.Gateway.FinishCalls()
			node.Gateway.Close()
		}()
		// Calls are accepted until FinishCalls has begun.
		for isRefused := false; !isRefused; {
			probe := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(8, 1))
			select {
			case call := <-node.Calls:
				call.Answer(&meridianv1.Response{})
			case result := <-probe:
				if isRefused = true; result.Code != meridianv1.Code_CODE_UNAVAILABLE {
					t.Fatalf("a new call got %v, expected CODE_UNAVAILABLE", result.Code)
				}
			}
		}
		accepted.Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestCallMovesFromRetiredLinkOnlyIfItsNodeIgnoresPings(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		const failoverTimeout = time.Second
		var peerSilence atomic.Int64
		left := cluster.StartNode(gateway.Options{GetPeerSilence: func() time.Duration { return time.Duration(peerSilence.Load()) }})
		other := cluster.StartNode(gateway.Options{})
		ledger := cluster.Dial(client.Options{FailoverTimeout: failoverTimeout})
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		left.ReceiveCall()
		go left.Gateway.SendClientsAway(t.Context())
		waitForAddress(t, ledger, other.Address)
		select {
		case <-other.Calls:
			t.Fatal("the call has moved although its node answers pings")
		case <-time.After(2 * failoverTimeout):
		}
		peerSilence.Store(int64(time.Hour))
		select {
		case moved := <-other.Calls:
			moved.Answer(&meridianv1.Response{})
		case <-time.After(10 * failoverTimeout):
			t.Fatal("the call waits for the expiry of the silent link")
		}
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}
