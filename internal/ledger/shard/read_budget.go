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
type readBudget struct {
	*sharedState
	reads    *readResponder
	feeBooks *feeBookIndexer

	entryBytes, heldBytes int
}

// checkReadBudget returns the reason why the shard must not evaluate the read transactionID now, or nil.
func (b *readBudget) checkReadBudget(transactionID uint64) *meridianv1.Error {
	viewBytes := max(b.entryBytes, b.heldBytes)
	queuedBytes := b.channels.GetOutboxBytes(getCoordinator(transactionID))
	if viewBytes < maxViewBytes && queuedBytes <= maxOutboxBytes {
		return nil
	}
	return newOverloadedError("shard %d has %d bytes of read results, and %d bytes queued for the read's coordinator", b.id, viewBytes, queuedBytes)
}

// evaluateRead is economy.Evaluate within the read budget.
func (b *readBudget) evaluateRead(f *fragment) (economy.Verdict, *meridianv1.Error) {
	if refusal := cmp.Or(b.feeBooks.checkFeeBooks(&f.command), b.checkReadBudget(f.id)); refusal != nil {
		return economy.VerdictNo, refusal
	}
	verdict, refusal := b.economy.Evaluate(&f.command, f.plan)
	viewBytes := f.plan.GetViewBytes()
	if b.entryBytes += viewBytes; viewBytes > maxViewBytes {
		return economy.VerdictNo, newError(meridianv1.Code_CODE_CAPACITY_EXCEEDED,
			"the read's accounts on shard %d have %d bytes, the limit is %d", b.id, viewBytes, maxViewBytes)
	}
	if verdict == economy.VerdictYes {
		b.reads.withholdAccountViews(f)
	}
	return verdict, refusal
}
