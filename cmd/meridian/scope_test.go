package main

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	escrowAccount = 5000
	scopeFlags    = " --accounts 9,100-199 --mint-currencies 1 --mint-item-types 10-19"
)

// checkOutAccount opens a session of location 9 and leases account with all its items.
func (r commandRunner) checkOutAccount(instance *client.Client, account uint64) (*client.Session, client.Party) {
	r.t.Helper()
	session, err := instance.OpenSession(r.t.Context(), client.SessionOptions{Location: 9})
	if err != nil {
		r.t.Fatal(err)
	}
	lease, err := session.Checkout(r.t.Context(), account, &meridianv1.Checkout{AllItems: true})
	if err != nil {
		r.t.Fatal(err)
	}
	return session, client.NewParty(lease)
}

func setSession(session *client.Session, request *meridianv1.Request) *meridianv1.Request {
	request.GetAction().Session = session.ID()
	return request
}

func TestScopeContainsInstance(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialLedger(r.createCredential("zone", "--role instance --locations 9,20"+scopeFlags))
	r.expectOutput("SCOPE.*zone instance 9,20 valid unlimited unlimited accounts=9,100-199 mint-currencies=1 mint-item-types=10-19\n", "credential list")
	session, player := r.checkOutAccount(instance, 100)
	begin := func() *client.Transaction { return client.NewTransaction(player, "test") }
	// Another credential of the location leases the escrow account under the same session.
	escrowEpoch := r.expectCode(r.dialRole("instance"), newCheckout(escrowAccount, session.ID(), newRequestID()), meridianv1.Code_CODE_OK).Action.Epoch
	r.expectCode(r.dialRole("service"), newMint(escrowAccount, 70), meridianv1.Code_CODE_OK)
	share := client.NewTransaction(client.Party{Account: escrowAccount}, "share").SetDrawLocations(escrowAccount, &meridianv1.LocationRange{First: 9, Last: 9})
	r.expectCode(r.dialRole("service"), share.Request(), meridianv1.Code_CODE_OK)
	escrow, stack := client.Party{Account: escrowAccount, Epoch: escrowEpoch}, client.Stack{Type: 19, Quantity: 4}

	for expected, requests := range map[string][]*meridianv1.Request{
		"account 5000 is not in scope.accounts": {
			client.NewCheckout(escrowAccount, &meridianv1.Checkout{ReplaceEpoch: escrowEpoch}),
			client.NewRelease(escrow),
			begin().AddParty(escrow).Pay(escrowAccount, 100, 1, 70).Request(),
			begin().DrawOn(escrowAccount).Pay(escrowAccount, 100, 1, 70).Request(),
			begin().MintMoney(escrowAccount, 1, 1).Request(),
			begin().MintItem(stack, client.Destination{Account: escrowAccount}).Request(),
		},
		"account 99 is not":                            {client.NewCheckout(99, &meridianv1.Checkout{})},
		"account 200 is not":                           {client.NewCheckout(200, &meridianv1.Checkout{})},
		"currency 2 is not in scope.mint_currencies":   {begin().MintMoney(100, 1, 1).MintMoney(100, 2, 1).Request()},
		"item type 20 is not in scope.mint_item_types": {client.NewLoot(player, stack, client.Stack{Type: 20, Quantity: 1}).Request()},
	} {
		for _, request := range requests {
			if _, err := session.Call(t.Context(), request); client.GetCode(err) != meridianv1.Code_CODE_PERMISSION_DENIED || !strings.Contains(err.Error(), expected) {
				t.Errorf("%v: error %v, expected code 103 with %q", request, err, expected)
			}
		}
	}
	r.expectCode(instance, client.NewResolve(escrowAccount, newRequestID()), meridianv1.Code_CODE_PERMISSION_DENIED)
	r.expectCode(instance, client.NewResolve(199, newRequestID()), meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectCode(instance, client.NewResolve(20, newRequestID()), meridianv1.Code_CODE_REQUEST_CLOSED)

	allowed := begin().MintMoney(100, 1, 8).MintMoney(199, 1, 1).MintItem(stack, client.Destination{Account: 100}).Pay(100, escrowAccount, 1, 5)
	itemID := r.expectCode(instance, setSession(session, allowed.Request()), meridianv1.Code_CODE_OK).Action.CreatedItemIds[0]
	r.expectCode(instance, setSession(session, begin().MoveItem(100, itemID, client.Destination{Account: escrowAccount}).Request()), meridianv1.Code_CODE_OK)
	if balance, err := instance.GetBalance(t.Context(), escrowAccount, 1); balance != 75 || err != nil {
		t.Errorf("escrow balance %d, error %v, expected 75", balance, err)
	}
}

func TestScopeContainsService(t *testing.T) {
	r := startCommandRunner(t)
	service := r.dialLedger(r.createCredential("shop", "--role service"+scopeFlags))
	begin := func() *client.Transaction { return client.NewTransaction(client.Party{Account: 100}, "test") }
	escrow := client.Party{Account: escrowAccount}
	for _, request := range []*meridianv1.Request{
		begin().Pay(escrowAccount, 100, 1, 1).Request(),
		begin().BurnMoney(escrowAccount, 1, 1).Request(),
		begin().BurnStack(escrowAccount, 1).Request(),
		begin().MoveItem(escrowAccount, 1, client.Destination{Account: 100}).Request(),
		begin().MoveItem(100, 1, client.Destination{Account: escrowAccount, ContainerID: 2}).Request(),
		begin().RequireClaim(escrowAccount, 1, 0).Request(),
		begin().SetDrawLocations(escrowAccount, &meridianv1.LocationRange{First: 9, Last: 9}).Request(),
		client.NewTransaction(escrow, "test").MintMoney(100, 1, 1).Request(),
		client.NewPlaceOrder(escrow, &meridianv1.PlaceOrder{Commodity: 10, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}),
		client.NewCancelOrders(escrow, 10, 1),
		client.NewResolve(escrowAccount, newRequestID()),
	} {
		r.expectCode(service, request, meridianv1.Code_CODE_PERMISSION_DENIED)
	}
	// The scope limits minting a currency, but not spending it.
	r.expectCode(r.dialRole("service"), begin().MintMoney(100, 2, 3).Request(), meridianv1.Code_CODE_OK)
	r.expectCode(service, begin().Pay(100, escrowAccount, 2, 1).BurnMoney(100, 2, 2).Request(), meridianv1.Code_CODE_OK)

	anyAccount := r.dialLedger(r.createCredential("rewards", "--role service --mint-currencies 2"))
	r.expectCode(anyAccount, newMint(escrowAccount, 1), meridianv1.Code_CODE_PERMISSION_DENIED)
	r.expectCode(anyAccount, newLoot(1), meridianv1.Code_CODE_OK)
}

func TestInstanceCannotTakeRequestIDOfServiceActor(t *testing.T) {
	r := startCommandRunner(t)
	for actor, instance := range map[uint64]*client.Client{
		escrowAccount:  r.dialLedger(r.createCredential("zone", "--role instance --locations 9"+scopeFlags)),
		math.MaxUint64: r.dialRole("instance"),
	} {
		session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
		purchase, open := newMint(100, 5), newOpenSession(actor)
		purchase.GetAction().Actor, open.GetOpenSession().RequestId = actor, purchase.GetAction().RequestId
		r.expectCode(instance, open, meridianv1.Code_CODE_PERMISSION_DENIED)
		r.expectCode(instance, newCheckout(actor, session, purchase.GetAction().RequestId), meridianv1.Code_CODE_PERMISSION_DENIED)
		r.expectCode(instance, newCheckout(100, session, purchase.GetAction().RequestId), meridianv1.Code_CODE_OK)
		r.expectCode(r.dialRole("service"), purchase, meridianv1.Code_CODE_OK)
	}
	r.expectOutput(`balance: 10\n`, "inspect account 100")
}

func TestScopeIsValidatedAndFitsToken(t *testing.T) {
	r := startCommandRunner(t)
	formatRanges := func(last uint64) string {
		return strings.TrimPrefix(strings.Repeat(fmt.Sprintf(",%d-%d", last-1, uint64(math.MaxUint64)), 64), ",")
	}
	ids, assets := formatRanges(math.MaxUint64), formatRanges(math.MaxUint32)
	for flags, expected := range map[string]string{
		"--role operator --accounts 1":                       "only the instance and service roles",
		"--role service --accounts=":                         `--accounts.*"": expected a number`,
		"--role service --accounts 9-3":                      "scope.accounts range 9-3",
		"--role service --accounts 1," + ids:                 "scope.accounts has 65 ranges",
		"--role service --mint-item-types 4294967296":        "scope.mint_item_types range 4294967296",
		"--role service --mint-currencies 1 --money-quota 0": "expected none with forbid_money_mints",
		"--role service --mint-item-types 1 --item-quota 0":  "expected none with forbid_item_mints",
	} {
		r.expectOutput("error: .*"+expected, "credential create invalid "+flags+" --output "+filepath.Join(t.TempDir(), "invalid.json"))
	}
	path := r.createCredential(strings.Repeat("n", 64), fmt.Sprintf("--role instance --locations %[1]s --accounts %[1]s --mint-currencies %[2]s --mint-item-types %[2]s", ids, assets))
	r.expectCode(r.dialLedger(path), newOpenSession(math.MaxUint64-1), meridianv1.Code_CODE_OK)
	r.expectOutput("[Ss]hard", "status --credentials "+path)
}
