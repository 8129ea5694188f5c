package shardserver

import (
	"errors"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// Replayer is a replica outside any group. It executes the entries of a continuous backup on the files of a Backup,
// as a follower would. Its methods are safe on any goroutine. A callback is not called after Options.Runtime.Fatal.
type Replayer struct{ server *Server }

// ReplayState describes a Replayer after its last entry.
type ReplayState struct {
	Cut                  *meridianv1.ShardCut
	SlotMap              *command.SlotMap
	RevokedCredentialIDs []uint64
	// FrozenMerge is set once a merge has made the state final. Options.Merges then gets it.
	FrozenMerge *shard.Merge
}

// OpenReplayer opens shard id in directory, which has the files of a Backup or of a Child.
func OpenReplayer(options Options, id command.ShardID, directory string) (*Replayer, error) {
	// The history of a shard without records has no file, and so no directory in the backup.
	if err := options.FS.MkdirAll(options.FS.PathJoin(directory, historyDirectoryName), 0o700); err != nil {
		return nil, err
	}
	group := &replayGroup{runtime: options.Runtime, queue: options.Runtime.NewQueue("replay")}
	server, _, err := Open(options, replica.GroupID(id), directory, nil, group)
	if err != nil {
		return nil, err
	}
	group.server = server
	return &Replayer{server}, nil
}

// Apply executes those of entries that the state does not have. It calls done once any split has been handed
// over, and the unwritten changes are within the memory limit.
func (r *Replayer) Apply(entries []*meridianv1.LogEntry, done func(ReplayState, error)) {
	s := r.server
	s.post(func() {
		for _, entry := range entries {
			s.Apply(entry.Index, entry.Data)
		}
		isReady := func() bool {
			return !s.isHandingOver && (s.checkpoints.active == nil || s.proposer.deferred.getPressure() == pressureNone)
		}
		if !s.isStopped() {
			s.pollUntil(isReady, func() {
				merge, _ := s.shard.GetFrozenMerge()
				done(ReplayState{s.describeCut(), s.shard.SlotMap(), s.shard.ListRevokedCredentials(), merge}, nil)
			})
		}
	})
}

// Export fills the new directory with the files that a Backup would have at the last entry. No entry may follow.
// It verifies those whose ExportedFile.Name isSkipped does not accept.
func (r *Replayer) Export(directory string, isSkipped func(name string) bool, done func(*meridianv1.ShardCut, error)) {
	s := r.server
	s.post(func() {
		s.pollUntil(func() bool { return s.isCheckpointIdle() && !s.isHandingOver }, func() {
			// The topology of the restored cluster knows neither a split nor a merge. The clock advances as in Backup.Prepare.
			s.shard.AbandonSplit()
			s.shard.AbandonMerge()
			s.shard.AdvanceClock(0)
			cut := s.describeCut()
			s.beginCheckpoint(s.checkpoints.durable.host, func(error) {
				historyState := s.checkpoints.durable.historyState
				s.exportCheckpoint(directory, s.history.Export, func(_ replica.Checkpoint, err error) {
					if err == nil {
						err = s.verifyExportExcept(directory, historyState, isSkipped)
					}
					done(cut, err)
				})
			})
		})
	})
}

// Close releases the files.
func (r *Replayer) Close(done func()) { r.server.queue.Post(func() { r.server.Close(done) }) }

// replayGroup is the replica.Group of a Replayer, which never leads.
type replayGroup struct {
	runtime platform.Runtime
	queue   platform.Queue
	server  *Server
}

func (g *replayGroup) ApplyQueue() platform.Queue   { return g.queue }
func (g *replayGroup) ScheduleRound(submit func())  { g.queue.Post(submit) }
func (g *replayGroup) ReportCorruption(err error)   { g.runtime.Fatal(err) }
func (g *replayGroup) ReportLatentDamage(err error) { g.runtime.Fatal(err) }

func (g *replayGroup) HasEntriesAfter(uint64) bool           { return false }
func (g *replayGroup) ReportDigest(replica.Digest)           {}
func (g *replayGroup) GetDigestStatus() replica.DigestStatus { return replica.DigestStatus{} }

func (g *replayGroup) Propose(replica.Leadership, []byte) {
	g.runtime.Fatal(errors.New("a replayed shard proposed an entry"))
}

func (g *replayGroup) ConfirmLeadership(_ replica.Leadership, done func(confirmed bool)) {
	g.queue.Post(func() { done(false) })
}

func (g *replayGroup) RequestCheckpoint() {
	s := g.server
	s.post(func() {
		s.pollUntil(func() bool { return s.isCheckpointIdle() && !s.isHandingOver }, func() {
			s.beginCheckpoint(s.checkpoints.durable.host, func(error) {})
		})
	})
}

func (*replayGroup) SetUrgent(bool) {}
