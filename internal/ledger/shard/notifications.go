package shard

import (
	"cmp"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
)

const (
	// maxNotificationBytes is the size above which a Notification loses its Body.
	maxNotificationBytes = 64 << 10
	// maxIdleNotificationBytes is the most capacity that an empty buffer of notifications keeps.
	maxIdleNotificationBytes = 256 << 10
)

// Notification is what a transaction did to an account that another session leases.
type Notification struct {
	Session command.Session
	// With Account 0, the location's sessions up to Session were revoked.
	Account uint64
	ordering.Position
	// Body is an encoded meridianv1.Notification, or empty if that was too large.
	Body []byte
}

// Append appends the encoding of n to buffer.
func (n *Notification) Append(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, n.Session.Location, n.Session.Incarnation, n.Account, n.TransactionID)
	return codec.AppendBytes(codec.AppendFixed64(buffer, uint64(n.Timestamp)), n.Body)
}

// ReadNotification returns a Notification whose Body aliases the data of reader.
func ReadNotification(reader *codec.Reader) Notification {
	n := Notification{Session: command.Session{Location: reader.Uint(), Incarnation: reader.Uint()}, Account: reader.Uint()}
	n.TransactionID, n.Timestamp, n.Body = reader.Uint(), int64(reader.Fixed64()), reader.Bytes()
	return n
}

// notifier makes the notifications of the entries. Only isEnabled is replicated state, but every replica has
// the same notifications, because a delta carries them.
type notifier struct {
	isEnabled bool
	// untaken holds the encoded notifications since TakeNotifications, and delta those since ResetDelta.
	untaken, delta []byte
	message        meridianv1.Notification
	effects        []*meridianv1.Effect
	body           []byte
}

// SetNotifying starts or stops the notifications, and the books' reports of what they settle. It is an input, for whose
// entry no delta may be made.
func (s *Shard) SetNotifying(isEnabled bool) {
	s.notifier.isEnabled = isEnabled
	s.propagateNotifying()
}

func (s *Shard) propagateNotifying() {
	s.economy.SetListsHolders(s.notifier.isEnabled)
	s.decider.SetReporting(s.notifier.isEnabled)
}

// IsNotifying returns the argument of the last SetNotifying.
func (s *Shard) IsNotifying() bool { return s.notifier.isEnabled }

// TakeNotifications returns the encoded notifications since the last call, in the order of their execution. They are
// valid until the next input or delta.
func (s *Shard) TakeNotifications() []byte {
	taken := s.notifier.untaken
	s.notifier.untaken = resetNotifications(taken)
	return taken
}

func resetNotifications(buffer []byte) []byte {
	if cap(buffer) > maxIdleNotificationBytes {
		return nil
	}
	return buffer[:0]
}

// GetLiveIncarnations returns bounds of the live incarnation of location: it is above revoked and at most opened.
func (s *Shard) GetLiveIncarnations(location uint64) (revoked, opened uint64) {
	if opened = math.MaxUint64; s.slots.Contains(command.AccountSlot(location)) {
		opened = s.economy.GetOpenedIncarnation(location)
	}
	return s.economy.GetRevokedIncarnation(location), opened
}

// notifyHolders follows economy.Commit, whose effects are in scratch. It overwrites the record in scratch.
func (s *Shard) notifyHolders(c *command.Command, transactionID uint64, timestamp int64) {
	if !s.notifier.isEnabled {
		return
	}
	if holders := s.economy.TakeHolders(); len(holders) > 0 {
		s.addAccountNotifications(c, s.beginRecord(c, transactionID, timestamp), holders)
	}
}

func (s *Shard) addAccountNotifications(c *command.Command, record *meridianv1.TransactionRecord, holders []economy.Holder) {
	n := &s.notifier
	n.effects = slices.DeleteFunc(append(n.effects[:0], s.scratch.effects.Effects()...), func(e *meridianv1.Effect) bool { return effect.IsOnBook(e.Type) })
	slices.SortStableFunc(n.effects, func(left, right *meridianv1.Effect) int { return cmp.Compare(left.Account, right.Account) })
	for _, holder := range holders {
		n.message = meridianv1.Notification{
			Account: holder.Account, Epoch: holder.Epoch, Timestamp: record.Timestamp, TransactionId: record.TransactionId, Actor: record.Actor,
			Kind: record.Kind, Reason: record.Reason, Effects: findAccountEffects(n.effects, holder.Account), LeaseEnded: c.Type == command.TypeCheckout,
		}
		n.body = codec.AppendProto(resetNotifications(n.body), &n.message)
		headerBytes := len(n.body)
		if n.body = s.appendReports(n.body, c, holder.Account, n.message.Effects); len(n.message.Effects) == 0 && len(n.body) == headerBytes {
			continue
		}
		added := Notification{Session: holder.Session, Account: holder.Account, Position: ordering.Position{Timestamp: record.Timestamp, TransactionID: record.TransactionId}}
		if len(n.body) <= maxNotificationBytes {
			added.Body = n.body
		}
		s.addNotification(&added)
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

// appendReports appends the fields of a meridianv1.Notification that a settlement with effects on account carries for it.
func (s *Shard) appendReports(body []byte, c *command.Command, account uint64, effects []*meridianv1.Effect) []byte {
	if c.Type != command.TypeSettlement {
		return body
	}
	for index := range c.Operations {
		if operation := &c.Operations[index]; operation.Account == account {
			body = s.decider.AppendSettledOrders(body, operation, effects)
		}
	}
	return body
}

func (s *Shard) notifyRevocation(location, incarnation uint64) {
	if s.notifier.isEnabled {
		s.addNotification(&Notification{Session: command.Session{Location: location, Incarnation: incarnation}, Position: ordering.Position{Timestamp: s.clock.Value()}})
	}
}

func (s *Shard) addNotification(added *Notification) {
	n, start := &s.notifier, len(s.notifier.untaken)
	if n.untaken = added.Append(n.untaken); s.delta.isRecording {
		n.delta = append(n.delta, n.untaken[start:]...)
	}
}
