package economy

import "github.com/dovetailforge/meridian/internal/ledger/command"

// Holder is a lease that was live when a command of another session, or of none, committed on its account.
type Holder struct {
	Account, Epoch uint64
	Session        command.Session
}

// SetListsHolders makes Commit prepare the result of TakeHolders, or stops that.
func (e *Economy) SetListsHolders(listsHolders bool) { e.listsHolders = listsHolders }

// TakeHolders returns the holders of the last Commit once, in a slice that the next Commit reuses.
func (e *Economy) TakeHolders() []Holder {
	holders := e.holders
	e.holders = e.holders[:0]
	return holders
}

func (e *Economy) listHolders(c *command.Command, plan *Plan) {
	e.holders = e.holders[:0]
	for index := range plan.legs {
		if leased := plan.legs[index].account; leased.session != c.Session && leased.getLeaseStatus() != sessionRevoked {
			e.holders = append(e.holders, Holder{leased.id, leased.epoch, leased.session})
		}
	}
}

// GetOpenedIncarnation returns the highest incarnation of location whose opening has reached this shard, or 0.
func (e *Economy) GetOpenedIncarnation(location uint64) uint64 {
	if known := e.findFence(location); known != nil {
		return known.opened
	}
	return 0
}
