package replica

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot must not use the disk's reserve, because all the node's replicas would then stop accepting entries.

const (
	// spaceRetryInterval is how long a replica ignores the offers after one that did not fit.
	spaceRetryInterval = time.Second
	// shortageTimeout is how long a node reports a snapshot that did not fit, unless it would fit earlier.
	shortageTimeout = 10 * time.Minute
)

// spaceShortage is the error of a download that needs requiredBytes of free space.
type spaceShortage struct {
	availableBytes, requiredBytes uint64
	// fitsInstead reports that it would fit without the directory that it replaces.
	fitsInstead bool
}

func (s spaceShortage) Error() string {
	return fmt.Sprintf("the disk has %d free bytes, expected at least %d", s.availableBytes, s.requiredBytes)
}

// refusedSnapshot is the latest spaceShortage of a replica or a host.
type refusedSnapshot struct {
	requiredBytes uint64
	time          time.Duration
}

// isCurrent reports whether the snapshot was refused recently, and would still be.
func (r refusedSnapshot) isCurrent(h *Host) bool {
	return h.disk.availableBytes < r.requiredBytes && h.now-r.time < shortageTimeout
}

// checkSpace returns a spaceShortage unless the download fits, together with the rest of the others. The
// directory that it replaces is deleted only afterwards, so until then it may use half the reserve.
func (d *download) checkSpace() error {
	h := d.host
	usage, err := h.options.FS.GetDiskUsage(h.options.Directory)
	if err != nil {
		return nil //nolint:nilerr // On a file system that reports no usage, only a failed write shows that it is full.
	}
	reserveBytes := h.tuning.MinFreeDiskBytes
	reclaimableBytes := measureReclaimableBytes(h.options.FS, d.replacedDirectory)
	finalBytes := d.manifest.getStreamBytes() + reserveBytes
	for _, other := range h.downloads {
		finalBytes += other.manifest.getStreamBytes() - other.offset
	}
	if requiredBytes := uint64(finalBytes - min(reclaimableBytes, reserveBytes/2)); usage.AvailBytes < requiredBytes {
		return spaceShortage{usage.AvailBytes, requiredBytes, usage.AvailBytes+uint64(reclaimableBytes) >= uint64(finalBytes)}
	}
	return nil
}

// measureReclaimableBytes returns the space that the deletion of path would free. It omits what cannot be listed, and
// each file with another hard link: the two shards of a split share their tables and segments.
func measureReclaimableBytes(files vfs.FS, path string) (totalBytes int64) {
	info, err := files.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink > 1 {
			return 0
		}
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		totalBytes += measureReclaimableBytes(files, files.PathJoin(path, name))
	}
	return totalBytes
}

// handleSpaceShortage first deletes the damaged files that the snapshot replaces, of which the leader has just
// verified a later version.
func (g *group) handleSpaceShortage(shortage spaceShortage) {
	h, current := g.host, g.getDirectory()
	g.refused.time = h.now
	switch {
	case h.setAsideGroups[g.id]:
		g.deleteSetAsideDirectoriesEarly()
	case g.getDamageLevel() == damageLatent && shortage.fitsInstead:
		// The next offer deletes its files.
		g.failMachine(errors.Join(g.damage, shortage))
	case g.canDeleteDamagedFiles():
		g.logger.Warn("deleting the damaged files, because their replacement needs the space", "error", shortage)
		g.deletedDirectory = current
		h.postDeletion(g.id, func(directory replicaDirectory) bool { return directory == current }, false)
	default:
		if !g.refused.isCurrent(h) {
			g.logger.Warn("refusing a snapshot until there is space for it", "error", shortage)
		}
		g.refused.requiredBytes = shortage.requiredBytes
		h.refused = g.refused
	}
}

func (g *group) canDeleteDamagedFiles() bool {
	return g.phase.hasLostMachine() && g.closeCallbacks == nil && g.deletedDirectory != g.getDirectory()
}

func (g *group) isWaitingToRetrySnapshot() bool {
	return g.refused.time != 0 && g.host.now-g.refused.time < spaceRetryInterval
}

func (g *group) forgetRefusedSnapshot() {
	if g.host.refused == g.refused {
		g.host.refused = refusedSnapshot{}
	}
	g.refused = refusedSnapshot{}
}

// freeReplacedSpace deletes the files that were set aside, if their replacement is open and the disk is full. The
// replacement would otherwise accept no entry, and so never become the voter for which they wait.
func (g *group) freeReplacedSpace() {
	if h := g.host; h.disk.isFull && h.setAsideGroups[g.id] && g.phase == phaseRunning {
		g.deleteSetAsideDirectoriesEarly()
	}
}

func (g *group) deleteSetAsideDirectoriesEarly() {
	g.logger.Warn("deleting the files that were set aside, because their replacement needs the space")
	g.deleteSetAsideDirectories()
}
