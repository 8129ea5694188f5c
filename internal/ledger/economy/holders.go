package economy

import "github.com/dovetailforge/meridian/internal/ledger/command"

// Holder is a lease that was live when a command of another session, or of none, committed on its account.
type Holder struct {
	Account, Epoch uint64
	Session        command.Session
}

// GetHolders returns the holders of the last Commit, in a slice that the next one reuses.
func (e *Economy) GetHolders() []Holder { return e.committer.holders }

// listHolders precedes the changes of a commit, which may replace a lease.
func (m *committer) listHolders() {
	m.holders = m.holders[:0]
	for index := range m.plan.legs {
		if leased := m.plan.legs[index].account; leased.session != m.command.Session && leased.getLeaseStatus() != sessionRevoked {
			m.holders = append(m.holders, Holder{leased.id, leased.epoch, leased.session})
		}
	}
}
