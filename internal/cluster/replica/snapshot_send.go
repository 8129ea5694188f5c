package replica

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const (
	// maxUploadCount is the number of snapshots that a node sends at a time.
	maxUploadCount = 2
	// uploadTimeout is how long an offered snapshot may go without a request for a chunk.
	uploadTimeout = 10 * time.Second
	// logProgressTimeout is how long the first offer of a snapshot waits for a member's next acknowledgement: see postponeOffer.
	logProgressTimeout = 2 * time.Second
	// The snapshot of a move that restores no lost replica is spread over pacedUploadTime, at no less than the node's rate divided
	// by maxUploadSlowdown.
	pacedUploadTime   = time.Minute
	maxUploadSlowdown = 8
)

// upload is a snapshot that a leader owes a member.
type upload struct {
	// transferID is 0 while the upload waits for its turn.
	transferID uint64
	// startIndex is the last entry of the checkpoint that was saved for the export. It is set with transferID.
	startIndex uint64
	// checkpoint is zero, and manifest nil, until the export has finished.
	checkpoint    entryID
	configuration configuration
	manifest      []byte
	// matchIndex is the member's last acknowledged entry, first observed at matchTime. Both are updated only until isOffered.
	matchIndex uint64
	matchTime  time.Duration
	isOffered  bool
	// acceptsEntries is from the member's last messageDamaged.
	acceptsEntries bool
	// isPaced is set at the start of an upload to a learner, if every voter is healthy.
	isPaced bool
	// lastRequestTime, a time.Duration, is set by the snapshotServer.
	lastRequestTime atomic.Int64
}

func (g *group) requestUpload(id ID) {
	if m := g.getMember(id); m != nil && m.upload == nil {
		m.upload = &upload{}
	}
}

// advanceUploads starts, offers or gives up the group's uploads.
func (g *group) advanceUploads() {
	h := g.host
	for _, m := range g.members {
		switch u := m.upload; {
		case u == nil:
		case m.isMissing || m.silence > uploadTimeout || u.manifest != nil && h.now-time.Duration(u.lastRequestTime.Load()) > uploadTimeout:
			g.failUpload(m, errors.New("the member does not fetch it"))
		case u.manifest != nil:
			g.offerSnapshot(m)
		case u.transferID == 0 && m.isActive() && g.canStartUpload():
			h.uploadCount++
			u.transferID, u.isPaced = h.runtime.Random()|1, g.hasOnlyHealthyVoters() && !slices.Contains(g.configuration.voters, m.id)
			u.startIndex = g.dispatched.index
			// A new checkpoint includes the member in its configuration, and leaves it the fewest entries to fetch.
			g.saveCheckpoint(func() { g.exportSnapshot(m, u) })
		case u.transferID == 0 && m.appliedIndex > 0 && m.appliedIndex >= g.log.base.index:
			// The member has adopted the initial checkpoint meanwhile, so the log suffices. A damaged leader would never
			// start the upload. The report only makes the library probe again; it acknowledges nothing.
			g.cancelUpload(m)
			g.raft.ReportSnapshot(uint64(m.id), raft.SnapshotFinish)
			g.markChanged()
		}
	}
}

func (g *group) hasOnlyHealthyVoters() bool {
	return !slices.ContainsFunc(g.configuration.voters, func(id ID) bool {
		m := g.getMember(id)
		return id != g.replica && (m == nil || m.isMissing || !m.isActive() || m.isDamaged())
	})
}

func (g *group) canStartUpload() bool {
	return g.host.uploadCount < maxUploadCount && g.canStartCheckpoint() && g.damage == nil && !g.leading.digests.IsDisputed && !g.hasUnreplicatedChild()
}

// postponeOffer reports whether m should first receive the entries up to its snapshot. A snapshot beyond m's log discards that log,
// which another member that lags may need. The offer waits while m's log advances. If no other log can replace it, the offer also
// waits through a stall, unless m refuses entries: on a full disk, only the offer makes it delete its damaged files.
func (g *group) postponeOffer(m *member) bool {
	u, now := m.upload, g.host.now
	// neededIndex is the first entry that another member lacks, and retainedIndex the first of any log that reaches the snapshot.
	isCatchingUp, neededIndex, retainedIndex := false, u.checkpoint.index+1, g.log.base.index+1
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch {
		case progress.State == tracker.StateSnapshot:
		case progress.Match >= u.checkpoint.index:
			if peer := g.getMember(ID(id)); peer.isActive() && peer.firstIndex != 0 && peer.lastIndex >= u.checkpoint.index {
				retainedIndex = min(retainedIndex, peer.firstIndex)
			}
		case ID(id) != m.id:
			neededIndex = min(neededIndex, progress.Match+1)
		case m.damageLevel == damageFailed && progress.Match == 0 && m.lastIndex == g.initial.index:
			// It has no entry to lose, and accepts none: see hasNeverHadState.
		default:
			if isCatchingUp = true; progress.Match > u.matchIndex {
				u.matchIndex, u.matchTime = progress.Match, now
			}
		}
	})
	hasOnlyCopy := u.acceptsEntries && max(m.firstIndex, neededIndex) < retainedIndex
	return isCatchingUp && neededIndex <= u.checkpoint.index && (now-u.matchTime < logProgressTimeout || hasOnlyCopy)
}

func (g *group) offerSnapshot(m *member) {
	u := m.upload
	if !u.isOffered {
		if g.postponeOffer(m) {
			// A stall of uploadTimeout releases the upload's slot, and the member asks again.
			u.lastRequestTime.Store(int64(u.matchTime))
			return
		}
		u.lastRequestTime.Store(int64(g.host.now))
	}
	u.isOffered = true
	g.sendLogReaders(m.id)
	g.sendMessage(message{
		kind: messageSnapshotOffer, to: m.id, term: g.hardState.term, number: u.transferID,
		entry: u.checkpoint, configuration: u.configuration, manifest: u.manifest,
	})
}

func (g *group) exportSnapshot(m *member, u *upload) {
	h, a := g.host, g.applier
	g.exportCheckpoint(u.transferID, func(checkpoint Checkpoint, err error) {
		h.snapshotServer.queue.Post(func() {
			var last entryID
			var members configuration
			var files manifest
			if err == nil {
				last, members, err = decodeCheckpoint(checkpoint)
			}
			if err == nil {
				files, err = h.snapshotServer.addExport(u, m.id.Node())
			}
			h.inbox.addTask(func() {
				if g.applier == a {
					g.finishMachineWork()
				}
				u.configuration = members
				g.finishExport(m, u, last, files, err)
			})
		})
	})
}

// exportCheckpoint has the machine fill the export directory of transferID. onExported runs on any goroutine.
func (g *group) exportCheckpoint(transferID uint64, onExported func(Checkpoint, error)) {
	h, a := g.host, g.applier
	directory := h.directories.getExportPath(transferID)
	a.postToMachine(func() {
		if err := h.options.FS.MkdirAll(directory, 0o700); err != nil {
			onExported(Checkpoint{}, err)
		} else {
			a.machine.ExportCheckpoint(directory, onExported)
		}
	})
}

func (g *group) finishExport(m *member, u *upload, last entryID, files manifest, err error) {
	switch {
	case m.upload != u:
		g.host.snapshotServer.removeExport(u.transferID)
	case diskio.IsTransient(err) || errors.Is(err, ErrUnconfirmedState):
		g.failUpload(m, err)
	case errors.Is(err, platform.ErrCorrupt) || errors.Is(err, syscall.EIO):
		g.noteDamage(err)
		g.failUpload(m, err)
	case err != nil:
		g.handleStorageError(fmt.Errorf("export checkpoint: %w", err))
	case g.hasUnreplicatedChild():
		g.failUpload(m, errors.New("a split's child has not committed an entry yet"))
	default:
		u.checkpoint, u.manifest, u.matchTime = last, files.encode(), g.host.now
		u.lastRequestTime.Store(int64(g.host.now))
		g.logger.Info("sending a snapshot", "member", m.id.String(), "index", last.index, "bytes", files.getStreamBytes())
		g.offerSnapshot(m)
	}
}

func (g *group) handleSnapshotDone(from ID, transferID uint64) {
	m := g.getMember(from)
	if m == nil || m.upload == nil || m.upload.manifest == nil || m.upload.transferID != transferID {
		return
	}
	g.step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(from)), Term: new(g.hardState.term), Index: new(m.upload.checkpoint.index),
	})
	g.raft.ReportSnapshot(uint64(from), raft.SnapshotFinish)
	g.cancelUpload(m)
	m.isCatchingUpFromSnapshot = true
	g.host.counters.SnapshotsSent++
}

// failUpload makes the library ask again after the member's next heartbeat response.
func (g *group) failUpload(m *member, cause error) {
	g.logger.Warn("cancelled a snapshot", "member", m.id.String(), "error", cause)
	g.cancelUpload(m)
	g.raft.ReportSnapshot(uint64(m.id), raft.SnapshotFailure)
	g.markChanged()
}

func (g *group) cancelUpload(m *member) {
	if u := m.upload; u != nil && u.transferID != 0 {
		g.host.uploadCount--
		// An export in progress is removed by finishExport.
		if u.manifest != nil {
			g.host.snapshotServer.removeExport(u.transferID)
		}
	}
	m.upload = nil
}

// snapshotServer answers requests for chunks on its own queue, within the node's rate limit.
type snapshotServer struct {
	host  *Host
	queue platform.Queue
	// exports and nextSendTime belong to queue.
	exports      map[uint64]*export
	nextSendTime time.Duration
	buffer       []byte
}

type export struct {
	upload      *upload
	destination platform.NodeID
	manifest    manifest
	// nextSendTime is when a paced upload may send its next chunk.
	nextSendTime time.Duration
}

func newSnapshotServer(h *Host) *snapshotServer {
	return &snapshotServer{host: h, queue: h.runtime.NewQueue("snapshot-send"), exports: map[uint64]*export{}}
}

// addExport lists an exported directory and serves it. It runs on the server's queue.
func (s *snapshotServer) addExport(u *upload, destination platform.NodeID) (manifest, error) {
	files, err := manifest(nil).appendDirectory(s.host.options.FS, s.host.directories.getExportPath(u.transferID), "")
	if err == nil {
		s.exports[u.transferID] = &export{upload: u, destination: destination, manifest: files}
	}
	return files, err
}

func (s *snapshotServer) removeExport(transferID uint64) {
	s.queue.Post(func() {
		if delete(s.exports, transferID); len(s.exports) == 0 {
			s.buffer = nil
		}
		if err := s.host.options.FS.RemoveAll(s.host.directories.getExportPath(transferID)); err != nil {
			s.host.logger.Warn("cannot delete an exported snapshot", "error", err)
		}
	})
}

// reserveSendTime returns the delay before the answer to request. A paced upload also counts toward the node's limit.
func (s *snapshotServer) reserveSendTime(request chunk) time.Duration {
	now, maxRate := s.host.runtime.MonotonicTime(), s.host.tuning.SnapshotBytesPerSecond
	reserve := func(nextSendTime *time.Duration, bytesPerSecond int64) time.Duration {
		delay := max(0, *nextSendTime-now)
		*nextSendTime = now + delay + time.Duration(request.length*int64(time.Second)/bytesPerSecond)
		return delay
	}
	delay := reserve(&s.nextSendTime, maxRate)
	if e := s.exports[request.transferID]; e != nil && e.upload.isPaced {
		delay = max(delay, reserve(&e.nextSendTime, max(maxRate/maxUploadSlowdown, e.manifest.getStreamBytes()/int64(pacedUploadTime/time.Second), 1)))
	}
	return delay
}

func (s *snapshotServer) scheduleChunk(source platform.NodeID, request chunk) {
	s.queue.PostAfter(s.reserveSendTime(request), func() {
		s.host.queuedSnapshotBytes.Add(-request.length)
		e := s.exports[request.transferID]
		if e == nil || e.destination != source || request.offset > e.manifest.getStreamBytes()-request.length {
			return
		}
		s.buffer = slices.Grow(s.buffer[:0], int(request.length))
		request.data = s.buffer[:request.length]
		if err := s.readChunk(e, request); err != nil {
			// With no request answered, not even a chunkProbe, the upload times out. The next one starts from a new export.
			delete(s.exports, request.transferID)
			s.host.logger.Warn("cannot read an exported snapshot", "error", err)
			return
		}
		e.upload.lastRequestTime.Store(int64(s.host.runtime.MonotonicTime()))
		request.send(s.host.options.Network, source)
	})
}

// readChunk fills c.data from the files that it spans.
func (s *snapshotServer) readChunk(e *export, c chunk) error {
	files, directory := s.host.options.FS, s.host.directories.getExportPath(c.transferID)
	for data, offset := c.data, c.offset; len(data) > 0; {
		entry := e.manifest[sort.Search(len(e.manifest), func(index int) bool {
			return e.manifest[index].offset+e.manifest[index].length > offset
		})]
		file, err := files.Open(files.PathJoin(directory, entry.path))
		if err != nil {
			return err
		}
		length := min(int64(len(data)), entry.offset+entry.length-offset)
		count, err := file.ReadAt(data[:length], offset-entry.offset)
		if _ = file.Close(); int64(count) < length {
			return fmt.Errorf("read %s: %w", entry.path, err)
		}
		data, offset = data[length:], offset+length
	}
	return nil
}
