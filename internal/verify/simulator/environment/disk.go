package environment

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultSyncLatency is the SyncLatency of a healthy disk.
const DefaultSyncLatency = 500 * time.Microsecond

// Disk is a node's storage, on Pebble's crashable in-memory file system. File contents are durable
// after a sync of the file, and directory entries after a sync of the directory.
type Disk struct {
	// SyncLatency is the mean duration of a sync.
	SyncLatency time.Duration
	// HasDirectIO makes the files that are opened from now on implement wal.BlockDevice.
	HasDirectIO bool
	// HasWriteBack makes a power loss keep a random part of the unsynced data. Without it, all of that is lost.
	HasWriteBack bool
	// GarblesBlocks lets a power loss leave random bytes in any block of 4 KiB that is written through the page cache.
	GarblesBlocks bool

	environment *Environment
	files       *vfs.MemFS
	cache       *pageCache
	// mount is the view of the latest process, or nil once files has been replaced.
	mount  *mount
	isFull atomic.Bool
	// limitBytes, if it is not 0, is the capacity that the disk reports for the files below limitedDirectory.
	limitedDirectory string
	limitBytes       int64
	// failsSync selects the file whose sync fails next, or is nil.
	failsSync atomic.Pointer[func(path string) bool]
}

// Image is a copy of the durable state of a Disk.
type Image struct{ files *vfs.MemFS }

func newDisk(environment *Environment) *Disk {
	return &Disk{SyncLatency: DefaultSyncLatency, environment: environment, files: vfs.NewCrashableMem(), cache: newPageCache()}
}

// HasUnsyncedFile reports whether a file whose path ends with suffix has been written since its last sync, or has pages of a failed one.
func (d *Disk) HasUnsyncedFile(suffix string) bool { return d.cache.hasDirtyFile(suffix) }

// SetFull makes every write that extends a file fail with ENOSPC, or ends that.
func (d *Disk) SetFull(isFull bool) { d.isFull.Store(isFull) }

// LimitSpace makes the disk report availableBytes of free space, less what the files below directory grow by from
// now on. No write fails because of it.
func (d *Disk) LimitSpace(directory string, availableBytes int64) {
	d.limitedDirectory, d.limitBytes = directory, availableBytes+d.measureFiles(directory)
}

// measureFiles returns the size of the file at path, or of all files below it.
func (d *Disk) measureFiles(path string) (totalBytes int64) {
	if info, err := d.files.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.files.List(path) // A missing directory has no files.
	for _, name := range names {
		totalBytes += d.measureFiles(d.files.PathJoin(path, name))
	}
	return totalBytes
}

// FailNextSync makes the next sync of a file or directory whose path matches fail with EIO. No later sync
// writes the file's dirty pages: see failed_sync.go. nil cancels that.
func (d *Disk) FailNextSync(matches func(path string) bool) {
	if matches == nil {
		d.failsSync.Store(nil)
	} else {
		d.failsSync.Store(&matches)
	}
}

// SaveImage returns the synced state.
func (d *Disk) SaveImage() Image { return Image{d.cache.cloneDurableFiles(d.files)} }

// RestoreImage rolls the disk back to image. The node must have no process.
func (d *Disk) RestoreImage(image Image) { d.replaceFiles(image.files.CrashClone(vfs.CrashCloneCfg{})) }

// Wipe empties the disk. The node must have no process.
func (d *Disk) Wipe() { d.replaceFiles(vfs.NewCrashableMem()) }

// Files returns the file system without fault injection, for inspection and for corrupting files.
func (d *Disk) Files() vfs.FS { return d.files }

// FlipBit durably inverts the lowest bit of the byte at offset in the file at path.
func (d *Disk) FlipBit(path string, offset int64) error {
	file, err := d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return fmt.Errorf("read %s at offset %d: %w", path, offset, err)
	}
	value[0] ^= 1
	if _, err := file.WriteAt(value[:], offset); err != nil {
		return err
	}
	return file.Sync()
}

func (d *Disk) newMount() *mount {
	d.mount = &mount{MemFS: d.files, disk: d, cache: d.cache, lockedPaths: map[string]bool{}}
	return d.mount
}

func (d *Disk) cloneAfterPowerLoss(seed uint64) *vfs.MemFS {
	durable := d.cache.cloneDurableFiles(d.files)
	if d.HasWriteBack {
		d.cache.writeBack(d.files, durable, seed, d.getCachedTear())
	}
	return durable
}

func (d *Disk) dropUnsyncedWrites() {
	switch {
	case d.mount != nil && d.mount.hasLostPower():
		d.replaceFiles(d.mount.survivingFiles.Load())
	case d.HasWriteBack:
		d.replaceFiles(d.cloneAfterPowerLoss(d.environment.random.Uint64()))
	default:
		d.replaceFiles(d.cloneAfterPowerLoss(0))
	}
}

func (d *Disk) replaceFiles(files *vfs.MemFS) { d.files, d.cache, d.mount = files, newPageCache(), nil }
