package tickets

import (
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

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

func TestEveryTicketWithAnotherSpellingIsAmbiguous(t *testing.T) {
	for letter := range rune(unicode.MaxRune) {
		text := "1" + string(letter) + "1"
		if folded := Fold(text); string(folded) != strings.ToUpper(text) && !ambiguousTicketPattern.MatchString(string(folded)) {
			t.Errorf("%+q has the ID %+q, which ambiguousTicketPattern does not match", text, folded)
		}
	}
}

func TestTicketThatIsNotUTF8IsRefused(t *testing.T) {
	// In Latin-1, these are two tickets. Conversion to upper case makes them equal.
	for _, ticket := range []string{"M\xfcller-1", "M\xf6ller-1"} {
		use := Use{Ticket: ticket}
		if _, err := use.newTransaction(1, kindCompensation, 1); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("ticket %q has the error %v, expected one that names UTF-8", ticket, err)
		}
	}
}
