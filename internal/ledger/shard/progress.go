package shard

// Progress describes a shard's sessions and settlements, for metrics. No result depends on it.
type Progress struct {
	// SessionCount counts the live sessions, and the ended ones whose revocation a shard has not confirmed.
	SessionCount int
	// ExpiredSessionCount counts the expiries in the entries that this replica has executed since it was opened.
	ExpiredSessionCount uint64
	// OldestPayableSequence and LastSequence are the results of market.Market.GetPayableSequences.
	OldestPayableSequence, LastSequence uint64
}

// GetProgress takes one step for each shard of the cluster.
func (s *Shard) GetProgress() Progress {
	oldest, last := s.market.GetPayableSequences()
	return Progress{SessionCount: len(s.sessions.table.byLocation), ExpiredSessionCount: s.sessions.expiredCount, OldestPayableSequence: oldest, LastSequence: last}
}

// CountLeasedEvictions returns how many accounts with a live lease this replica has evicted since it was opened.
func (s *Shard) CountLeasedEvictions() uint64 { return s.economy.CountLeasedEvictions() }
