package shard

import (
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// stateSection is one tagged part of the row at stateKey.
type stateSection struct {
	// tag is stored and never reused. A changed layout takes a new tag.
	tag uint64
	// append appends the content. A section without content is omitted, so a release that lacks the section
	// can open every state in which it is unused.
	append func(s *Shard, buffer []byte) []byte
	// read consumes the content. It is not called for an omitted section.
	read func(s *Shard, reader *codec.Reader)
	// inherit adds the content of a parent of a Merge to s, first that of the lower. Neither has an economy or a market.
	inherit func(s, parent *Shard)
}

// inheritNothing is stateSection.inherit for content that ends with a parent, or that CombineStates moves.
func inheritNothing(_, _ *Shard) {}

// unsectionedCount is the number of leading stateSections that stateFormatUnsectioned holds, without tags.
const unsectionedCount = 3

var stateSections = []stateSection{
	{
		tag:     1,
		append:  func(s *Shard, buffer []byte) []byte { return s.freezes.jobs.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.freezes.jobs.read(reader) },
		inherit: (*Shard).inheritFreezeJobs,
	},
	{
		tag:     2,
		append:  func(s *Shard, buffer []byte) []byte { return s.partialMessages.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.partialMessages.read(reader) },
		inherit: inheritNothing,
	},
	{tag: 3, append: (*Shard).appendUpgradeProgress, read: (*Shard).readUpgradeProgress, inherit: (*Shard).inheritUpgradeProgress},
	{
		tag:     4,
		append:  func(s *Shard, buffer []byte) []byte { return s.quotaShares.Append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.quotaShares.Read(reader) },
		inherit: (*Shard).inheritQuotaShares,
	},
	{
		tag:     10,
		append:  func(s *Shard, buffer []byte) []byte { return s.sessions.table.appendFenceProgress(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.sessions.table.readFenceProgress(reader, s.elapsedMs) },
		inherit: inheritNothing,
	},
	{
		tag:     11,
		append:  func(s *Shard, buffer []byte) []byte { return s.revokedCredentials.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.revokedCredentials.read(reader) },
		inherit: (*Shard).inheritRevocations,
	},
	{
		tag:     12,
		append:  func(s *Shard, buffer []byte) []byte { return s.sessions.batcher.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.sessions.batcher.read(reader) },
		inherit: func(s, _ *Shard) { s.sessions.batcher.isEnabled = true },
	},
	{
		tag:     20,
		append:  func(s *Shard, buffer []byte) []byte { return s.merges.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.merges.read(reader) },
		inherit: inheritNothing,
	},
	{
		tag:     30,
		append:  func(s *Shard, buffer []byte) []byte { return s.catalogs.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.catalogs.read(reader) },
		inherit: func(s, parent *Shard) { s.catalogs.mergeFrom(&parent.catalogs) },
	},
	{
		tag:     40,
		append:  func(s *Shard, buffer []byte) []byte { return s.loggedWork.append(buffer) },
		read:    func(s *Shard, reader *codec.Reader) { s.loggedWork.read(reader) },
		inherit: inheritNothing,
	},
}

func (s *Shard) appendSections(buffer []byte) []byte {
	for _, section := range stateSections {
		start, isEmpty := len(buffer), false
		buffer = codec.AppendSection(codec.AppendUint(buffer, section.tag), func(header []byte) []byte {
			extended := section.append(s, header)
			isEmpty = len(extended) == len(header)
			return extended
		})
		if isEmpty {
			buffer = buffer[:start]
		}
	}
	return buffer
}

// readSections consumes reader. An unknown tag is the state of a later release, and not damage.
func (s *Shard) readSections(reader *codec.Reader) error {
	for reader.Len() > 0 {
		tag, content := reader.Uint(), codec.NewReader(reader.Section())
		if reader.Err() != nil {
			break
		}
		index := slices.IndexFunc(stateSections, func(section stateSection) bool { return section.tag == tag })
		if index < 0 {
			return fmt.Errorf("state section %d is of a later release", tag)
		}
		if stateSections[index].read(s, &content); content.Err() != nil || content.Len() > 0 {
			return fmt.Errorf("state section %d: %w", tag, codec.ErrMalformed)
		}
	}
	return reader.Err()
}

// readUnsectioned reads the end of a state of stateFormatUnsectioned, which omits the trailing sections that are unused.
func (s *Shard) readUnsectioned(reader *codec.Reader) error {
	s.feeBooks.nextSlot = 0
	for _, section := range stateSections[:unsectionedCount] {
		if reader.Len() > 0 {
			section.read(s, reader)
		}
	}
	return reader.Err()
}

// appendUpgradeProgress appends the progress of the work that starts with the first entry of command.EntryVersion4.
func (s *Shard) appendUpgradeProgress(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendBool(buffer, s.splits.isAnnounced), uint64(s.feeBooks.nextSlot))
	for _, slots := range s.feeBooks.indexedSlots {
		buffer = appendSlotRange(buffer, slots)
	}
	return buffer
}

func (s *Shard) readUpgradeProgress(reader *codec.Reader) {
	s.splits.isAnnounced, s.feeBooks.nextSlot = reader.Bool(), 0
	if reader.Len() > 0 {
		s.feeBooks.nextSlot = command.Slot(reader.Uint())
	}
	for s.feeBooks.indexedSlots = s.feeBooks.indexedSlots[:0]; reader.Len() > 0; {
		s.feeBooks.indexedSlots = append(s.feeBooks.indexedSlots, readSlotRange(reader))
	}
}
