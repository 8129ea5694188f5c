package shardserver

// RevocationList is a node's list of revoked credentials, which only grows. It is safe for concurrent use.
//
// A leader logs each element that its shard lacks. That completes a revocation whose command was interrupted, and
// those of the releases before command.EntryVersion5. Each replica adds what it applies, so that its node ends the
// credential's streams, such as those of a backup, even if the topology does not reach it.
type RevocationList interface {
	// Revoke adds the IDs that the list lacks.
	Revoke(credentialIDs ...uint64)
	// ListRevoked returns the IDs in the order of their addition. The caller does not modify them.
	ListRevoked() []uint64
}

// revocationState says how far a replica has compared its shard's revocations with Options.Revocations.
type revocationState struct {
	// checkedCount elements of the node's list are in the shard, or were proposed in the present period of leadership.
	checkedCount int
	// publishedCount elements of the shard's list are in the node's.
	publishedCount int
}

// logKnownRevocations runs on the leader.
func (s *Server) logKnownRevocations() {
	if s.options.Revocations == nil {
		return
	}
	known := s.options.Revocations.ListRevoked()
	for _, credentialID := range known[s.revocations.checkedCount:] {
		s.logRevocation(credentialID)
	}
	s.revocations.checkedCount = len(known)
}

func (s *Server) logRevocation(credentialID uint64) {
	if !s.shard.IsCredentialRevoked(credentialID) {
		s.proposer.addControlInput(inputRevokeCredential, credentialID)
	}
}

func (s *Server) publishRevocations() {
	if applied := s.shard.ListRevokedCredentials(); s.options.Revocations != nil {
		s.options.Revocations.Revoke(applied[s.revocations.publishedCount:]...)
		s.revocations.publishedCount = len(applied)
	}
}
