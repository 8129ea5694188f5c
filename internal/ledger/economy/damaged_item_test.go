package economy

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestLimitActionUsesADamagedItem(t *testing.T) {
	s := newTestShard(t, allSlots)
	itemID := s.mint(alice, 0)
	s.TakeDigest()
	s.FlipBits(DamagedItemVersion)
	var violation error
	defer func() {
		if value := recover(); value != nil {
			if _, isDamage := value.(rows.MemoryDamage); !isDamage {
				panic(value)
			}
		}
		knownissue.ExpectFailure(t, violation)
	}()
	s.mustRun(newTransaction(makeMove(alice, itemID, bob, 0)))
	violation = errors.New("the move of an item with a flipped bit has committed")
}
