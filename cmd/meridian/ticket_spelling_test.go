package main

import (
	"fmt"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// compensateAsFirstRelease mints 5 for account under ticket, which is in upper case, and registers nothing.
func (r commandRunner) compensateAsFirstRelease(account uint64, ticket ticketID) {
	request := client.NewTransaction(client.Party{Account: account}, "compensation").SetMetadata([]byte(ticket)).MintMoney(account, 1, 5).Request()
	request.GetAction().RequestId = ticket.makeRequestID(0)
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

func TestEveryCaseAndFormOfALetterHasOneTicketID(t *testing.T) {
	conversions := []func(string) string{
		strings.ToUpper, strings.ToLower, cases.Fold().String, cases.Upper(language.Und).String, cases.Lower(language.Und).String, norm.NFD.String,
	}
	for letter := range rune(unicode.MaxRune) {
		if !unicode.In(letter, unicode.Upper, unicode.Lower, unicode.Title) {
			continue
		}
		text := string(letter) + "-1"
		for _, convert := range conversions {
			if actual, expected := listTicketIDs(convert(text))[0], listTicketIDs(text)[0]; actual != expected {
				t.Errorf("%+q has the ID %+q, but %+q has %+q", convert(text), actual, text, expected)
			}
		}
	}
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
func (r commandRunner) applyAsSecondRelease(account uint64, ticket ticketID) {
	ledger := r.dialRole("operator")
	if _, err := ticket.registerAccount(r.t.Context(), ledger, account); err != nil {
		r.t.Fatal(err)
	}
	r.compensateAsFirstRelease(account, ticket)
	request := client.NewTransaction(client.Party{Account: account}, kindConfiscation).SetMetadata([]byte(ticket)).Pay(account, 99, 1, 2).Request()
	request.GetAction().RequestId = (kindConfiscation + ":" + ticket).makeRequestID(0)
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

func TestEveryTicketWithAnotherSpellingIsAmbiguous(t *testing.T) {
	for letter := range rune(unicode.MaxRune) {
		text := "1" + string(letter) + "1"
		if folded := foldTicket(text); string(folded) != strings.ToUpper(text) && !ambiguousTicketPattern.MatchString(string(folded)) {
			t.Errorf("%+q has the ID %+q, which ambiguousTicketPattern does not match", text, folded)
		}
	}
}

func TestTicketThatIsNotUTF8IsRefused(t *testing.T) {
	// In Latin-1, these are two tickets. Conversion to upper case makes them equal.
	for _, ticket := range []string{"M\xfcller-1", "M\xf6ller-1"} {
		flags := ticketFlags{ticket: ticket, money: []string{"1=5"}}
		if _, err := flags.newTransaction(1, kindCompensation); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("ticket %q has the error %v, expected one that names UTF-8", ticket, err)
		}
	}
}
