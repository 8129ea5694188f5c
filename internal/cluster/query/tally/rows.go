package tally

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/market"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// rowScanner adds the rows of one snapshot to a tally, and checks each account by itself.
type rowScanner struct {
	tally   *Tally
	account uint64
	// items holds those of account. hasContents is true if one of them is in a container.
	items       []containedItem
	hasContents bool
}

type containedItem struct{ id, container uint64 }

// AddRows adds the accounts and books of slots, and the shard's supply counters. A row that cannot be
// decoded is a violation.
func (t *Tally) AddRows(reader rows.Reader, slots command.SlotRange) {
	scanner := rowScanner{tally: t}
	err := economy.ScanRows(reader, slots, economy.Visitor{
		Wallet: scanner.addWallet,
		Item:   scanner.addItem,
		Supply: t.addSupplyCounter,
		Digest: func(digest economy.ItemDigest) { t.LiveIDs.add(Digest(digest)) },
	})
	scanner.checkContainers()
	if err = errors.Join(err, market.ScanRows(reader, slots, t.addBook)); err != nil {
		t.AddViolation("the rows of slots %d to %d are malformed: %v", slots.First, slots.Last, err)
	}
}

func (t *Tally) addSupplyCounter(counter economy.Supply) {
	assets := t.ItemTypes
	if counter.IsMoney {
		assets = t.Currencies
	}
	assets.getAsset(counter.Asset).addSupply(counter.Reason, Supply{Minted: Int128(counter.Minted), Burned: Int128(counter.Burned)})
}

func (t *Tally) addBook(book market.BookTotals) {
	t.OpenOrderCount += uint64(book.OpenOrderCount)
	t.addEscrow(book.Commodity, convertBig(book.EscrowMoney), convertBig(book.EscrowQuantity))
	t.addEscrow(book.Commodity, convertBig(book.PayableMoney), convertBig(book.PayableQuantity))
	t.Currencies.getAsset(command.MarketCurrency).MarketFees.Add(convertBig(book.BurnedFees))
}

func (s *rowScanner) selectAccount(account uint64) {
	if account != s.account {
		s.checkContainers()
		s.account, s.items, s.hasContents = account, s.items[:0], false
		s.tally.AccountCount++
	}
}

func (s *rowScanner) addWallet(account uint64, currency uint32, balance int64) {
	s.selectAccount(account)
	if balance < 0 {
		s.tally.AddViolation("account %d has balance %d in currency %d", account, balance, currency)
	}
	s.tally.WalletCount++
	s.tally.Currencies.getAsset(currency).Held.Add(makeInt128(balance))
}

func (s *rowScanner) addItem(account uint64, item economy.Item) {
	s.selectAccount(account)
	if item.Quantity <= 0 {
		s.tally.AddViolation("item %d of account %d has quantity %d", item.ID, account, item.Quantity)
	}
	s.tally.HeldIDs.addID(item.ID, 1)
	s.tally.ItemTypes.getAsset(item.Type).Held.Add(makeInt128(item.Quantity))
	s.items, s.hasContents = append(s.items, containedItem{item.ID, item.Container}), s.hasContents || item.Container != 0
}

// checkContainers checks that the account's items form trees of the allowed depth.
func (s *rowScanner) checkContainers() {
	if !s.hasContents {
		return
	}
	slices.SortFunc(s.items, func(left, right containedItem) int { return cmp.Compare(left.id, right.id) })
	// An item that came back before its departure was applied has two rows. Its former contents are then
	// still here, at depths that mean nothing. A true duplicate fails the comparison of the digests.
	rowCount := len(s.items)
	s.items = slices.CompactFunc(s.items, func(left, right containedItem) bool { return left.id == right.id })
	for _, item := range s.items {
		container := item.container
		for depth := 1; container != 0 && depth < command.MaxContainerDepth; depth++ {
			index, isFound := slices.BinarySearchFunc(s.items, container, func(found containedItem, id uint64) int { return cmp.Compare(found.id, id) })
			if !isFound {
				s.tally.AddViolation("item %d of account %d is inside item %d, which the account does not hold", item.id, s.account, container)
				container = 0
				break
			}
			container = s.items[index].container
		}
		if container != 0 && len(s.items) == rowCount {
			s.tally.AddViolation("item %d of account %d is in a cycle of containers, or deeper than %d", item.id, s.account, command.MaxContainerDepth)
		}
	}
}
