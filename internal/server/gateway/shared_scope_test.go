package gateway_test

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestSharedAccountOfAScopeCanBeDrawnOnButNotCheckedOut(t *testing.T) {
	const player, escrow, other = 7, 900, 901
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}})
	instance := cluster.Dial(client.Options{Credentials: cluster.IssueCredentials(&meridianv1.Credential{
		Role: meridianv1.Role_ROLE_INSTANCE, Locations: auth.AllLocations(), Scope: &meridianv1.CredentialScope{
			Accounts: []*meridianv1.IdRange{{First: player, Last: player}}, SharedAccounts: []*meridianv1.IdRange{{First: escrow, Last: escrow}},
		},
	})})
	newDraw := func(actor, account uint64, leased ...uint64) *meridianv1.Request {
		request := client.NewTransaction(client.Party{Account: actor}, "contract").DrawOn(account).BurnStack(account, 5).
			MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: account}).Request()
		for _, leasedAccount := range append(leased, actor) {
			request.GetAction().Leases = append(request.GetAction().Leases, &meridianv1.Lease{Account: leasedAccount, Epoch: 1})
		}
		return request
	}
	newCourierOffer := func(account uint64) *meridianv1.Request {
		offer, err := contract.NewCourierOffer(client.Party{Account: player, Epoch: 1}, contract.Escrow{Account: account, ContractType: 1},
			contract.Courier{Deadline: time.Now(), PackageType: 2}, &meridianv1.Item{Id: 5})
		if err != nil {
			t.Fatal(err)
		}
		return offer.Request()
	}
	const denied = meridianv1.Code_CODE_PERMISSION_DENIED
	for name, test := range map[string]struct {
		request  *meridianv1.Request
		expected meridianv1.Code
	}{
		"draw":                    {newDraw(player, escrow), codeOK},
		"draw on another account": {newDraw(player, other), denied},
		"actor":                   {newDraw(escrow, player), denied},
		"lease":                   {newDraw(player, escrow, escrow), denied},
		"courier offer":           {newCourierOffer(escrow), codeOK},
		"courier offer elsewhere": {newCourierOffer(other), denied},
		"checkout":                {client.NewCheckout(escrow, &meridianv1.Checkout{AllItems: true}), denied},
	} {
		test.request.GetAction().Session = &meridianv1.Session{Location: 1, Incarnation: 1}
		if _, err := instance.Call(t.Context(), test.request); client.GetCode(err) != test.expected {
			t.Errorf("%s: %v, expected %v", name, err, test.expected)
		}
	}
}
