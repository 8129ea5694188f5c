package shard

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
)

// maxNotificationBytes is the size above which a Notification loses its Body. The reports of one settlement fit.
const maxNotificationBytes = 256 << 10

// Notification is what a transaction did to an account that another session leases, or the end of a session.
type Notification struct {
	Session command.Session
	Account uint64
	ordering.Position
	// Body is an encoded meridianv1.Notification, or empty if that was too large. It is valid only during the call of Config.Notify.
	Body []byte
}

// IsSessionEnd reports whether n says that every shard has confirmed the revocation of the location's sessions up to Session.
func (n *Notification) IsSessionEnd() bool { return n.Account == 0 }

// notifier makes the notifications of the entries. It has no replicated state, and every replica makes the same ones.
type notifier struct {
	// notify is Config.Notify.
	notify  func(Notification)
	message meridianv1.Notification
	effects []*meridianv1.Effect
	body    []byte
}

// appendCommitRecord stores the record that has the effects of the last economy.Economy.Commit, and notifies the holders of its accounts.
func (s *sharedState) appendCommitRecord(record *meridianv1.TransactionRecord) {
	s.history.Append(record)
	if holders := s.economy.GetHolders(); len(holders) > 0 && s.notifier.notify != nil {
		s.notifier.notifyHolders(holders, record)
	}
}

// notifyHolders notifies each of holders on whose account record has an effect.
func (n *notifier) notifyHolders(holders []economy.Holder, record *meridianv1.TransactionRecord) {
	n.effects = slices.DeleteFunc(append(n.effects[:0], record.Effects...), func(e *meridianv1.Effect) bool { return effect.IsOnBook(e.Type) })
	slices.SortStableFunc(n.effects, func(left, right *meridianv1.Effect) int { return cmp.Compare(left.Account, right.Account) })
	for _, holder := range holders {
		accountEffects := findAccountEffects(n.effects, holder.Account)
		if len(accountEffects) == 0 {
			continue
		}
		n.message = meridianv1.Notification{
			Account: holder.Account, Epoch: holder.Epoch, Timestamp: record.Timestamp, TransactionId: record.TransactionId, Actor: record.Actor,
			Kind: record.Kind, Reason: record.Reason, Effects: accountEffects,
			LeaseEnded: accountEffects[0].Type == meridianv1.EffectType_EFFECT_TYPE_LEASE_GRANTED,
		}
		added := Notification{Session: holder.Session, Account: holder.Account, Position: ordering.Position{Timestamp: record.Timestamp, TransactionID: record.TransactionId}}
		if sizeBytes := n.message.SizeVT(); sizeBytes <= maxNotificationBytes {
			n.body = slices.Grow(n.body[:0], sizeBytes)
			added.Body = n.body[:sizeBytes]
			// Only a message with a nested message of another library can fail to marshal.
			_, _ = n.message.MarshalToSizedBufferVT(added.Body)
		}
		n.notify(added)
	}
}

// findAccountEffects returns the effects on account among sorted, which is in account order.
func findAccountEffects(sorted []*meridianv1.Effect, account uint64) []*meridianv1.Effect {
	start, _ := slices.BinarySearchFunc(sorted, account, func(e *meridianv1.Effect, account uint64) int { return cmp.Compare(e.Account, account) })
	end := start
	for end < len(sorted) && sorted[end].Account == account {
		end++
	}
	return sorted[start:end]
}

// GetLiveIncarnations returns bounds of the live incarnation of location, which belongs to this shard: it is above ended and
// at most opened. No shard commits under the incarnations up to ended any more.
func (s *Shard) GetLiveIncarnations(location uint64) (ended, opened uint64) {
	state := s.sessions.findSession(location)
	if state == nil {
		return 0, 0
	}
	return state.getFencedIncarnation(), state.opened
}

// notifySessionEnd runs when every shard has confirmed the revocation of state. One shard's revocation is not enough,
// because the others may still commit under the session.
func (m *sessionManager) notifySessionEnd(state *session) {
	if ended := state.getFencedIncarnation(); ended != 0 && m.notifier.notify != nil {
		m.notifier.notify(Notification{Session: command.Session{Location: state.location, Incarnation: ended}, Position: ordering.Position{Timestamp: m.clock.Value()}})
	}
}
