package main

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func (r commandRunner) dialLedger(credentialsPath string) *client.Client {
	r.t.Helper()
	ledger, err := (&connectionFlags{credentialsPath: credentialsPath}).dialLedger(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(ledger.Close)
	return ledger
}

func (r commandRunner) dialRole(role string) *client.Client {
	return r.dialLedger(r.cluster.CredentialPath(role))
}

// createCredential returns the path of a new credentials file.
func (r commandRunner) createCredential(name, flags string) string {
	path := filepath.Join(r.t.TempDir(), name+".json")
	r.expectOutput("Wrote credential", "credential create "+name+" "+flags+" --output "+path)
	return path
}

func (r commandRunner) expectCode(ledger *client.Client, request *meridianv1.Request, expected meridianv1.Code) *meridianv1.Response {
	r.t.Helper()
	response, err := ledger.Call(r.t.Context(), request)
	if client.GetCode(err) != expected {
		r.t.Fatalf("%v: error %v, expected %v", request, err, expected)
	}
	return response
}

func newRequestID() []byte {
	id := uuid.New()
	return id[:]
}

func newMint(account uint64, amount int64) *meridianv1.Request {
	request := client.NewTransaction(client.Party{Account: account}, "grant").MintMoney(account, 1, amount).Request()
	request.GetAction().RequestId = newRequestID()
	return request
}

func newCheckout(account uint64, session *meridianv1.Session, requestID []byte) *meridianv1.Request {
	action := &meridianv1.Action{Actor: account, RequestId: requestID, Session: session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}}}
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
}

func newOpenSession(location uint64) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: location, RequestId: newRequestID(), TimeoutMs: 60_000}}}
}

func TestInstanceClosesOnlyActionsWithSession(t *testing.T) {
	r := startCommandRunner(t)
	instance, service := r.dialRole("instance"), r.dialRole("service")
	session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
	for _, sender := range []*client.Client{service, r.dialRole("operator")} {
		mint := newMint(777, 5)
		resolve := client.NewResolve(777, mint.GetAction().RequestId)
		r.expectCode(instance, resolve, meridianv1.Code_CODE_REQUEST_CLOSED)
		r.expectCode(instance, newCheckout(777, session, mint.GetAction().RequestId), meridianv1.Code_CODE_REQUEST_CLOSED)
		expected := r.expectCode(sender, mint, meridianv1.Code_CODE_OK).Action
		for _, response := range []*meridianv1.Response{r.expectCode(sender, mint, meridianv1.Code_CODE_OK), r.expectCode(instance, resolve, meridianv1.Code_CODE_OK)} {
			if !response.Action.EqualVT(expected) {
				t.Errorf("result %v, expected %v", response.Action, expected)
			}
		}
	}
	r.expectOutput(`balance: 10\n`, "inspect account 777")

	mint := newMint(777, 5)
	resolve, inspect := client.NewResolve(777, mint.GetAction().RequestId), "inspect request 777 "+uuid.UUID(mint.GetAction().RequestId).String()
	r.expectCode(instance, resolve, meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectOutput(`credential_id: \d+ credential_name: "instance" sessions_only: true`, inspect)
	r.expectCode(service, resolve, meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectOutput(`credential_name: "service"`, inspect)
	r.expectCode(service, mint, meridianv1.Code_CODE_REQUEST_CLOSED)
}

func TestInstanceResolvesAfterLosingItsLease(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialRole("instance")
	session, requestID := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session, newRequestID()
	r.expectCode(instance, newCheckout(777, session, requestID), meridianv1.Code_CODE_OK)
	r.expectOutput("incarnation: 1", "revoke-session 9")
	r.expectCode(instance, client.NewResolve(777, requestID), meridianv1.Code_CODE_OK)
	r.expectCode(instance, client.NewResolve(777, newRequestID()), meridianv1.Code_CODE_REQUEST_CLOSED)
}

func TestInstanceCannotActAsReservedAccount(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialRole("instance")
	session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
	leased := newMint(7, 1)
	leased.GetAction().Session, leased.GetAction().Leases = session, []*meridianv1.Lease{{Account: 7, Epoch: 1}, {Account: math.MaxUint64, Epoch: 1}}
	for _, request := range []*meridianv1.Request{
		newCheckout(math.MaxUint64, session, newRequestID()), client.NewResolve(math.MaxUint64, newRequestID()), newOpenSession(math.MaxUint64), leased,
	} {
		r.expectCode(instance, request, meridianv1.Code_CODE_PERMISSION_DENIED)
	}
}

func newLoot(quantity int64) *meridianv1.Request {
	return client.NewLoot(client.Party{Account: 7}, client.Stack{Type: 1, Quantity: quantity}).Request()
}

func TestExplicitZeroQuotaMintsNothing(t *testing.T) {
	r := startCommandRunner(t)
	noMoney := r.dialLedger(r.createCredential("no-money", "--role service --money-quota 0"))
	r.expectCode(noMoney, newMint(7, 1), meridianv1.Code_CODE_QUOTA_EXCEEDED)
	r.expectCode(noMoney, newLoot(1<<60), meridianv1.Code_CODE_OK)
	noItemsPath := r.createCredential("no-items", "--role operator --item-quota 0 --money-quota 50")
	noItems := r.dialLedger(noItemsPath)
	r.expectCode(noItems, newLoot(1), meridianv1.Code_CODE_QUOTA_EXCEEDED)
	r.expectCode(noItems, newMint(7, 50), meridianv1.Code_CODE_OK)
	input := filepath.Join(t.TempDir(), "accounts.jsonl")
	if err := os.WriteFile(input, []byte(`{"account":8,"items":[{"type":1}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	r.expectOutput("error: .*QUOTA_EXCEEDED", "import "+input+" --credentials "+noItemsPath)
	r.expectOutput("MONEY QUOTA ITEM QUOTA.*valid unlimited unlimited.*no-money service - valid 0 unlimited.*no-items operator - valid 50 0", "credential list")
}

func TestMintQuotaIsSharedByConnectionsAndExemptsRetries(t *testing.T) {
	r := startCommandRunner(t)
	path := r.createCredential("limited", "--role service --money-quota 100 --item-quota 5")
	credentials, err := client.LoadCredentials(path)
	if err != nil {
		t.Fatal(err)
	}
	credentials.Addresses = credentials.Addresses[:1]
	dialFirstNode := func() *client.Client {
		ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials, DisableRouting: true})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ledger.Close)
		return ledger
	}
	first, second, mint := dialFirstNode(), dialFirstNode(), newMint(7, 100)
	expected := r.expectCode(first, mint, meridianv1.Code_CODE_OK)
	r.expectCode(second, newMint(7, 100), meridianv1.Code_CODE_QUOTA_EXCEEDED)
	r.expectCode(second, newLoot(6), meridianv1.Code_CODE_QUOTA_EXCEEDED)
	r.expectCode(second, newLoot(5), meridianv1.Code_CODE_OK)
	if retried := r.expectCode(second, mint, meridianv1.Code_CODE_OK); !retried.Action.EqualVT(expected.Action) || retried.Timestamp != expected.Timestamp {
		t.Errorf("response %v, expected %v", retried, expected)
	}
	mint.GetAction().GetTransaction().Operations[0].GetMintMoney().Amount++
	r.expectCode(second, mint, meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
	r.expectOutput(`balance: 100\n`, "inspect account 7")
}

func TestMintQuotaHoldsAcrossNodesAndRestarts(t *testing.T) {
	r := startCommandRunner(t)
	credentials, err := client.LoadCredentials(r.createCredential("limited", "--role service --money-quota 100"))
	if err != nil {
		t.Fatal(err)
	}
	mintThrough := func(node *localcluster.Node, amount int64, expected meridianv1.Code) {
		t.Helper()
		credentials.Addresses = []string{node.ClientAddress}
		ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials, DisableRouting: true})
		if err != nil {
			t.Fatal(err)
		}
		defer ledger.Close()
		r.expectCode(ledger, newMint(7, amount), expected)
	}
	nodes := r.cluster.Nodes()
	mintThrough(nodes[0], 60, meridianv1.Code_CODE_OK)
	mintThrough(nodes[1], 41, meridianv1.Code_CODE_QUOTA_EXCEEDED)
	mintThrough(nodes[1], 40, meridianv1.Code_CODE_OK)
	for _, node := range nodes {
		if err := errors.Join(node.Kill(), node.Restart()); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range nodes {
		mintThrough(node, 1, meridianv1.Code_CODE_QUOTA_EXCEEDED)
	}
	r.expectOutput(`balance: 100\n`, "inspect account 7")
}
