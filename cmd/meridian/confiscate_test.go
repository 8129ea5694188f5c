package main

import (
	"fmt"
	"sync"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/takeover"
)

func newLeasedMint(session *client.Session, player client.Party) *meridianv1.Request {
	return setSession(session, client.NewTransaction(player, "grant").MintMoney(player.Account, 1, 1).Request())
}

func TestRevokeLeaseEndsOnlyThatLease(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialRole("instance")
	session, cheat := r.checkOutAccount(instance, 42)
	bystander := client.Party{Account: 43, Epoch: r.expectCode(instance, newCheckout(43, session.ID(), newRequestID()), meridianv1.Code_CODE_OK).Action.Epoch}
	for _, role := range []string{"instance", "service", "reader"} {
		r.expectOutput("error: .*PERMISSION_DENIED", "revoke-lease 42 --credentials "+r.cluster.CredentialPath(role))
	}
	r.expectCode(instance, newLeasedMint(session, cheat), meridianv1.Code_CODE_OK)

	r.expectOutput("Revoked epoch 1 of account 42, which location 9 held", "revoke-lease 42")
	r.expectCode(instance, newLeasedMint(session, cheat), meridianv1.Code_CODE_STALE_LEASE)
	r.expectCode(instance, newLeasedMint(session, bystander), meridianv1.Code_CODE_OK)
	r.expectOutput("Account 42 has no live lease", "revoke-lease 42")
	r.expectOutput(`kind: ".checkout".*operator: "operator"`, "inspect history 42")
	r.expectCode(instance, newCheckout(42, session.ID(), newRequestID()), meridianv1.Code_CODE_OK)
}

func TestConcurrentRevocationsEndAllLeases(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialRole("instance")
	session, _ := r.checkOutAccount(instance, 1)
	var revocations sync.WaitGroup
	for account := uint64(50); account < 58; account++ {
		player := client.Party{Account: account, Epoch: r.expectCode(instance, newCheckout(account, session.ID(), newRequestID()), meridianv1.Code_CODE_OK).Action.Epoch}
		operator := r.dialRole("operator")
		revocations.Go(func() {
			if _, err := takeover.RevokeLease(t.Context(), operator, account); err != nil {
				t.Errorf("RevokeLease(%d): %v", account, err)
			}
			if _, err := instance.Call(t.Context(), newLeasedMint(session, player)); client.GetCode(err) != meridianv1.Code_CODE_STALE_LEASE {
				t.Errorf("account %d: error %v, expected a stale lease", account, err)
			}
		})
	}
	revocations.Wait()
}

func TestConfiscationFromFrozenAccountAppliesOnce(t *testing.T) {
	r := startCommandRunner(t)
	instance := r.dialRole("instance")
	session, cheat := r.checkOutAccount(instance, 42)
	loot := client.NewTransaction(cheat, "loot").MintMoney(42, 1, 100).
		MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 42}).
		MintItem(client.Stack{Type: 2, Quantity: 5}, client.Destination{Account: 42, ContainerOperation: 2}).
		MintItem(client.Stack{Type: 3, Quantity: 50}, client.Destination{Account: 42})
	itemIDs := r.expectCode(instance, setSession(session, loot.Request()), meridianv1.Code_CODE_OK).Action.CreatedItemIds
	confiscate := fmt.Sprintf("confiscate 42 --to 7 --item %d --item %d=30 --ticket ", itemIDs[0], itemIDs[2])

	r.expectOutput("transaction_id", "freeze 42")
	r.expectOutput("error: .*ITEM_CHECKED_OUT.*meridian revoke-lease 42", confiscate+"SUP-2 --money 1=60")
	r.expectOutput("Revoked epoch 1", "revoke-lease 42")
	r.expectCode(instance, newCheckout(42, session.ID(), newRequestID()), meridianv1.Code_CODE_ACCOUNT_FROZEN)
	r.expectOutput("error: .*INSUFFICIENT_FUNDS", confiscate+"SUP-2 --money 1=101")
	r.expectOutput("error: .*ACCOUNT_FROZEN", confiscate+"SUP-2 --money 1=60 --credentials "+r.cluster.CredentialPath("service"))
	r.expectOutput("Dry run.*pay.*move_item.*split_item", confiscate+"SUP-2 --money 1=60 --dry-run")
	r.expectOutput(`"wallets": \[\], "items": \[\]`, "inspect account 7 --json")

	transactionID := r.expectOutput(`transaction_id: (\d+)`, confiscate+"SUP-2 --money 1=60")
	r.expectOutput("was used for account 42 before.*transaction_id: "+transactionID+"\n", confiscate+"sup-2 --money 1=60")
	r.expectOutput("error: .*REQUEST_ID_CONFLICT", confiscate+"SUP-2 --money 1=1")
	r.expectOutput(`balance: 60\n.*type: 1 quantity: 1\n.*type: 2 quantity: 5\n.*type: 3 quantity: 30\n`, "inspect account 7")
	r.expectOutput(`balance: 40\n.*type: 3 quantity: 20\n.*item_count: 1\n`, "inspect account 42")
	r.expectOutput(`kind: "confiscation".*metadata: "SUP-2".*operator: "operator"`, "inspect history 42 --limit 1")
	// The victim's compensation may use the same ticket.
	r.expectOutput("transaction_id", "compensate 43 --ticket SUP-2 --money 1=60")

	for flags, expected := range map[string]string{
		"--ticket A --money 1=1": "--to is 0", "--to 42 --ticket A --money 1=1": "--to is 42", "--to 7 --money 1=1": "give --ticket",
		"--to 7 --ticket A --item 5=0": `--item is "5=0"`, "--to 7 --ticket A --item x": `--item is "x"`,
	} {
		r.expectOutput("error: "+expected, "confiscate 42 "+flags)
	}
}
