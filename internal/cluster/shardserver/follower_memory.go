package shardserver

// ownCheckpointPercent is the part of its share at which a follower no longer waits for the checkpoint that it has requested.
const ownCheckpointPercent = 45

// PauseAfterEntry implements replica.Pauser. A follower cannot defer calls, and gets a checkpoint from the host only after
// its whole backlog. So it saves one by itself, at the host's previous index, and waits for it where a leader would defer.
func (s *Server) PauseAfterEntry(resume func()) bool {
	if s.leadership != 0 || s.isStopped() || s.isHandingOver || s.shard.IsFrozen() || s.backup != nil {
		return false
	}
	cold, checkpoints := s.getColdUsage(), &s.checkpoints
	if !exceedsPercent(cold.totalBytes, s.memoryLimitBytes, ownCheckpointPercent) {
		return false
	}
	if checkpoints.isRequested && s.isCheckpointIdle() {
		s.runTask(func() {
			s.beginCheckpoint(checkpoints.durable.host, func(error) { s.runDeferredHostCalls() })
			checkpoints.active.isOwn = true
		})
	}
	if checkpoints.active == nil || s.proposer.deferred.getPressure() < pressureCold {
		return false
	}
	checkpoints.active.endPacing()
	checkpoints.active.resume = resume
	return true
}

// deferDuringOwnCheckpoint reports whether call must wait for a checkpoint of PauseAfterEntry, and then runs it afterwards.
func (s *Server) deferDuringOwnCheckpoint(call func()) bool {
	if s.checkpoints.active == nil || !s.checkpoints.active.isOwn {
		return false
	}
	s.checkpoints.deferredCalls = append(s.checkpoints.deferredCalls, call)
	return true
}

func (s *Server) runDeferredHostCalls() {
	calls := s.checkpoints.deferredCalls
	s.checkpoints.deferredCalls = nil
	for _, call := range calls {
		call()
	}
}
