package gateway_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestOnlyStreamsWithPermitsGetRoutes(t *testing.T) {
	const digest = 7
	routes := codec.AppendProto(nil, &meridianv1.Response{Routes: &meridianv1.Routes{Digest: digest, Addresses: []string{"leader:1"}}})
	// So many nodes have one permit each.
	cluster, _ := startCluster(t, gateway.Options{GetRoutes: func(uint64) []byte { return routes }, GetNodeCount: func() int { return 5000 }})
	openStream := func() meridianv1.Ledger_ExchangeClient {
		return openExchangeWithCredential(t, cluster, &meridianv1.Credential{Id: 9, Role: meridianv1.Role_ROLE_READER})
	}
	getsRoutes := func(stream meridianv1.Ledger_ExchangeClient, knownDigest uint64) bool {
		request := &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_GetRoutes{GetRoutes: &meridianv1.GetRoutes{KnownDigest: knownDigest}}}
		response := exchangeRequests(t, stream, request)[1]
		if response.Routes == nil {
			t.Fatalf("response %v, expected routes, which may be empty", response)
		}
		return response.Routes.Digest == digest
	}
	first, second, direct := openStream(), openStream(), openStream()
	if !getsRoutes(direct, digest) {
		t.Error("the first GetRoutes of a direct link got no routes")
	}
	if !getsRoutes(first, 0) || !getsRoutes(first, digest) {
		t.Fatal("the first stream got no routes, expected it to take and keep the permit")
	}
	if getsRoutes(second, 0) {
		t.Error("a second stream got the routes without a permit")
	}
	if getsRoutes(direct, digest) {
		t.Error("a stream that came with routes keeps them without a permit")
	}
	if err := first.CloseSend(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the second stream has the permit of the first", func() bool { return getsRoutes(second, 0) })
}
