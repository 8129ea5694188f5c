package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestCompensationOfReservedAccountIsRefused(t *testing.T) {
	r := startCommandRunner(t)
	for _, flag := range []string{" --dry-run", ""} {
		r.expectOutput("error: account 18446744073709551615 is reserved", "compensate 18446744073709551615 --ticket A --money 1=1"+flag)
	}
	// The refused command did not bind the ticket.
	r.expectOutput("transaction_id", "compensate 42 --ticket A --money 1=1")
}

func TestDryRunOfConfiscationFailsForOverflowOfRecipient(t *testing.T) {
	r := startCommandRunner(t)
	r.expectOutput("transaction_id", "compensate 42 --ticket A --money 1=5 --money 2=5")
	r.expectOutput("transaction_id", "compensate 7 --ticket B --money 1=9223372036854775806")
	const confiscate = "confiscate 42 --to 7 --ticket C --money 1=1 --money 2=5"
	for _, flag := range []string{" --dry-run", ""} {
		r.expectOutput("error: .*OVERFLOW", confiscate+" --money 1=1"+flag)
	}
	r.expectOutput("Dry run", confiscate+" --dry-run")
	r.expectOutput("transaction_id", confiscate)
	r.expectOutput("used for account 42 before.*Dry run", confiscate+" --dry-run")
}

func TestDryRunRefusesConfiscationAboveItemLimit(t *testing.T) {
	r := startCommandRunner(t)
	operator, owner := r.dialRole("operator"), client.Party{Account: 42}
	const itemCount = command.MaxTransactionItemCount
	items := &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		ContainerIndexes: append([]uint32{0}, slices.Repeat([]uint32{1}, itemCount-1)...),
	}
	body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
	container := r.expectCode(operator, client.NewAction(owner, &meridianv1.Action{Body: body}), meridianv1.Code_CODE_OK).Action.CreatedItemIds[0]
	mint := client.NewTransaction(owner, "loot").MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 42, ContainerID: container})
	cargo := r.expectCode(operator, mint.Request(), meridianv1.Code_CODE_OK).Action.CreatedItemIds[0]
	stack := r.expectOutput(`created_item_ids: (\d+)`, "compensate 42 --ticket S --item 1=5")

	r.expectConfiscationRejection("CAPACITY_EXCEEDED", fmt.Sprintf("--item %d", container))
	r.expectOutput("transaction_id", fmt.Sprintf("confiscate 42 --to 7 --ticket B --item %d", cargo))
	// The new stack of a split counts as an item.
	r.expectConfiscationRejection("CAPACITY_EXCEEDED", fmt.Sprintf("--item %d --item %s=1", container, stack))
	r.expectConfiscationSuccess(fmt.Sprintf("--item %d", container))
}

// expectConfiscationRejection requires that the dry run and the ledger both reject the confiscation with flags, with an error that matches pattern.
func (r commandRunner) expectConfiscationRejection(pattern, flags string) {
	r.t.Helper()
	r.expectOutput("^error: .*"+pattern, "confiscate 42 --to 7 --ticket A --dry-run "+flags)
	r.expectOutput("^error: .*"+pattern, "confiscate 42 --to 7 --ticket A "+flags)
}

func (r commandRunner) expectConfiscationSuccess(flags string) {
	r.t.Helper()
	r.expectOutput("Dry run", "confiscate 42 --to 7 --ticket A --dry-run "+flags)
	r.expectOutput("transaction_id", "confiscate 42 --to 7 --ticket A "+flags)
	r.expectOutput("used for account 42 before.*Dry run", "confiscate 42 --to 7 --ticket A --dry-run "+flags)
}

func TestDryRunOfConfiscationAgreesWithTheLedger(t *testing.T) {
	r := startCommandRunner(t)
	operator := r.dialRole("operator")
	loot := client.NewTransaction(client.Party{Account: 42}, "loot").MintMoney(42, 1, 100)
	for _, containerOperation := range []uint32{0, 2, 3, 0, 5} {
		loot.MintItem(client.Stack{Type: 1, Quantity: 5}, client.Destination{Account: 42, ContainerOperation: containerOperation})
	}
	itemIDs := r.expectCode(operator, loot.Request(), meridianv1.Code_CODE_OK).Action.CreatedItemIds
	ship, crate, ore, hangar, leased := itemIDs[0], itemIDs[1], itemIDs[2], itemIDs[3], itemIDs[4]
	session, err := operator.OpenSession(t.Context(), client.SessionOptions{Location: 9, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := session.Checkout(t.Context(), 42, &meridianv1.Checkout{ItemIds: []uint64{leased}}); err != nil {
		t.Fatal(err)
	}
	for _, rejection := range []struct{ pattern, flags string }{
		{"INSUFFICIENT_FUNDS", "--money 1=101"},
		{"INSUFFICIENT_FUNDS", "--money 1=60 --money 1=41"},
		{"INSUFFICIENT_FUNDS", "--money 2=1"},
		{"ITEM_NOT_OWNED", "--money 1=101 --item 12345"},
		{"INVALID_ARGUMENT", fmt.Sprintf("--item %d --item %d", ore, ore)},
		{"ITEM_NOT_OWNED", fmt.Sprintf("--item %d --item %d", crate, ore)},
		{"ITEM_NOT_OWNED", fmt.Sprintf("--item %d --item %d=1", ship, ore)},
		{"INSUFFICIENT_QUANTITY", fmt.Sprintf("--item %d=5", ore)},
		{"INSUFFICIENT_QUANTITY", fmt.Sprintf("--item %d=3 --item %d=2", ore, ore)},
		{"ITEM_CHECKED_OUT.*revoke-lease 42", fmt.Sprintf("--item %d=1", leased)},
		{"ITEM_CHECKED_OUT.*revoke-lease 42", fmt.Sprintf("--item %d", hangar)},
	} {
		r.expectConfiscationRejection(rejection.pattern, rejection.flags)
	}
	r.expectConfiscationSuccess(fmt.Sprintf("--money 1=60 --money 1=40 --item %d=4 --item %d --item %d --item %d=1", ore, crate, ship, hangar))
}
