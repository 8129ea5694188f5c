package main

import (
	"fmt"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

func TestKnownIssueDryRunAcceptsConfiscationAboveItemLimit(t *testing.T) {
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
	r.expectCode(operator, mint.Request(), meridianv1.Code_CODE_OK)

	confiscate := fmt.Sprintf("confiscate 42 --to 7 --ticket A --item %d", container)
	r.expectOutput("error: .*CAPACITY_EXCEEDED", confiscate)
	var violation error
	if r.expectOutput("(Dry run|CAPACITY_EXCEEDED)", confiscate+" --dry-run") == "Dry run" {
		violation = fmt.Errorf("the dry run accepted %d items, which the command refuses", itemCount+1)
	}
	knownissue.ExpectFailure(t, violation)
}
