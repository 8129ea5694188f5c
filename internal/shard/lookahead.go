package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/channel"
	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/cpucache"
	"github.com/dovetailforge/meridian/internal/economy"
	"github.com/dovetailforge/meridian/internal/hashtable"
)

const (
	// maxLookaheadCount bounds the accounts and the fragments of one lookahead, so that they fit a core's cache.
	maxLookaheadCount = 96
	// warmFreeFragmentCount is the number of free fragments that an entry is expected to allocate.
	warmFreeFragmentCount = 4
)

// Lookahead loads into the CPU cache the state that the next few inputs will use. It changes no result.
//
// An input reaches its state through a chain of pointers: a table slot, a fragment, the fragment's
// lists, another table slot, an account and its items. Almost every link is a cache miss, and executed
// in order they cannot overlap. Lookahead follows each link for all the inputs before the next link.
type Lookahead struct {
	shard          *Shard
	accounts       []economy.AccountUse
	legs           []command.Leg
	transactionIDs []hashtable.ID
	fragments      []*fragment
}

// Lookahead returns the shard's Lookahead.
func (s *Shard) Lookahead() *Lookahead { return &s.lookahead }

// IsFull reports whether the caller should call Warm and apply the inputs before it adds more.
func (l *Lookahead) IsFull() bool {
	return len(l.accounts)+len(l.transactionIDs) >= maxLookaheadCount/2
}

// BeginEntry starts to load the state that nearly every input uses. The shard has not run since the
// previous entry, perhaps on another core.
func (l *Lookahead) BeginEntry() {
	s := l.shard
	cpucache.Prefetch(s)
	s.fragments.PrefetchIfSmall()
	s.attempts.PrefetchIfSmall()
	s.queues.Warm()
	s.economy.Warm()
	s.scratch.effects.Warm()
	recentFragments := s.freeFragments[max(0, len(s.freeFragments)-warmFreeFragmentCount):]
	for _, f := range recentFragments {
		cpucache.Prefetch(f)
	}
	for _, f := range recentFragments {
		f.warmLists()
	}
}

// AddCommand adds an encoded command, which may be malformed. One that has a participant is not
// evaluated before that shard's proposal arrives.
func (l *Lookahead) AddCommand(encoded []byte) {
	l.legs = command.PeekLegs(encoded, l.legs[:0])
	if slices.ContainsFunc(l.legs, func(leg command.Leg) bool { return !l.isLocal(leg.Account) }) {
		return
	}
	for _, leg := range l.legs {
		l.addAccount(leg.Account, true)
	}
}

// AddRead adds an encoded read of one account or book. Most reads need no item.
func (l *Lookahead) AddRead(encoded []byte) { l.addAccount(command.PeekHeader(encoded).Actor, false) }

func (l *Lookahead) isLocal(account uint64) bool {
	return l.shard.slots.Contains(command.AccountSlot(account))
}

func (l *Lookahead) addAccount(account uint64, usesItems bool) {
	if account != 0 && len(l.accounts) < maxLookaheadCount && l.isLocal(account) {
		l.accounts = append(l.accounts, economy.AccountUse{ID: account, UsesItems: usesItems})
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
			l.legs = command.PeekLegs(reader.Rest(), l.legs[:0])
			for _, leg := range l.legs {
				l.addAccount(leg.Account, !leg.Deposit)
			}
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
		f.warmLists()
	}
	for _, f := range l.fragments {
		usesItems := !f.reserved || f.plan.ChangesItems()
		for _, leg := range f.entry.Legs {
			l.addAccount(leg.Account, usesItems)
		}
	}
	l.shard.economy.WarmAccounts(l.accounts)
	l.accounts, l.transactionIDs, l.fragments = l.accounts[:0], l.transactionIDs[:0], l.fragments[:0]
}

func (f *fragment) warmLists() {
	cpucache.PrefetchCapacity(f.entry.Legs)
	cpucache.PrefetchCapacity(f.participants)
	cpucache.PrefetchCapacity(f.command.Legs)
	cpucache.PrefetchCapacity(f.command.Operations)
	cpucache.PrefetchSlice(f.command.Kind)
	f.plan.Warm()
}
