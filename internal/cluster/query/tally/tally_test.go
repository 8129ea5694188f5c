package tally

import (
	"fmt"
	"math"
	"math/big"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

func TestInt128MatchesBigInteger(t *testing.T) {
	var total Int128
	expected := new(big.Int)
	for _, value := range []int64{math.MaxInt64, math.MaxInt64, 5, math.MinInt64, math.MinInt64, math.MinInt64, math.MinInt64, -9, 3} {
		total.Add(makeInt128(value))
		if expected.Add(expected, big.NewInt(value)); total.String() != expected.String() || expected.Sign() > 0 && convertBig(expected) != total {
			t.Fatalf("the total is %s, expected %s", total, expected)
		}
	}
}

func TestAccountChecks(t *testing.T) {
	for _, test := range []struct {
		name string
		// containers holds the container of the items 1, 2 and so on.
		containers []uint64
		quantity   int64
		expected   string
	}{
		{"depth 8", []uint64{2, 3, 4, 5, 6, 7, 8, 0}, 1, ""},
		{"depth 9", []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8}, 1, "item 9 of account 5 is in a cycle of containers, or deeper"},
		{"cycle", []uint64{2, 1}, 1, "item 1 of account 5 is in a cycle"},
		{"missing container", []uint64{0, 7}, 1, "item 2 of account 5 is inside item 7"},
		{"empty stack", []uint64{0}, 0, "item 1 of account 5 has quantity 0"},
	} {
		scanner := rowScanner{tally: New()}
		for index, container := range test.containers {
			scanner.addItem(5, economy.Item{ID: uint64(index + 1), Container: container, Type: 1, Quantity: test.quantity})
		}
		scanner.addWallet(6, 1, 1)
		if violations := scanner.tally.Violations; (len(violations) == 0) != (test.expected == "") || !strings.Contains(fmt.Sprint(violations), test.expected) {
			t.Errorf("%s: the violations are %q, expected %q", test.name, violations, test.expected)
		}
	}
}

func TestViolationsAreBoundedAndCounted(t *testing.T) {
	part, total := New(), New()
	scanner := rowScanner{tally: part}
	for account := range uint64(MaxViolationCount + 1) {
		scanner.addWallet(account+1, 1, -1)
	}
	encoded, err := part.Encode()
	for count := 0; count < 2 && err == nil; count++ {
		err = total.AddEncoded(encoded)
	}
	if err != nil || len(total.Violations) != MaxViolationCount || total.ViolationCount != 2*(MaxViolationCount+1) {
		t.Fatalf("the tally lists %d of %d violations, with error %v", len(total.Violations), total.ViolationCount, err)
	}
}
