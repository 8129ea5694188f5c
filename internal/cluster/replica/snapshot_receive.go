package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

const (
	// maxDownloadCount is the number of snapshots that a node receives at a time.
	maxDownloadCount = 4
	// downloadWindow is the number of chunks that a download requests ahead of the one that it writes.
	downloadWindow = 8
	// downloadSyncBytes bounds a download's unsynced data, which a sync of the write-ahead log may have to wait for.
	downloadSyncBytes = 2 << 20
	// offerTimeout is how long a download outlives its last offer.
	offerTimeout = 5 * time.Second
)

// incomingSnapshot is the loop's view of a download.
type incomingSnapshot struct {
	transferID    uint64
	checkpoint    entryID
	configuration configuration
	lastOfferTime time.Duration
	isComplete    bool
}

func (g *group) handleSnapshotOffer(m *message) {
	if g.processReady(); m.term != g.hardState.term || g.isLeader() || g.phase == phaseDeferred {
		return
	}
	if g.incoming != nil && g.incoming.transferID != m.number {
		g.cancelIncomingSnapshot()
	}
	switch {
	case !g.needsSnapshot(m.number, m.entry):
		g.cancelIncomingSnapshot()
		g.sendMessage(message{kind: messageSnapshotDone, to: m.from, term: m.term, number: m.number})
	case g.incoming != nil:
		g.incoming.lastOfferTime = g.host.now
		g.installIncomingSnapshot()
		h, transferID := g.host, m.number
		h.fileQueue.Post(func() {
			if d := h.downloads[transferID]; d != nil {
				d.probeForLostChunks()
			}
		})
	case (!g.host.disk.isFull || g.canDeleteDamagedFiles()) && g.host.downloadCount < maxDownloadCount && !g.isWaitingToRetrySnapshot():
		g.startDownload(m)
	}
}

// needsSnapshot reports whether the replica should install the snapshot whose last entry is committed. Otherwise it
// durably holds that entry, in its log or its checkpoint.
func (g *group) needsSnapshot(transferID uint64, committed entryID) bool {
	if g.log.hasEntry(committed) {
		// Damage in the directory of transferID was found after the installation of this snapshot.
		return g.damage != nil && transferID != g.directoryID
	}
	return committed.index > g.dispatched.index
}

func (g *group) startDownload(offer *message) {
	files, err := decodeManifest(offer.manifest)
	if err != nil {
		g.logger.Warn("ignored a snapshot offer", "error", err)
		return
	}
	h := g.host
	incoming := &incomingSnapshot{transferID: offer.number, checkpoint: offer.entry, configuration: offer.configuration, lastOfferTime: h.now}
	g.incoming = incoming
	h.downloadCount++
	d := &download{
		host:              h,
		source:            offer.from.Node(),
		transferID:        offer.number,
		directory:         h.directories.getPath(replicaDirectory{g.id, g.replica, offer.number}),
		manifest:          files,
		replacedDirectory: h.directories.getPath(g.getDirectory()),
		chunks:            map[int64][]byte{},
	}
	d.onStart = func() { h.inbox.addTask(g.forgetRefusedSnapshot) }
	d.done = func(err error) { h.inbox.addTask(func() { g.finishDownload(incoming, err) }) }
	h.fileQueue.Post(d.start)
}

func (g *group) finishDownload(incoming *incomingSnapshot, err error) {
	shortage, isShortage := errors.AsType[spaceShortage](err)
	switch {
	case err != nil && !isShortage && !diskio.IsTransient(err):
		g.host.runtime.Fatal(fmt.Errorf("group %d: store a snapshot: %w", g.id, err))
	case g.incoming != incoming:
	case isShortage:
		g.cancelIncomingSnapshot()
		g.handleSpaceShortage(shortage)
	case err != nil:
		g.logger.Warn("cannot store a snapshot", "error", err)
		g.cancelIncomingSnapshot()
	default:
		incoming.isComplete = true
		g.installIncomingSnapshot()
	}
}

func (g *group) expireIncomingSnapshot() {
	if g.incoming != nil && g.host.now-g.incoming.lastOfferTime > offerTimeout {
		g.cancelIncomingSnapshot()
	}
}

func (g *group) cancelIncomingSnapshot() {
	if g.incoming == nil {
		return
	}
	h, cancelled := g.host, replicaDirectory{g.id, g.replica, g.incoming.transferID}
	g.incoming = nil
	h.downloadCount--
	h.fileQueue.Post(func() {
		if d := h.downloads[cancelled.directoryID]; d != nil {
			d.stop()
		}
	})
	h.postDeletion(g.id, func(directory replicaDirectory) bool { return directory == cancelled }, false)
}

// installIncomingSnapshot restarts the replica on a complete download. It keeps a log that has the checkpoint's entry.
// Any other has no committed entry after it, and is discarded. The next offer is answered as done.
func (g *group) installIncomingSnapshot() {
	incoming := g.incoming
	if !g.hasCompleteSnapshot() || !g.canSwitchDirectory() {
		return
	}
	if !g.needsSnapshot(incoming.transferID, incoming.checkpoint) {
		g.cancelIncomingSnapshot()
		return
	}
	g.logger.Info("installing a snapshot", "index", incoming.checkpoint.index)
	g.incoming = nil
	g.host.downloadCount--
	g.host.counters.SnapshotsInstalled++
	g.switchDirectory(incoming.transferID, newCheckpoint(incoming.checkpoint, incoming.configuration), g.log.hasEntry(incoming.checkpoint), func() {})
}

func (g *group) hasCompleteSnapshot() bool { return g.incoming != nil && g.incoming.isComplete }

// canSwitchDirectory reports whether Raft runs and waits for no write.
func (g *group) canSwitchDirectory() bool {
	g.processReady()
	return g.phase.runsRaft() && g.writer.isIdle()
}

// switchDirectory reopens the replica on another directory, which holds checkpoint, and calls done once that is durable.
func (g *group) switchDirectory(directoryID uint64, checkpoint Checkpoint, keepsLog bool, done func()) {
	g.cancelIncomingSnapshot()
	g.origin, g.genesis = originCheckpoint, nil
	g.directoryID, g.checkpointIndex, g.checkpointMetadata = directoryID, checkpoint.Index, checkpoint.Metadata
	records := []wal.Record{encodeDescriptor(g.id, g.descriptor)}
	if keepsLog {
		// A member or a reader that lags may need the entries before the checkpoint.
		g.log.dropDamagedSegments(checkpoint.Index)
		records = append(records, encodeLogBase(g.id, g.log.base))
	} else {
		g.log, records = entryLog{}, append([]wal.Record{{Header: beginRecord(recordClearLog, g.id)}}, records...)
		if last, _, err := decodeCheckpoint(checkpoint); err == nil {
			records = append(records, encodeLogBase(g.id, last))
		}
	}
	g.write(func([]wal.Location) {
		g.afterClose(g.open)
		done()
	}, records...)
	g.transition(eventClose, nil)
}

// download writes a snapshot's stream into its files. It belongs to the host's fileQueue.
type download struct {
	host       *Host
	source     platform.NodeID
	transferID uint64
	// directory is the snapshot's, and replacedDirectory that of the replica's machine, if it has one.
	directory, replacedDirectory string
	manifest                     manifest
	onStart                      func()
	done                         func(error)

	// The stream is written up to offset and requested up to requestedOffset. chunks holds what came early.
	offset, requestedOffset int64
	chunks                  map[int64][]byte
	// entryIndex is the element of manifest being written, to file if that is open.
	entryIndex    int
	file          vfs.File
	unsyncedBytes int
	// idleOfferCount counts the offers since the last chunk.
	idleOfferCount int
	probe          chunkProbe
}

func (d *download) start() {
	if err := d.checkSpace(); err != nil {
		d.done(err)
		return
	}
	d.onStart()
	d.host.downloads[d.transferID] = d
	d.advance(d.host.options.FS.MkdirAll(d.directory, 0o700))
}

func (d *download) stop() {
	delete(d.host.downloads, d.transferID)
	if d.file != nil {
		_ = d.file.Close()
	}
}

func (d *download) getChunkBytes(offset int64) int64 {
	return min(d.host.tuning.SnapshotChunkBytes, maxChunkBytes, d.manifest.getStreamBytes()-offset)
}

func (d *download) requestChunk(offset int64) {
	chunk{transferID: d.transferID, offset: offset, length: d.getChunkBytes(offset)}.send(d.host.options.Network, d.source)
}

func (d *download) handleChunk(c chunk) {
	if c.offset < d.offset || c.offset >= d.requestedOffset || c.length != d.getChunkBytes(c.offset) {
		d.handleProbeReply(c)
		return
	}
	d.chunks[c.offset], d.idleOfferCount = c.data, 0
	var err error
	for data := d.chunks[d.offset]; data != nil && err == nil; data = d.chunks[d.offset] {
		delete(d.chunks, d.offset)
		err = d.writeStream(data)
	}
	d.advance(err)
}

// advance requests further chunks, or ends the download after the last one or after err.
func (d *download) advance(err error) {
	streamBytes := d.manifest.getStreamBytes()
	if err == nil && d.offset < streamBytes {
		for d.requestedOffset < min(streamBytes, d.offset+downloadWindow*d.getChunkBytes(0)) {
			d.requestChunk(d.requestedOffset)
			d.requestedOffset += d.getChunkBytes(d.requestedOffset)
		}
		return
	}
	if err == nil {
		err = d.writeStream(nil)
	}
	if err == nil {
		err = d.syncDirectories()
	}
	d.stop()
	d.done(err)
}

// writeStream writes the next bytes of the stream, and creates the directories and empty files among them.
func (d *download) writeStream(data []byte) error {
	files := d.host.options.FS
	for ; d.entryIndex < len(d.manifest); d.entryIndex++ {
		entry := d.manifest[d.entryIndex]
		path := files.PathJoin(d.directory, entry.path)
		if entry.isDirectory {
			if err := files.MkdirAll(path, 0o700); err != nil {
				return err
			}
			continue
		}
		if d.file == nil {
			file, err := files.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			d.file = file
		}
		length := int(min(int64(len(data)), entry.offset+entry.length-d.offset))
		// WriteAt, unlike Write, is not allowed to modify the frame.
		if _, err := d.file.WriteAt(data[:length], d.offset-entry.offset); err != nil {
			return err
		}
		data, d.offset, d.unsyncedBytes = data[length:], d.offset+int64(length), d.unsyncedBytes+length
		if d.offset < entry.offset+entry.length {
			return d.syncIfDue()
		}
		err := errors.Join(d.file.Sync(), d.file.Close())
		if d.file, d.unsyncedBytes = nil, 0; err != nil {
			return err
		}
	}
	return nil
}

func (d *download) syncIfDue() error {
	if d.unsyncedBytes < downloadSyncBytes {
		return nil
	}
	d.unsyncedBytes = 0
	return d.file.SyncData()
}

func (d *download) syncDirectories() error {
	files := d.host.options.FS
	var err error
	for _, entry := range d.manifest {
		if entry.isDirectory {
			err = errors.Join(err, wal.SyncDirectory(files, files.PathJoin(d.directory, entry.path)))
		}
	}
	return errors.Join(err, wal.SyncDirectory(files, d.directory), wal.SyncDirectory(files, files.PathDir(d.directory)))
}
