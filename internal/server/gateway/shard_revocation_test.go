package gateway_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// revokingShards have revoked credential, of which the gateway does not know.
type revokingShards struct {
	t          *testing.T
	credential *meridianv1.Credential
}

func (revokingShards) GetSlotMap() *command.SlotMap { return command.NewSlotMap(2) }

func (s revokingShards) Submit(calls []routing.Call) {
	for _, call := range calls {
		var decoded command.Command
		if err := decoded.Decode(call.Payload); err != nil || decoded.CredentialID != s.credential.Id {
			s.t.Errorf("command %+v and error %v, expected the credential %d", decoded, err, s.credential.Id)
		}
		call.Sink.DeliverReply(call.Token, routing.StatusCredentialRevoked, nil)
	}
}

func TestEveryCallNamesItsCredentialToTheShards(t *testing.T) {
	cluster, shards := gatewaytest.NewCluster(t), revokingShards{t, &meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR, MoneyQuota: 5}}
	cluster.StartNode(gateway.Options{Cluster: shards, Queries: query.NewService(shards, platform.NewSystem(nil))})
	ledger, ctx := cluster.Dial(client.Options{Credentials: cluster.IssueCredentials(shards.credential)}), newTimeoutContext(t)
	errs := map[string]error{"feed": ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil })}
	for name, request := range map[string]*meridianv1.Request{
		"action":             client.NewTransaction(client.Party{Account: 7}, "grant").MintMoney(7, 1, 1).Request(),
		"action above quota": client.NewTransaction(client.Party{Account: 7}, "grant").MintMoney(7, 1, 100).Request(),
		"resolve":            client.NewResolve(7, client.NewRequestID()),
		"read":               {Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: 7, Wallets: true}}}}},
		"session":            {Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: 9}}},
		"orders":             {Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: 7}}},
		"history":            {Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: 7}}},
	} {
		_, errs[name] = ledger.Call(ctx, request)
	}
	for name, err := range errs {
		if client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
			t.Errorf("%s: error %v, expected CODE_UNAUTHENTICATED", name, err)
		}
	}
}

// A backup lists the credentials at a shard's leader, whose copy of the topology may be out of date.
func TestBackupWithoutTheTopologyGroupGetsARevocationFromAShard(t *testing.T) {
	const credentialID = 9
	cluster, registry := gatewaytest.NewCluster(t), memoryRegistry{credentialID: {Id: credentialID}}
	cluster.Verifier.Revoke(credentialID) // As a replica does when it applies the revocation.
	list := mustSucceed(auth.NewService(cluster.Verifier, registry).ListCredentials(t.Context(), nil))
	if !list.Credentials[0].Revoked || registry[credentialID].Revoked {
		t.Fatalf("list %v and registry %v, expected the revocation only in the list", list, registry)
	}
}
