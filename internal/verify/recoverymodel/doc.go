// Package recoverymodel is an executable model of how a replica whose disk may be old rejoins its Raft
// group. It shares no code with package replica; it exists to check the protocol, and to show that each
// of its rules is necessary.
//
// The Raft part follows go.etcd.io/raft where that differs from the Raft paper: pre-votes, configurations
// that take effect when they commit, a commit index that is synced lazily, vote requests and appends
// that leave before the sender's own sync, and a Match index that never decreases within a term.
//
// A replica that starts after a reboot is suspect. It ignores Raft messages and probes every voter twice:
//
//  1. It collects their terms, and chooses the fence term: the highest plus two.
//  2. It makes them advance to the fence term, and collects their last log positions. The highest is its floor.
//
// It then follows at the fence term, and supports only candidates whose logs reach the floor, itself included.
// The fence ends every term in which the replica can have voted or acknowledged, so whatever it forgot
// can no longer complete a quorum, and every quorum that it did complete shows in the floor.
//
// If a voter is silent, a quorum of voters that are neither suspect nor below their floors ends the first round,
// and the second ends when one of them has committed an entry of a term at or above the fence.
//
// In a joint configuration the voters are those of both sets, and a quorum is a majority of each. A replica without a
// leader tells its peers what it knows to be committed, so that they learn of a change whose leader has failed.
//
// Voters change only through joint configurations. If a log ends with a promotion without one, as earlier releases wrote it,
// the promoted learner is probed as if the configuration were joint.
//
// The fault assumption is that the replicas that have lost state are a majority of no voter set that the group has had.
// A replica counts from its rollback until it holds an entry that was committed at or after its fence term.
package recoverymodel
