package gateway_test

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestOnlyStreamsWithPermitsGetRoutes(t *testing.T) {
	const digest = 7
	routes := codec.AppendProto(nil, &meridianv1.Response{Routes: &meridianv1.Routes{Digest: digest, Addresses: []string{"leader:1"}}})
	// Each of so many nodes has a share of one client.
	cluster, _ := startCluster(t, gateway.Options{
		Cluster: committingShards{}, GetRoutes: func(uint64) []byte { return routes }, GetNodeCount: func() int { return 10_000 },
	})
	openStream := func() meridianv1.Ledger_ExchangeClient {
		return openExchangeWithCredential(t, cluster, &meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR})
	}
	getsRoutes := func(stream meridianv1.Ledger_ExchangeClient, knownDigest uint64) bool {
		request := &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_GetRoutes{GetRoutes: &meridianv1.GetRoutes{KnownDigest: knownDigest}}}
		response := exchangeRequests(t, stream, request)[1]
		if response.Routes == nil {
			t.Fatalf("response %v, expected routes, which may be empty", response)
		}
		return response.Routes.Digest == digest
	}
	first, second, third, direct := openStream(), openStream(), openStream(), openStream()
	if !getsRoutes(direct, digest) {
		t.Error("the first GetRoutes of a direct link got no routes")
	}
	if !getsRoutes(first, 0) {
		t.Fatal("the only home stream got no routes")
	}
	if getsRoutes(second, 0) {
		t.Error("a home stream beyond the node's share got the routes")
	}
	if !getsRoutes(first, digest) {
		t.Error("the holder lost its permit at twice the node's share")
	}
	renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: 1, Incarnation: 1}}
	exchangeRequests(t, third, &meridianv1.Request{Tag: 2, Body: &meridianv1.Request_RenewSession{RenewSession: renewal}})
	if getsRoutes(first, digest) {
		t.Error("the holder kept its permit above twice the node's share")
	}
	if err := errors.Join(first.CloseSend(), third.CloseSend()); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the remaining home stream has a permit", func() bool { return getsRoutes(second, 0) })
	if getsRoutes(direct, digest) {
		t.Error("a stream that came with routes keeps them without a permit")
	}
}
