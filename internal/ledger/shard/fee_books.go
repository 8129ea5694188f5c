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

// feeBookIndexer sends and answers those requests.
type feeBookIndexer struct {
	*sharedState
	fragments *fragmentTable
	splits    *splitter

	// nextSlot is the first slot whose books may be missing in their fee recipients' order indexes, or command.SlotCount.
	nextSlot command.Slot
	// indexedSlots holds the slots of the replies beyond nextSlot, sorted by First. They may overlap.
	indexedSlots []command.SlotRange
}

func (x *feeBookIndexer) hasAllFeeBooks() bool { return x.nextSlot == command.SlotCount }

// checkFeeBooks returns the reason why the shard cannot serve the read c yet, or nil.
func (x *feeBookIndexer) checkFeeBooks(c *command.Command) *meridianv1.Error {
	if x.hasAllFeeBooks() || !c.IncludesFeeBooks() {
		return nil
	}
	return newUnavailableError("shard %d needs the fee recipients of shard %d, once after an upgrade", x.id, x.slotMap.FindShard(x.nextSlot))
}

// checkFeeRecipient refuses a TypeSetBookFees that an earlier release compiled and left undecided. It has no leg on its
// recipient, whose shard may have asked for the fee books already. Its retry is compiled again.
func (x *feeBookIndexer) checkFeeRecipient(c *command.Command) *meridianv1.Error {
	if c.Type != command.TypeSetBookFees || x.entryVersion < command.EntryVersion4 {
		return nil
	}
	if fees := new(meridianv1.BookFees); fees.UnmarshalVT(c.Payload) == nil && fees.Recipient != c.Number {
		return newUnavailableError("the fees of book %d were submitted before an upgrade, without a leg on recipient %d", c.Order.Commodity, fees.Recipient)
	}
	return nil
}

// retryFeeBookRequest runs periodically, because a split or a restore can leave a request without a usable reply.
func (x *feeBookIndexer) retryFeeBookRequest() {
	if x.splits.isAnnounced && !x.hasAllFeeBooks() && x.checkSilence(x.slotMap.FindShard(x.nextSlot)) == nil {
		x.requestNextFeeBooks()
	}
}

// requestFeeBooks asks all remaining shards at once. requestNextFeeBooks repeats the requests that get no usable reply.
func (x *feeBookIndexer) requestFeeBooks() {
	for _, shardRange := range x.slotMap.Ranges {
		if shardRange.Shard != x.id && shardRange.Slots.First > x.nextSlot {
			x.sendFeeBookRequest(shardRange.Shard)
		}
	}
	x.requestNextFeeBooks()
}

func (x *feeBookIndexer) requestNextFeeBooks() {
	switch {
	case x.hasAllFeeBooks():
	case x.slots.Contains(x.nextSlot):
		reader := codec.NewReader(x.appendFeeBooks(nil, x.slots))
		x.handleFeeBookReply(&reader)
	default:
		x.sendFeeBookRequest(x.slotMap.FindShard(x.nextSlot))
	}
}

func (x *feeBookIndexer) sendFeeBookRequest(shard command.ShardID) {
	x.sendMessage(shard, appendSlotRange(x.beginMessage(messageFeeBookRequest, 0, 0), x.slots))
}

func appendSlotRange(buffer []byte, slots command.SlotRange) []byte {
	return appendUints(buffer, uint64(slots.First), uint64(slots.Last))
}

func readSlotRange(reader *codec.Reader) command.SlotRange {
	return command.SlotRange{First: command.Slot(reader.Uint()), Last: command.Slot(reader.Uint())}
}

func (x *feeBookIndexer) handleFeeBookRequest(source command.ShardID, reader *codec.Reader) {
	x.sendMessage(source, x.appendFeeBooks(x.beginMessage(messageFeeBookReply, 0, x.clock.Value()), readSlotRange(reader)))
}

// appendFeeBooks appends the content of a messageFeeBookReply for the accounts of accountSlots.
func (x *feeBookIndexer) appendFeeBooks(buffer []byte, accountSlots command.SlotRange) []byte {
	buffer = appendSlotRange(buffer, x.slots)
	var settlements []*command.Command
	for _, f := range x.fragments.byID.All() {
		if f.settlementShard != 0 {
			settlements = append(settlements, &f.command)
		}
	}
	for _, recipient := range x.market.ListFeeRecipients(accountSlots, settlements) {
		buffer = appendUints(buffer, recipient.Account, uint64(recipient.Book))
	}
	return buffer
}

// handleFeeBookReply accepts replies in any order, and ignores one whose slots all precede nextSlot.
func (x *feeBookIndexer) handleFeeBookReply(reader *codec.Reader) {
	bookSlots := readSlotRange(reader)
	if bookSlots.Last < x.nextSlot {
		return
	}
	for reader.Len() > 0 && reader.Err() == nil {
		if account, book := reader.Uint(), command.BookID(reader.Uint()); x.slots.Contains(command.AccountSlot(account)) {
			x.economy.AddFeeBook(account, book)
		}
	}
	index, _ := slices.BinarySearchFunc(x.indexedSlots, bookSlots, func(left, right command.SlotRange) int { return cmp.Compare(left.First, right.First) })
	x.indexedSlots = slices.Insert(x.indexedSlots, index, bookSlots)
	if bookSlots.First > x.nextSlot {
		return
	}
	for ; len(x.indexedSlots) > 0 && x.indexedSlots[0].First <= x.nextSlot; x.indexedSlots = x.indexedSlots[1:] {
		x.nextSlot = max(x.nextSlot, x.indexedSlots[0].Last+1)
	}
	x.requestNextFeeBooks()
}
