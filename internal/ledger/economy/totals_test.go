package economy

import (
	"math/big"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

type asset struct {
	isMoney bool
	id      uint32
}

// totals audits stored rows: holdings, plus what went to the market, must equal minted minus burned.
type totals struct {
	differences map[asset]*big.Int
	digest      ItemDigest
}

func newTotals() *totals { return &totals{differences: map[asset]*big.Int{}} }

func (s *totals) add(key asset, amount *big.Int) {
	if s.differences[key] == nil {
		s.differences[key] = new(big.Int)
	}
	s.differences[key].Add(s.differences[key], amount)
}

func (s *totals) addMarketEffects(effects []*meridianv1.Effect) {
	for _, added := range effects {
		switch added.Type {
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET:
			s.add(asset{true, added.Currency}, big.NewInt(added.Amount))
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
			s.add(asset{true, added.Currency}, big.NewInt(-added.Amount))
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:
			s.add(asset{false, added.ItemType}, big.NewInt(added.Quantity))
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
			s.add(asset{false, added.ItemType}, big.NewInt(-added.Quantity))
		}
	}
}

func (s *totals) addRows(t *testing.T, reader rows.Reader, slots command.SlotRange, visitItem func(uint64, Item)) {
	t.Helper()
	err := ScanRows(reader, slots, Visitor{
		Wallet: func(_ uint64, currency uint32, balance int64) { s.add(asset{true, currency}, big.NewInt(balance)) },
		Item: func(account uint64, item Item) {
			s.add(asset{false, item.Type}, big.NewInt(item.Quantity))
			s.digest.Count, s.digest.HashSum = s.digest.Count+1, s.digest.HashSum+HashItemID(item.ID)
			visitItem(account, item)
		},
		Supply: func(supply Supply) {
			s.add(asset{supply.IsMoney, supply.Asset}, new(big.Int).Sub(supply.Burned.Big(), supply.Minted.Big()))
		},
		Digest: func(digest ItemDigest) {
			s.digest.Count, s.digest.HashSum = s.digest.Count-digest.Count, s.digest.HashSum-digest.HashSum
		},
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (s *totals) assertBalanced(t *testing.T) {
	t.Helper()
	for key, difference := range s.differences {
		if difference.Sign() != 0 {
			t.Errorf("%+v: holdings exceed the supply by %v", key, difference)
		}
	}
	if s.digest != (ItemDigest{}) {
		t.Errorf("the stored items differ from the digest by %+v", s.digest)
	}
}
