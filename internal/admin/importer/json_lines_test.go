package importer

import (
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func readAccounts(t *testing.T, text string) (accounts []Account) {
	t.Helper()
	for source := NewJSONLinesSource(strings.NewReader(text)); ; {
		account, err := source()
		if errors.Is(err, io.EOF) {
			return accounts
		} else if err != nil {
			t.Fatal(err)
		}
		accounts = append(accounts, account)
	}
}

func TestEquivalentSpellingsGiveTheSameAccount(t *testing.T) {
	expected := &meridianv1.ImportAccount{
		Wallets: []*meridianv1.Wallet{{Currency: 1, Balance: 1<<53 + 1}},
		Items: &meridianv1.ItemColumns{
			Types: []uint32{5, 6, 7, 8}, Quantities: []int64{1, 1, 30, 1}, ContainerIndexes: []uint32{0, 1, 2, 0},
			AttributeLengths: []uint32{0, 0, 0, 2}, Attributes: []byte("hi"),
		},
	}
	const items = `"items":[{"type":5,"contents":[{"type":6,"contents":[{"type":7,"quantity":30}]}]},{"type":8,"attributes":"aGk="}]}`
	for _, text := range []string{
		`{"account":18446744073709551615,"wallets":[{"currency":1,"balance":9007199254740993}],` + items,
		`{"account":1.8446744073709551615E19,"wallets":[{"currency":1.0,"balance":9007199254740993.00},{"currency":"2e0","balance":0.0}],` + items,
		"\xff\xfe" + strings.Join(strings.Split(`{"account":18446744073709551615,"wallets":[{"currency":1,"balance":9007199254740993}],`+items, ""), "\x00") + "\x00",
		"\ufeff\r\n \r\n" + `{"Account":"18446744073709551615","WALLETS":[{"currency":"1","balance":"9007199254740993"},{"currency":2,"balance":0}],` + items + "\r\n\r\n",
	} {
		accounts := readAccounts(t, text)
		if len(accounts) != 1 || accounts[0].ID != math.MaxUint64 || !accounts[0].Content.EqualVT(expected) {
			t.Errorf("input %q gave %v, expected %v", text, accounts, expected)
		}
	}
}

func TestErrorsNameTheLineAndTheValue(t *testing.T) {
	tooDeep := strings.Repeat(`{"type":1,"contents":[`, 8) + `{"type":1}` + strings.Repeat("]}", 8)
	tooLarge := `{"type":1,"contents":[` + strings.Repeat(`{"type":1},`, 19_999) + `{"type":1}]}`
	for line, expected := range map[string]string{
		`{"account":1}`: "account 1 is also on line 1",
		`{"account":2,"items":[{"type":1}],"items":[{"type":2}]}`:                         `key "items" at /items is repeated`,
		`{"account":2,"wallets":[],"Wallets":[]}`:                                         `key "Wallets" at /Wallets is repeated`,
		`{"account":2,"items":[{"type":1,"contents":[{"type":1,"TYPE":2}]}]}`:             `key "TYPE" at /items/0/contents/0/TYPE is repeated`,
		`{"account":2,"wallets":[{"currency":1,"balance":1.5E-1}]}`:                       "balance is 1.5E-1",
		`{"account":2,"wallets":[{"currency":1,"balance":1E999999999}]}`:                  "balance is 1E999999999",
		`{"account":2,"wallets":[{"currency":1,"balance":"1,500"}]}`:                      `/wallets/0/balance is "1,500"`,
		`{"account":2,"items":{"type":1}}`:                                                "/items has the wrong type",
		`{"account":0}`:                                                                   "account is 0",
		`{"wallets":[]}`:                                                                  "account is missing",
		`{"account":2,"wallet":[]}`:                                                       `unknown field "wallet"`,
		`{"account":2} {"account":3}`:                                                     "after top-level value, at byte 15",
		`{"account":2,"items":[`:                                                          "does not end on this line",
		`[{"account":2}]`:                                                                 "expected one whole JSON object on each line",
		`{"account":2,"items":[{"type":1.5}]}`:                                            "items[0].type is 1.5",
		`{"account":2,"items":[{"type":1,"contents":[{"type":1,"quantity":0}]}]}`:         "items[0].contents[0].quantity is 0",
		`{"account":2,"wallets":[{"currency":1,"balance":-1}]}`:                           "wallets[0].balance is -1",
		`{"account":2,"wallets":[{"currency":1,"balance":9223372036854775808}]}`:          "balance is 9223372036854775808",
		`{"account":2,"wallets":[{"currency":1,"balance":1},{"currency":1,"balance":1}]}`: "wallets[1].currency is 1",
		`{"account":2,"items":[` + tooDeep + `]}`:                                         "depth 9",
		`{"account":2,"items":[` + tooLarge + `]}`:                                        "has 20001 items",
	} {
		err := Validate(NewJSONLinesSource(strings.NewReader("{\"account\":1}\n\n"+line)), &Totals{})
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("line %.80s: error %v, expected line 3 and %q", line, err, expected)
		}
	}
}

func TestSplitKeepsEveryItemInItsContainer(t *testing.T) {
	const tree = `{"type":1,"attributes":"AQID","contents":[{"type":2,"contents":[{"type":3,"attributes":"BA=="}]}]}`
	content := readAccounts(t, `{"account":1,"wallets":[{"currency":1,"balance":1}],"items":[`+strings.Repeat(tree+",", 9999)+tree+`]}`)[0].Content
	parts, err := splitContent(content)
	if err != nil || len(parts) < 2 {
		t.Fatalf("%d parts and error %v, expected several parts", len(parts), err)
	}
	joined := &meridianv1.ImportAccount{Items: &meridianv1.ItemColumns{}}
	for _, part := range parts {
		items, offset := joined.Items, uint32(len(joined.Items.Types))
		joined.Wallets = append(joined.Wallets, part.Wallets...)
		items.Types, items.Quantities = slices.Concat(items.Types, part.Items.Types), slices.Concat(items.Quantities, part.Items.Quantities)
		items.AttributeLengths = slices.Concat(items.AttributeLengths, part.Items.AttributeLengths)
		items.Attributes = slices.Concat(items.Attributes, part.Items.Attributes)
		for _, containerIndex := range part.Items.ContainerIndexes {
			items.ContainerIndexes = append(items.ContainerIndexes, containerIndex+min(1, containerIndex)*offset)
		}
	}
	if !joined.EqualVT(content) {
		t.Error("the joined parts differ from the account")
	}
}
