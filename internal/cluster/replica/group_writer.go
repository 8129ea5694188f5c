package replica

import "github.com/dovetailforge/meridian/internal/storage/wal"

// maxPendingWriteCount is the number of a group's waiting writes and replies at which it drops what would add more.
const maxPendingWriteCount = 2048

// groupWriter orders one group's writes in the host's writeQueue, and knows what the group has written.
type groupWriter struct {
	queue *writeQueue
	// hardState is the last one that was put in a record.
	hardState    hardState
	pendingCount int
}

func (w *groupWriter) isIdle() bool { return w.pendingCount == 0 }

func (w *groupWriter) isBacklogged() bool { return w.pendingCount > maxPendingWriteCount }

// hasTermAndVote reports whether a record has the term and the vote of state.
func (w *groupWriter) hasTermAndVote(state hardState) bool {
	return w.hardState.term == state.term && w.hardState.vote == state.vote
}

// addRecords calls done once records and the earlier writes are durable.
func (w *groupWriter) addRecords(done func([]wal.Location), records []wal.Record) {
	w.pendingCount++
	w.queue.addRecords(func(locations []wal.Location) {
		w.pendingCount--
		done(locations)
	}, records...)
}

// write calls done once records and the group's earlier writes are durable, unless the group has stopped meanwhile.
func (g *group) write(done func([]wal.Location), records ...wal.Record) {
	if len(records) == 0 && g.writer.isIdle() {
		done(nil)
		return
	}
	g.writer.addRecords(func(locations []wal.Location) {
		if g.phase != phaseStopped {
			done(locations)
		}
	}, records)
}

// takeHardStateRecord returns a record that the caller must write.
func (g *group) takeHardStateRecord() wal.Record {
	g.writer.hardState = g.hardState
	return encodeHardState(g.id, g.hardState)
}
