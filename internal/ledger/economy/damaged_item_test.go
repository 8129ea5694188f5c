package economy

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

func TestNoActionUsesADamagedItem(t *testing.T) {
	s := newTestShard(t, allSlots)
	itemID := s.mint(alice, 0)
	s.TakeDigest()
	s.FlipBits(DamagedItemRecord)
	expectMemoryDamage(t, func() { s.run(newTransaction(makeMove(alice, itemID, bob, 0))) })
}

func TestDamagedIDsHideNoItem(t *testing.T) {
	for name, damage := range map[string]func(content *paged.Slot, containerID uint64) *command.Command{
		"item ID": func(content *paged.Slot, _ uint64) *command.Command {
			content.Key.High--
			return newTransaction(makeBurn(alice, content.Key.High+1, 0))
		},
		"container ID": func(content *paged.Slot, containerID uint64) *command.Command {
			content.Key.Low ^= 1 << 20
			return newTransaction(makeMove(alice, containerID, bob, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, allSlots)
			containerID := s.mint(alice, 0)
			s.mint(alice, 0)
			s.mint(alice, containerID)
			s.TakeDigest()
			use := damage(&s.getAccount(alice).getItems().LastPage()[2], containerID)
			expectMemoryDamage(t, func() { s.run(use) })
		})
	}
}

func TestNoActionUsesADamagedWalletOfAnotherCurrency(t *testing.T) {
	s := newTestShard(t, allSlots)
	mint := makeMintMoney(alice, 5)
	mint.Asset = command.MarketCurrency + 1
	s.mustRun(newTransaction(mint))
	s.TakeDigest()
	s.getAccount(alice).getIndex().FlipVersionBit(false)
	expectMemoryDamage(t, func() { s.run(newTransaction(mint)) })
}
