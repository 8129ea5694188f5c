package shard

import (
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// A window ends after windowInputCount inputs or windowBytes, so that its state and the code fit a cache of 512 KiB that two threads share.
	windowInputCount = 16
	windowBytes      = 2 << 10
	// typicalOperationBytes estimates a command's number of operations from its size.
	typicalOperationBytes = 20
)

// Lookahead decodes the inputs of a log entry ahead of their execution, and loads the state that they
// will use into the CPU cache. It changes no result.
//
// An input reaches its state through a chain of pointers: a table slot, a fragment, the fragment's
// lists, another table slot, an account and its items. Almost every link is a cache miss, and executed
// in order they cannot overlap. Lookahead follows each link for a window of inputs before the next link.
type Lookahead struct {
	shard  *Shard
	inputs []input
	// The inputs before nextIndex are applied or skipped, and those before windowEnd are warm.
	nextIndex, windowEnd int
	// decoded is the fragment of the input that is being applied, until decodeFragment takes it.
	decoded *fragment
	// resumed and commands are scratch space: the window's pending fragments, and all its commands.
	resumed  []*fragment
	commands []*command.Command
}

// input is a command of the entry, or a message of one of its packets.
type input struct {
	data []byte
	// fragment holds the decoded command, if the input has one.
	fragment *fragment
	// subject is that of a message, and kind is 0 for a command.
	subject hashtable.ID
	kind    messageType
}

// Lookahead returns the shard's Lookahead. The caller may add the inputs of an entry before it applies them.
func (s *Shard) Lookahead() *Lookahead { return &s.lookahead }

// AddCommand adds an encoded command, which may be malformed.
func (l *Lookahead) AddCommand(encoded []byte) { l.inputs = append(l.inputs, input{data: encoded}) }

// AddPacket adds the messages of a channel packet, which may be malformed.
func (l *Lookahead) AddPacket(packet []byte) {
	l.shard.channels.Prefetch(packet)
	channel.VisitMessages(packet, func(message []byte) {
		reader := codec.NewReader(message)
		l.inputs = append(l.inputs, input{})
		added := &l.inputs[len(l.inputs)-1]
		added.data, added.kind, added.subject = message, messageType(reader.Byte()), hashtable.ID(reader.Uint())
	})
}

// advanceTo moves to the input that starts at data, past any that the shard has skipped as duplicates.
func (l *Lookahead) advanceTo(data []byte) {
	for l.discardDecoded(); l.nextIndex < len(l.inputs); l.discardDecoded() {
		next := &l.inputs[l.nextIndex]
		isMatch := unsafe.SliceData(next.data) == unsafe.SliceData(data) && len(next.data) == len(data)
		if isMatch && l.nextIndex >= l.windowEnd {
			l.prefetchWindow()
		}
		if l.decoded, l.nextIndex = next.fragment, l.nextIndex+1; isMatch {
			return
		}
	}
}

func (l *Lookahead) discardDecoded() {
	if l.decoded != nil {
		l.shard.fragments.freeFragment(l.decoded)
		l.decoded = nil
	}
}

// reset forgets the inputs of an entry.
func (l *Lookahead) reset() {
	l.discardDecoded()
	clear(l.inputs)
	l.inputs, l.nextIndex, l.windowEnd = l.inputs[:0], 0, 0
}

// decodeFragment returns a new fragment with the command of the input that is being applied.
func (l *Lookahead) decodeFragment(encoded []byte) (*fragment, error) {
	if f := l.decoded; f != nil {
		l.decoded = nil
		return f, nil
	}
	f := l.shard.fragments.allocateFragment(len(encoded))
	return f, f.decode(encoded)
}

// getCommand returns the encoded command of an input that starts a fragment.
func (i *input) getCommand() []byte {
	reader := codec.NewReader(i.data)
	if i.kind != 0 {
		readMessageHeader(&reader)
	}
	switch i.kind {
	case messagePrepare, messagePrepareDecision:
		readPrepareHeader(&reader)
	case messageHandoff, messageActionHandoff:
		readHandoffHeader(i.kind, &reader)
	default:
		// The input is a command.
	}
	return reader.Rest()
}

func (l *Lookahead) prefetchWindow() {
	s, window := l.shard, l.selectWindow()
	for index := range window {
		next := &window[index]
		if next.kind == 0 || messageRoles[next.kind] == startsFragment {
			next.fragment = s.fragments.allocateFragment(len(next.data))
			cpucache.Prefetch(next.fragment)
		}
		if next.kind != 0 {
			s.fragments.byID.Prefetch(next.subject)
		}
	}
	l.resumed, l.commands = l.resumed[:0], l.commands[:0]
	for index := range window {
		next := &window[index]
		switch f := next.fragment; {
		case f != nil:
			f.prefetchLists(len(next.data) / typicalOperationBytes)
		case index > 0 && window[index-1].subject == next.subject:
			// A vote usually follows the proposal of the same transaction.
		default:
			if f = s.fragments.byID.Get(next.subject); f != nil {
				cpucache.Prefetch(f)
				l.resumed = append(l.resumed, f)
			}
		}
	}
	for _, f := range l.resumed {
		if f.prefetchLists(len(f.command.Operations)); f.plan != nil {
			cpucache.Prefetch(f.plan)
		}
		cpucache.PrefetchSlice(f.command.Kind)
	}
	l.decodeCommands(window)
	for _, f := range l.resumed {
		if f.plan != nil {
			f.plan.Prefetch()
		}
		if s.isCoordinator(f) {
			s.prefetchRequest(&f.command)
		}
		l.addCommand(&f.command)
	}
	s.history.PrefetchTail(len(l.commands))
	l.PrefetchCommands(l.commands)
	for _, f := range l.resumed {
		s.fragments.queues.PrefetchEntry(&f.entry)
	}
}

func (l *Lookahead) selectWindow() []input {
	maxEnd, sizeBytes := min(len(l.inputs), l.nextIndex+windowInputCount), 0
	for l.windowEnd = l.nextIndex; l.windowEnd < maxEnd && sizeBytes < windowBytes; l.windowEnd++ {
		sizeBytes += len(l.inputs[l.windowEnd].data)
	}
	return l.inputs[l.nextIndex:l.windowEnd]
}

func (l *Lookahead) decodeCommands(window []input) {
	s, transactionCount := l.shard, l.shard.transactionCount
	for index := range window {
		next := &window[index]
		f := next.fragment
		if f == nil {
			continue
		}
		if f.decode(next.getCommand()) != nil {
			s.fragments.freeFragment(f)
			next.fragment = nil
			continue
		}
		if c := &f.command; next.kind == 0 && (c.Type.IsAction() || c.Type == command.TypeRead) {
			s.prefetchRequest(c)
			if transactionCount++; len(c.Legs) > 1 || c.UsesBook() {
				s.fragments.byID.Prefetch(hashtable.ID(s.makeTransactionID(transactionCount)))
			}
		}
		l.addCommand(&f.command)
	}
}

func (s *Shard) prefetchRequest(c *command.Command) {
	s.fragments.attempts.Prefetch(getRequestKey(c))
	s.history.PrefetchRequest(c.Actor, c.RequestID)
}

func (l *Lookahead) addCommand(c *command.Command) {
	l.commands = append(l.commands, c)
	for _, leg := range c.Legs {
		if l.shard.slots.Contains(command.AccountSlot(leg.Account)) {
			l.shard.fragments.queues.Prefetch(leg.Account)
		}
	}
}

// PrefetchCommands starts to load the local accounts and books of commands.
func (l *Lookahead) PrefetchCommands(commands []*command.Command) {
	l.shard.market.Prefetch(commands)
	l.shard.economy.Prefetch(commands)
}
