package client_test

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestClientOfABlockedEventLoopKeepsItsNode(t *testing.T) {
	t.Parallel()
	const failoverTimeout = time.Second
	cluster := gatewaytest.NewCluster(t)
	home, other := cluster.StartNode(gateway.Options{}), cluster.StartNode(gateway.Options{})
	loop, err := client.NewEventLoop()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	options := client.Options{EventLoop: loop, FailoverTimeout: failoverTimeout}
	blocking, answered, unanswered := cluster.Dial(client.Options{EventLoop: loop}), cluster.Dial(options), cluster.Dial(options)
	var calls []*gatewaytest.Call
	var results []gatewaytest.Results
	for _, ledger := range []*client.Client{answered, unanswered} {
		results, calls = append(results, gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))), append(calls, home.ReceiveCall())
	}
	isBlocked, isReleased := make(chan struct{}), make(chan struct{})
	if err := blocking.Submit(gatewaytest.NewMint(7, 1), client.HandlerFunc(func(client.Result) { close(isBlocked); <-isReleased })); err != nil {
		t.Fatal(err)
	}
	home.ReceiveCall().Answer(&meridianv1.Response{})
	gatewaytest.Receive(t, isBlocked)
	calls[0].Answer(&meridianv1.Response{})
	time.Sleep(2 * failoverTimeout)
	if count := other.Gateway.Stats().ConnectionCount; count != 0 || answered.Address() != home.Address || unanswered.Address() != home.Address {
		t.Errorf("%d connections to the other node, and the clients are at %s and %s, expected none and %s", count, answered.Address(), unanswered.Address(), home.Address)
	}
	close(isReleased)
	if calls[1].Answer(&meridianv1.Response{}); !t.Failed() {
		for _, result := range results {
			result.Expect(t, client.OutcomeCommitted, 0)
		}
	}
}
