package main

import (
	"math"
	"sync"
	"testing"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// releasedRequestID is the ID that the first release gives the ticket SUP-1881.
var releasedRequestID = uuid.MustParse("0c71eeea-3640-5a46-af64-0005fd6bbfa8")

func TestTicketForAnotherAccountNeedsDeclaration(t *testing.T) {
	r := startCommandRunner(t)
	const flags = " --money 1=5 --ticket SUP-1881"
	r.expectOutput("Dry run", "compensate 2 --dry-run"+flags)
	r.expectOutput("transaction_id", "compensate 1"+flags)
	r.expectOutput("error: .*belongs to account 1.*--multiple-accounts", "compensate 2"+flags)
	r.expectOutput("error: .*belongs to account 1", "compensate 2 --dry-run --money 1=6 --ticket sup-1881")
	r.expectOutput("error: .*another body", "compensate 1 --dry-run --money 1=6"+flags)
	r.expectOutput("first used for account 1.*Dry run", "compensate 2 --dry-run --multiple-accounts"+flags)
	r.expectOutput(`"wallets": \[\]`, "inspect account 2 --json")
	result := r.expectOutput(`transaction_id: \d+`, "compensate 2 --multiple-accounts"+flags)
	r.expectOutput("used for account 2 before.*"+result, "compensate 2"+flags)
	r.expectOutput("error: .*belongs to account 1", "compensate 3"+flags)
	r.expectOutput(`balance: 5\n`, "inspect account 2")
}

func TestConcurrentCommandsPayOneAccount(t *testing.T) {
	r := startCommandRunner(t)
	var commands sync.WaitGroup
	for _, account := range []string{"1", "2", "3", "4"} {
		commands.Go(func() {
			r.expectOutput("transaction_id|belongs to account", "compensate "+account+" --money 1=5 --ticket SUP-1")
		})
	}
	commands.Wait()
	reader, total := r.dialRole("reader"), int64(0)
	for account := range uint64(4) {
		balance, err := reader.GetBalance(t.Context(), account+1, 1)
		if err != nil {
			t.Fatal(err)
		}
		total += balance
	}
	if total != 5 {
		t.Errorf("the accounts have %d, expected 5", total)
	}
}

func TestBlockedRequestIDDoesNotBlockTicket(t *testing.T) {
	r := startCommandRunner(t)
	instance, service := r.dialRole("instance"), r.dialRole("service")
	session := r.expectCode(instance, newOpenSession(9), meridianv1.Code_CODE_OK).Session.Session
	r.expectCode(instance, client.NewResolve(777, releasedRequestID[:]), meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectCode(service, client.NewResolve(778, releasedRequestID[:]), meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectCode(service, client.NewResolve(math.MaxUint64, releasedRequestID[:]), meridianv1.Code_CODE_REQUEST_CLOSED)
	r.expectCode(instance, newCheckout(779, session, releasedRequestID[:]), meridianv1.Code_CODE_OK)
	r.expectOutput("^timestamp", "compensate 777 --money 1=5 --ticket SUP-1881")
	r.expectOutput("error: .*OVERFLOW", "compensate 777 --money 1=9223372036854775807 --ticket SUP-2")
	r.expectOutput("^timestamp", "compensate 777 --money 2=1 --ticket SUP-2")
	for _, account := range []string{"777", "778", "779"} {
		line := "compensate " + account + " --money 1=5 --ticket SUP-1881 --multiple-accounts"
		r.expectOutput("transaction_id", line)
		r.expectOutput(`before, by "operator"`, line)
		r.expectOutput(`balance: 5\n`, "inspect account "+account)
	}
}

func TestTicketOfFirstReleaseIsNotAppliedAgain(t *testing.T) {
	r := startCommandRunner(t)
	request := client.NewTransaction(client.Party{Account: 1}, "compensation").SetMetadata([]byte("SUP-1881")).MintMoney(1, 1, 5).Request()
	request.GetAction().RequestId = releasedRequestID[:]
	r.expectCode(r.dialRole("operator"), request, meridianv1.Code_CODE_OK)
	r.expectOutput("used for account 1 before", "compensate 1 --money 1=5 --ticket SUP-1881 --dry-run")
	for range 2 {
		r.expectOutput("tickets of 1 compensations", "register-tickets")
	}
	r.expectOutput("error: .*belongs to account 1", "compensate 2 --money 1=5 --ticket SUP-1881")
	r.expectOutput("used for account 1 before.*transaction_id", "compensate 1 --money 1=5 --ticket SUP-1881")
	r.expectOutput(`balance: 5\n`, "inspect account 1")
}
