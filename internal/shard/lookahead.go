package shard

import (
	"github.com/dovetailforge/meridian/internal/channel"
	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/cpucache"
	"github.com/dovetailforge/meridian/internal/hashtable"
)

// maxLookaheadCount bounds the accounts and the fragments of one lookahead, so that they fit a core's cache.
const maxLookaheadCount = 96

// Lookahead loads into the CPU cache the state that the next few inputs will use. It changes no result.
//
// An input reaches its state through a chain of pointers: a table slot, a fragment, the fragment's
// lists, another table slot, an account and its items. Almost every link is a cache miss, and executed
// in order they cannot overlap. Lookahead follows each link for all the inputs before the next link.
type Lookahead struct {
	shard          *Shard
	accountIDs     []uint64
	transactionIDs []hashtable.ID
	fragments      []*fragment
}

// Lookahead returns the shard's Lookahead.
func (s *Shard) Lookahead() *Lookahead { return &s.lookahead }

// IsFull reports whether the caller should call Warm and apply the inputs before it adds more.
func (l *Lookahead) IsFull() bool {
	return len(l.accountIDs)+len(l.transactionIDs) >= maxLookaheadCount/2
}

// AddCommand adds an encoded command, which may be malformed.
func (l *Lookahead) AddCommand(encoded []byte) {
	command.VisitLegAccounts(encoded, l.addAccount)
}

func (l *Lookahead) addAccount(account uint64) {
	if len(l.accountIDs) < maxLookaheadCount && l.shard.slots.Contains(command.AccountSlot(account)) {
		l.accountIDs = append(l.accountIDs, account)
		l.shard.queues.Warm(account)
	}
}

// AddPacket adds the messages of a channel packet, which may be malformed.
func (l *Lookahead) AddPacket(packet []byte) {
	channel.VisitMessages(packet, func(message []byte) bool {
		reader := codec.NewReader(message)
		kind, subject, _ := messageType(reader.Byte()), hashtable.ID(reader.Uint()), reader.Fixed64()
		switch kind {
		case messagePrepare:
			readPrepareHeader(&reader)
			l.AddCommand(reader.Rest())
		case messageProposal, messageSequence, messageVoteYes, messageCommit, messageOutcome:
			// A vote usually follows the proposal of the same transaction.
			if last := len(l.transactionIDs) - 1; last < 0 || l.transactionIDs[last] != subject {
				l.shard.fragments.Prefetch(subject)
				l.transactionIDs = append(l.transactionIDs, subject)
			}
		}
		return len(l.transactionIDs) < maxLookaheadCount
	})
}

// Warm starts to load the state of the added inputs, and forgets them.
func (l *Lookahead) Warm() {
	for _, id := range l.transactionIDs {
		if f := l.shard.fragments.Get(id); f != nil {
			cpucache.Prefetch(f)
			l.fragments = append(l.fragments, f)
		}
	}
	for _, f := range l.fragments {
		cpucache.PrefetchSlice(f.entry.Legs)
		cpucache.PrefetchSlice(f.participants)
		cpucache.PrefetchSlice(f.command.Legs)
		cpucache.PrefetchSlice(f.command.Operations)
		cpucache.PrefetchSlice(f.command.Kind)
		f.plan.Warm()
	}
	for _, f := range l.fragments {
		for _, leg := range f.entry.Legs {
			l.addAccount(leg.Account)
		}
	}
	l.warmAccounts(true)
	l.transactionIDs, l.fragments = l.transactionIDs[:0], l.fragments[:0]
}

// WarmForReads is Warm after only reads were added. Most of them need no item.
func (l *Lookahead) WarmForReads() { l.warmAccounts(false) }

func (l *Lookahead) warmAccounts(withItems bool) {
	l.shard.economy.WarmAccounts(l.accountIDs, withItems)
	l.accountIDs = l.accountIDs[:0]
}
