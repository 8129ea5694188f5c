package shard

import (
	"unsafe"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The kinds of the transactions that no command starts.
const (
	kindExpiry             = ".expiry"
	kindFreezeCancellation = ".freeze_cancellation"
	kindRevocation         = ".revocation"
)

// beginRecord returns the header that every shard stores for a transaction, in a record that the
// next call reuses.
func (s *sharedState) beginRecord(c *command.Command, transactionID uint64, timestamp int64) *meridianv1.TransactionRecord {
	record := &s.scratch.record
	*record = meridianv1.TransactionRecord{}
	record.Timestamp, record.TransactionId, record.Actor, record.Kind, record.Reason = timestamp, transactionID, c.Actor, c.Type.RecordKind(), c.Reason
	if c.Type == command.TypeTransaction {
		// The bytes of a logged command never change.
		record.Kind = unsafe.String(unsafe.SliceData(c.Kind), len(c.Kind))
	}
	if c.RequestID != (command.RequestID{}) {
		record.RequestId = c.RequestID[:]
	}
	return record
}

// beginCoordinatorRecord is beginRecord with the fields that only the actor's shard stores.
func (s *sharedState) beginCoordinatorRecord(c *command.Command, transactionID uint64, timestamp int64) *meridianv1.TransactionRecord {
	record := s.beginRecord(c, transactionID, timestamp)
	record.Metadata, record.Market, record.Commodity, record.Fingerprint = c.Metadata, c.Order.Market, c.Order.Commodity, c.Fingerprint
	if s.entryVersion >= command.EntryVersion7 {
		record.CredentialId = c.CredentialID
	}
	if len(c.Operator) > 0 {
		record.Operator = string(c.Operator)
	}
	if c.Type == command.TypeTransaction {
		record.RelatedAccounts = c.IDs
	}
	if c.Session != (command.Session{}) {
		s.scratch.session.Location, s.scratch.session.Incarnation = c.Session.Location, c.Session.Incarnation
		record.Session = &s.scratch.session
	}
	accounts, leaseCount := s.scratch.accounts[:0], 0
	for _, leg := range c.Legs {
		// The leg of a fee recipient has no effect in the history.
		if leg.Account != c.Actor && c.Type != command.TypeSetBookFees {
			accounts = append(accounts, leg.Account)
		}
		if leg.Epoch != 0 {
			if leaseCount == len(s.scratch.leases) {
				s.scratch.leases = append(s.scratch.leases, &meridianv1.Lease{})
			}
			s.scratch.leases[leaseCount].Account, s.scratch.leases[leaseCount].Epoch = leg.Account, leg.Epoch
			leaseCount++
		}
	}
	s.scratch.accounts = accounts
	record.OtherAccounts, record.Leases = accounts, s.scratch.leases[:leaseCount]
	return record
}

// recordEffects stores the effects in scratch, if there are any, as this shard's part of a transaction.
func (s *sharedState) recordEffects(c *command.Command, transactionID uint64, timestamp int64) {
	if effects := s.scratch.effects.Effects(); len(effects) > 0 {
		record := s.beginRecord(c, transactionID, timestamp)
		record.Effects = effects
		s.appendCommitRecord(record)
	}
}

// recordOwnTransaction stores the effects in scratch as a new transaction of the ledger itself.
func (s *sharedState) recordOwnTransaction(kind string) {
	s.scratch.record = meridianv1.TransactionRecord{
		Timestamp: s.clock.IssueTimestamp(), TransactionId: s.issueTransactionID(), Kind: kind, Effects: s.scratch.effects.Effects(),
	}
	s.history.Append(&s.scratch.record)
}
