package catalog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

func decodeItemRules(t testing.TB, rules ...*meridianv1.ItemTypeRule) *Rules {
	decoded, err := Decode(codec.AppendProto(nil, &meridianv1.Catalog{Version: 1, ItemTypes: rules}))
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestRulesApplyToExactlyTheirRanges(t *testing.T) {
	rules := decodeItemRules(t,
		&meridianv1.ItemTypeRule{Type: 1, MaxStack: 5}, &meridianv1.ItemTypeRule{Type: 2, LastType: 4, MaxStack: 5},
		&meridianv1.ItemTypeRule{Type: 6, MaxStack: 5}, &meridianv1.ItemTypeRule{Type: 7, Transferable: new(false), Container: true},
		&meridianv1.ItemTypeRule{Type: math.MaxUint32, MaxStack: 5})
	stack := Rule{MaxStack: 5, IsDefined: true, IsTransferable: true}
	for itemType, expected := range map[uint32]Rule{
		1: stack, 2: stack, 4: stack, 5: undefinedRule, 6: stack, 7: {MaxStack: math.MaxInt64, IsDefined: true, IsContainer: true},
		8: undefinedRule, math.MaxUint32 - 1: undefinedRule, math.MaxUint32: stack,
	} {
		if actual := rules.FindItemRule(itemType); actual != expected {
			t.Errorf("type %d has %+v, expected %+v", itemType, actual, expected)
		}
	}
	if rule := rules.FindCurrencyRule(9); !rule.IsDefined || !rule.IsTransferable {
		t.Errorf("a catalog without currencies gives %+v, expected no restriction", rule)
	}
}

func TestRulesBeyondTheDirectTableAreFound(t *testing.T) {
	for _, distinctCount := range []uint32{3, 256, 1000} {
		var list []*meridianv1.ItemTypeRule
		for itemType := uint32(2); itemType < maxDirectID+1000; itemType += 2 {
			list = append(list, &meridianv1.ItemTypeRule{Type: itemType, MaxStack: int64(1 + itemType/2%distinctCount)})
		}
		rules := decodeItemRules(t, list...)
		for _, expected := range list {
			if rule := rules.FindItemRule(expected.Type); rule.MaxStack != expected.MaxStack || rules.FindItemRule(expected.Type+1).IsDefined {
				t.Fatalf("with %d distinct rules, type %d has %+v or the next one is defined, expected %v", distinctCount, expected.Type, rule, expected)
			}
		}
	}
}

func BenchmarkFindItemRule(b *testing.B) {
	for _, typeCount := range []uint32{100, 50_000} {
		var list []*meridianv1.ItemTypeRule
		for index := range typeCount {
			list = append(list, &meridianv1.ItemTypeRule{Type: index + 1, MaxStack: int64(1 + index%7)})
		}
		rules := decodeItemRules(b, list...)
		b.Run(fmt.Sprint(typeCount), func(b *testing.B) {
			for b.Loop() {
				rules.FindItemRule(1 + rand.Uint32N(typeCount))
			}
		})
	}
}
