package shard

// MayHaveUndecidedActions reports whether an action that this shard coordinates may still commit. A replica
// whose fragments are suspended for deltas counts all of them.
func (s *Shard) MayHaveUndecidedActions() bool {
	return s.attempts.Len() > 0 || s.suspended.pendingCount > 0
}
