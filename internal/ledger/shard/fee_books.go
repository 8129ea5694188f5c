package shard

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Before command.EntryVersion4, a fee schedule left no entry in its recipient's order index. A shard with state of an
// earlier version therefore asks each shard once for the books that pay fees to its accounts. Until
// the last has answered, it cannot tell which accounts those are, and refuses the reads that include fee books.

func (s *Shard) hasAllFeeBooks() bool { return s.nextFeeBookSlot == command.SlotCount }

// checkFeeBooks returns the reason why the shard cannot serve the read c yet, or nil.
func (s *Shard) checkFeeBooks(c *command.Command) *meridianv1.Error {
	if s.hasAllFeeBooks() || !c.IncludesFeeBooks() {
		return nil
	}
	return newUnavailableError("shard %d needs the fee recipients of shard %d, once after an upgrade", s.id, s.slotMap.FindShard(s.nextFeeBookSlot))
}

// checkFeeRecipient refuses a TypeSetBookFees that an earlier release compiled and left undecided. It has no leg on its
// recipient, whose shard may have asked for the fee books already. Its retry is compiled again.
func (s *Shard) checkFeeRecipient(c *command.Command) *meridianv1.Error {
	if c.Type != command.TypeSetBookFees || s.entryVersion < command.EntryVersion4 {
		return nil
	}
	if fees := new(meridianv1.BookFees); fees.UnmarshalVT(c.Payload) == nil && fees.Recipient != c.Number {
		return newUnavailableError("the fees of book %d were submitted before an upgrade, without a leg on recipient %d", c.Order.Commodity, fees.Recipient)
	}
	return nil
}

// retryFeeBookRequest runs periodically, because a split or a restore can leave a request without a usable reply.
func (s *Shard) retryFeeBookRequest() {
	if s.isAnnounced && !s.hasAllFeeBooks() && s.checkSilence(s.slotMap.FindShard(s.nextFeeBookSlot)) == nil {
		s.requestNextFeeBooks()
	}
}

// requestFeeBooks asks all remaining shards at once. requestNextFeeBooks repeats the requests that get no usable reply.
func (s *Shard) requestFeeBooks() {
	for _, shardRange := range s.slotMap.Ranges {
		if shardRange.Shard != s.id && shardRange.Slots.First > s.nextFeeBookSlot {
			s.sendFeeBookRequest(shardRange.Shard)
		}
	}
	s.requestNextFeeBooks()
}

func (s *Shard) requestNextFeeBooks() {
	switch {
	case s.hasAllFeeBooks():
	case s.slots.Contains(s.nextFeeBookSlot):
		reader := codec.NewReader(s.appendFeeBooks(nil, s.slots))
		s.handleFeeBookReply(&reader)
	default:
		s.sendFeeBookRequest(s.slotMap.FindShard(s.nextFeeBookSlot))
	}
}

func (s *Shard) sendFeeBookRequest(shard command.ShardID) {
	s.sendMessage(shard, appendSlotRange(s.beginMessage(messageFeeBookRequest, 0, 0), s.slots))
}

func appendSlotRange(buffer []byte, slots command.SlotRange) []byte {
	return appendUints(buffer, uint64(slots.First), uint64(slots.Last))
}

func readSlotRange(reader *codec.Reader) command.SlotRange {
	return command.SlotRange{First: command.Slot(reader.Uint()), Last: command.Slot(reader.Uint())}
}

func (s *Shard) handleFeeBookRequest(source command.ShardID, reader *codec.Reader) {
	s.sendMessage(source, s.appendFeeBooks(s.beginMessage(messageFeeBookReply, 0, s.clock.Value()), readSlotRange(reader)))
}

// appendFeeBooks appends the content of a messageFeeBookReply for the accounts of accountSlots.
func (s *Shard) appendFeeBooks(buffer []byte, accountSlots command.SlotRange) []byte {
	buffer = appendSlotRange(buffer, s.slots)
	var settlements []*command.Command
	for _, f := range s.fragments.All() {
		if f.settlementShard != 0 {
			settlements = append(settlements, &f.command)
		}
	}
	for _, recipient := range s.market.ListFeeRecipients(accountSlots, settlements) {
		buffer = appendUints(buffer, recipient.Account, uint64(recipient.Commodity))
	}
	return buffer
}

// handleFeeBookReply accepts replies in any order, and ignores one whose slots all precede nextFeeBookSlot.
func (s *Shard) handleFeeBookReply(reader *codec.Reader) {
	bookSlots := readSlotRange(reader)
	if bookSlots.Last < s.nextFeeBookSlot {
		return
	}
	for reader.Len() > 0 && reader.Err() == nil {
		if account, commodity := reader.Uint(), uint32(reader.Uint()); s.slots.Contains(command.AccountSlot(account)) {
			s.economy.AddFeeBook(account, commodity)
		}
	}
	index, _ := slices.BinarySearchFunc(s.indexedFeeBookSlots, bookSlots, func(left, right command.SlotRange) int { return cmp.Compare(left.First, right.First) })
	s.indexedFeeBookSlots = slices.Insert(s.indexedFeeBookSlots, index, bookSlots)
	if bookSlots.First > s.nextFeeBookSlot {
		return
	}
	for ; len(s.indexedFeeBookSlots) > 0 && s.indexedFeeBookSlots[0].First <= s.nextFeeBookSlot; s.indexedFeeBookSlots = s.indexedFeeBookSlots[1:] {
		s.nextFeeBookSlot = max(s.nextFeeBookSlot, s.indexedFeeBookSlots[0].Last+1)
	}
	s.requestNextFeeBooks()
}
