package shard

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// bookChangeType starts each change of the market in a delta. A follower repeats the leader's call, because
// matching costs little beside the changes of a book's lists and indexes.
type bookChangeType byte

const (
	// bookChangeExecute holds a command, its entry version, its transaction ID, its timestamp and its credit limit.
	bookChangeExecute bookChangeType = 1
	// bookChangeSettle holds a settlement and the money that each of its operations delivered.
	bookChangeSettle bookChangeType = 2
	// bookChangeExpire holds a wall time.
	bookChangeExpire bookChangeType = 3
	bookChangeRetry  bookChangeType = 4
	// bookChangeExpireBook holds a commodity, a timestamp and a limit.
	bookChangeExpireBook bookChangeType = 5
	// bookChangeClose holds a commodity and an order ID.
	bookChangeClose bookChangeType = 6
	// bookChangeCheck holds a commodity.
	bookChangeCheck bookChangeType = 7
	// bookChangeSetAside holds a settlement and accounts.
	bookChangeSetAside bookChangeType = 8
)

// bookWindowCount is the number of changes whose books are loaded into the CPU cache together.
const bookWindowCount = 16

// recordBookChange records a call that changed the market, with its encoded command and its numbers.
func (s *Shard) recordBookChange(kind bookChangeType, encoded []byte, numbers ...int64) {
	if !s.delta.isRecording {
		return
	}
	s.delta.books = codec.AppendSection(codec.AppendBytes(append(s.delta.books, byte(kind)), encoded), func(buffer []byte) []byte {
		for _, number := range numbers {
			buffer = codec.AppendUint(buffer, uint64(number))
		}
		return buffer
	})
}

type bookChange struct {
	kind     bookChangeType
	fragment *fragment
	numbers  codec.Reader
}

func (s *Shard) applyBookDelta(delta []byte) error {
	reader := codec.NewReader(delta)
	changes, commands := make([]bookChange, 0, bookWindowCount), make([]*command.Command, 0, bookWindowCount)
	for ; reader.Len() > 0; changes, commands = changes[:0], commands[:0] {
		for len(changes) < bookWindowCount && reader.Len() > 0 {
			kind, encoded, f := bookChangeType(reader.Byte()), reader.Bytes(), s.allocateFragment()
			if len(encoded) > 0 && f.decode(encoded) != nil {
				return codec.ErrMalformed
			}
			changes, commands = append(changes, bookChange{kind, f, codec.NewReader(reader.Section())}), append(commands, &f.command)
		}
		s.market.Prefetch(commands)
		for index := range changes {
			if err := s.applyBookChange(&changes[index]); err != nil {
				return err
			}
			s.freeFragment(changes[index].fragment)
		}
	}
	return reader.Err()
}

func (s *Shard) applyBookChange(change *bookChange) error {
	c, numbers := &change.fragment.command, &change.numbers
	s.scratch.effects.Reset()
	switch change.kind {
	case bookChangeExecute:
		s.market.SetEntryVersion(byte(numbers.Uint()))
		if refusal := s.executeOnBook(change.fragment, numbers.Uint(), int64(numbers.Uint()), int64(numbers.Uint())); refusal != nil {
			return fmt.Errorf("the book of commodity %d rejects a command that the leader committed: %s", c.Order.Commodity, refusal.Message)
		}
	case bookChangeSettle:
		s.scratch.amounts = s.scratch.amounts[:0]
		for range c.Operations {
			s.scratch.amounts = append(s.scratch.amounts, int64(numbers.Uint()))
		}
		s.market.CommitSettlement(c, s.scratch.amounts, &s.scratch.effects)
	case bookChangeExpire:
		s.market.ExpireOrders(int64(numbers.Uint()), &s.scratch.effects)
	case bookChangeExpireBook:
		s.market.ExpireBookOrders(uint32(numbers.Uint()), int64(numbers.Uint()), int(numbers.Uint()), &s.scratch.effects)
	case bookChangeClose:
		s.market.CloseOrder(uint32(numbers.Uint()), numbers.Uint(), &s.scratch.effects)
	case bookChangeCheck:
		s.market.MarkChecked(uint32(numbers.Uint()))
	case bookChangeSetAside:
		s.market.SetPayablesAside(c, readAccounts(numbers))
	case bookChangeRetry:
		s.market.RetryPayables()
	default:
		return codec.ErrMalformed
	}
	return numbers.Err()
}
