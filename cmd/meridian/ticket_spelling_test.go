package main

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
)

// compensateAsFirstRelease mints 5 for account under ticket, which is in upper case, and registers nothing.
func (r commandRunner) compensateAsFirstRelease(account uint64, ticket tickets.ID) {
	request := client.NewTransaction(client.Party{Account: account}, "compensation").SetMetadata([]byte(ticket)).MintMoney(account, 1, 5).Request()
	request.GetAction().RequestId = ticket.MakeRequestID(0)
	r.expectCode(r.dialRole("operator"), request, meridianv1.Code_CODE_OK)
}

func TestTicketPaysOnceInEverySpelling(t *testing.T) {
	r := startCommandRunner(t)
	r.compensateAsFirstRelease(1, "GRUẞ-1")
	r.compensateAsFirstRelease(2, "GRUß-2")
	for index, spellings := range [][]string{
		{"gruß-1", "GRUẞ-1"}, {"GRUẞ-2", "gruß-2"}, {"VERSTOẞ-3", "verstoß-3", "VERSTOSS-3"}, {"İADE-4", "iade-4"}, {"\u212a-5", "k-5"}, {"Ü-6", "u\u0308-6"},
	} {
		for _, spelling := range spellings {
			r.expectOutput("transaction_id", fmt.Sprintf("compensate %d --money 1=5 --ticket %s", index+1, spelling))
		}
		for _, spelling := range spellings {
			r.expectOutput("transaction_id", fmt.Sprintf("confiscate %d --to 99 --money 1=2 --ticket %s", index+1, spelling))
		}
		r.expectOutput(`balance: 3\n`, fmt.Sprint("inspect account ", index+1))
	}
}

func TestTicketOfFirstReleaseIsRefusedForAnotherAccountWithoutAManualStep(t *testing.T) {
	r := startCommandRunner(t)
	r.compensateAsFirstRelease(1, "SUP-1")
	for _, suffix := range []string{" --dry-run", "", ""} {
		r.expectOutput("error: .*belongs to account 1", "compensate 2 --money 1=5 --ticket SUP-1"+suffix)
	}
	r.expectOutput(`"wallets": \[\]`, "inspect account 2 --json")
}

func TestRepeatOfAnOldSpellingPaysNothingAfterAnotherAccountUsedANewOne(t *testing.T) {
	r := startCommandRunner(t)
	r.compensateAsFirstRelease(1, "VERSTOß-1")
	r.expectOutput("transaction_id", "compensate 2 --money 1=5 --multiple-accounts --ticket VERSTOSS-1")
	for _, account := range []string{"1", "2"} {
		r.expectOutput("transaction_id", "compensate "+account+" --money 1=5 --multiple-accounts --ticket Verstoß-1")
		r.expectOutput(`balance: 5\n`, "inspect account "+account)
	}
}

// applyAsSecondRelease does what compensate with 5 and confiscate with 2 did in a3c38c8, for a ticket in upper case.
func (r commandRunner) applyAsSecondRelease(account uint64, ticket tickets.ID) {
	ledger := r.dialRole("operator")
	if _, err := ticket.RegisterAccount(r.t.Context(), ledger, account); err != nil {
		r.t.Fatal(err)
	}
	r.compensateAsFirstRelease(account, ticket)
	request := client.NewTransaction(client.Party{Account: account}, "confiscation").SetMetadata([]byte(ticket)).Pay(account, 99, 1, 2).Request()
	request.GetAction().RequestId = ("confiscation:" + ticket).MakeRequestID(0)
	r.expectCode(ledger, request, meridianv1.Code_CODE_OK)
}

func TestTicketOfAnEarlierReleaseIsFoundFromItsFoldedSpelling(t *testing.T) {
	r := startCommandRunner(t)
	r.compensateAsFirstRelease(1, "GRUß-1")
	r.applyAsSecondRelease(2, "VERSTOß-2")
	r.applyAsSecondRelease(3, "İADE-3")
	r.applyAsSecondRelease(4, "U\u0308-4")
	spellings := []string{"gruss-1", "VERSTOSS-2", "iade-3", "ü-4"}
	for _, suffix := range []string{" --dry-run", ""} {
		for index, spelling := range spellings {
			r.expectOutput(fmt.Sprint("error: .*belongs to account ", index+1), "compensate 9 --money 1=5 --ticket "+spelling+suffix)
		}
	}
	// An old command may still be in use after the scan.
	r.applyAsSecondRelease(5, "MAß-5")
	for index, spelling := range append(spellings, "mass-5") {
		r.expectOutput("was used for account.*transaction_id", fmt.Sprintf("compensate %d --money 1=5 --ticket %s", index+1, spelling))
		r.expectOutput("transaction_id", fmt.Sprintf("confiscate %d --to 99 --money 1=2 --ticket %s", index+1, spelling))
		r.expectOutput(`balance: 3\n`, fmt.Sprint("inspect account ", index+1))
	}
}
