// Package tally sums a shard's rows and history records for the audit. Tallies add up: the sum over all
// shards at one timestamp balances, although no single shard's does.
package tally

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// MaxViolationCount bounds the violations whose text is kept.
const MaxViolationCount = 100

// Tally holds totals whose size depends on the number of item types and reasons, not of items.
type Tally struct {
	Currencies, ItemTypes Assets
	// HeldIDs summarizes the items that the accounts hold. LiveIDs summarizes those that were created and
	// not deleted. They are equal if each item has one holder, and otherwise with a probability of 2^-64.
	HeldIDs, LiveIDs                          Digest
	AccountCount, WalletCount, OpenOrderCount uint64
	Violations                                []string
	ViolationCount                            uint64
}

// Assets maps a currency or an item type to its totals.
type Assets map[uint32]*Asset

// Asset holds the totals of one currency or item type.
type Asset struct {
	Held, Escrow, MarketFees Int128
	// Reasons is keyed by the reason code.
	Reasons map[uint32]Supply
}

// Supply is what entered and left the economy.
type Supply struct{ Minted, Burned Int128 }

// Add adds other to s.
func (s *Supply) Add(other Supply) {
	s.Minted.Add(other.Minted)
	s.Burned.Add(other.Burned)
}

// Digest summarizes a multiset of item IDs.
type Digest economy.ItemDigest

// addID adds itemID count times.
func (d *Digest) addID(itemID uint64, count int64) {
	d.add(Digest{Count: count, HashSum: economy.HashItemID(itemID) * uint64(count)})
}

func (d *Digest) add(other Digest) {
	d.Count += other.Count
	d.HashSum += other.HashSum
}

// New returns an empty tally.
func New() *Tally { return &Tally{Currencies: Assets{}, ItemTypes: Assets{}} }

// getAsset returns the totals of id, which it adds if they are missing.
func (a Assets) getAsset(id uint32) *Asset {
	asset := a[id]
	if asset == nil {
		asset = &Asset{Reasons: map[uint32]Supply{}}
		a[id] = asset
	}
	return asset
}

func (a *Asset) addSupply(reason uint32, added Supply) {
	added.Add(a.Reasons[reason])
	a.Reasons[reason] = added
}

func (a Assets) add(other Assets) {
	for id, added := range other {
		asset := a.getAsset(id)
		asset.Held.Add(added.Held)
		asset.Escrow.Add(added.Escrow)
		asset.MarketFees.Add(added.MarketFees)
		for reason, supply := range added.Reasons {
			asset.addSupply(reason, supply)
		}
	}
}

// AddViolation records a failed check.
func (t *Tally) AddViolation(format string, arguments ...any) {
	if t.ViolationCount++; len(t.Violations) < MaxViolationCount {
		t.Violations = append(t.Violations, fmt.Sprintf(format, arguments...))
	}
}

// Encode returns the tally in the form that AddEncoded takes.
func (t *Tally) Encode() ([]byte, error) { return encodeTotals(t) }

func encodeTotals(totals any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(totals)
	return buffer.Bytes(), err
}

func decodeTotals[Totals any](encoded []byte) (totals Totals, err error) {
	if err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&totals); err != nil {
		err = fmt.Errorf("decoding a tally: %w", err)
	}
	return totals, err
}

// AddEncoded adds the tally that Encode returned to t.
func (t *Tally) AddEncoded(encoded []byte) error {
	other, err := decodeTotals[Tally](encoded)
	if err != nil {
		return err
	}
	t.Currencies.add(other.Currencies)
	t.ItemTypes.add(other.ItemTypes)
	t.HeldIDs.add(other.HeldIDs)
	t.LiveIDs.add(other.LiveIDs)
	t.AccountCount += other.AccountCount
	t.WalletCount += other.WalletCount
	t.OpenOrderCount += other.OpenOrderCount
	t.ViolationCount += other.ViolationCount
	t.Violations = append(t.Violations, other.Violations[:min(len(other.Violations), MaxViolationCount-len(t.Violations))]...)
	return nil
}
