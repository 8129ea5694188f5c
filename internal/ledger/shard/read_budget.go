package shard

import (
	"cmp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// maxViewBytes bounds the encoded account views of one read, those that one log entry makes, and those
// that undecided reads hold. A message with them fits a frame of the transport.
const maxViewBytes = 32 << 20

// readBudget counts the views of the logged reads. A read of a few hundred bytes can ask for 20 MiB,
// which every replica builds, and builds again when it replays the log. The counts are equal on all replicas.
type readBudget struct{ entryBytes, heldBytes int }

// checkReadBudget returns the reason why the shard must not evaluate the read transactionID now, or nil.
func (s *Shard) checkReadBudget(transactionID uint64) *meridianv1.Error {
	viewBytes := max(s.readBudget.entryBytes, s.readBudget.heldBytes)
	queuedBytes := s.channels.GetOutboxBytes(getCoordinator(transactionID))
	if viewBytes < maxViewBytes && queuedBytes <= maxOutboxBytes {
		return nil
	}
	return newOverloadedError("shard %d has %d bytes of read results, and %d bytes queued for the read's coordinator", s.id, viewBytes, queuedBytes)
}

// evaluateRead is economy.Evaluate within the read budget.
func (s *Shard) evaluateRead(f *fragment) (economy.Verdict, *meridianv1.Error) {
	if refusal := cmp.Or(s.checkFeeBooks(&f.command), s.checkReadBudget(f.id)); refusal != nil {
		return economy.VerdictNo, refusal
	}
	verdict, refusal := s.economy.Evaluate(&f.command, f.plan)
	viewBytes := f.plan.GetViewBytes()
	if s.readBudget.entryBytes += viewBytes; viewBytes > maxViewBytes {
		return economy.VerdictNo, newError(meridianv1.Code_CODE_CAPACITY_EXCEEDED,
			"the read's accounts on shard %d have %d bytes, the limit is %d", s.id, viewBytes, maxViewBytes)
	}
	if verdict == economy.VerdictYes {
		s.withholdAccountViews(f)
	}
	return verdict, refusal
}
