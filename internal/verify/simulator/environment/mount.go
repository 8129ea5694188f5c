package environment

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const capacityBytes = 1 << 40

var errProcessExited = errors.New("the simulated process has exited")

// mount is one process's view of a Disk. It adds to vfs.MemFS what a simulation needs: sorted listings,
// locks that end with the process, ENOSPC, and a power loss inside a chosen operation. Pebble calls it
// from its own goroutines, also after the process has exited, so it is safe for concurrent use and
// changes nothing once it is detached.
type mount struct {
	*vfs.MemFS
	disk       *Disk
	cache      *pageCache
	isDetached atomic.Bool
	syncCount  atomic.Uint64

	// operationsUntilPowerLoss is positive while a power loss is armed.
	operationsUntilPowerLoss atomic.Int64
	// powerLossSeed selects what that power loss leaves of the interrupted write and of the unsynced ones.
	powerLossSeed atomic.Uint64
	// survivingFiles is set by the power loss. The process goes on with the old files, which nobody reads again.
	survivingFiles atomic.Pointer[vfs.MemFS]

	mutex       sync.Mutex
	lockedPaths map[string]bool
}

func (m *mount) detach() { m.isDetached.Store(true) }

func (m *mount) hasLostPower() bool { return m.survivingFiles.Load() != nil }

func (m *mount) armPowerLoss(operationCount int, seed uint64) {
	m.powerLossSeed.Store(seed)
	m.operationsUntilPowerLoss.Store(int64(operationCount))
}

// countOperation reports whether the power fails during the operation that starts now.
func (m *mount) countOperation() bool { return m.operationsUntilPowerLoss.Add(-1) == 0 }

func (m *mount) cutPower() {
	m.survivingFiles.Store(m.disk.cloneAfterPowerLoss(m.powerLossSeed.Load()))
}

// modify runs an operation that is atomic with respect to a power loss.
func (m *mount) modify(operation func() error) error {
	if m.isDetached.Load() {
		return nil
	}
	if m.countOperation() {
		m.cutPower()
	}
	return operation()
}

func (m *mount) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	if m.isDetached.Load() {
		return nil, errProcessExited
	}
	opened, err := open()
	if err != nil {
		return nil, err
	}
	wrapped := &file{File: opened, mount: m, path: path}
	if m.disk.HasDirectIO {
		return directFile{wrapped}, nil
	}
	return wrapped, nil
}

// changeEntries runs an operation that creates, removes or renames paths.
func (m *mount) changeEntries(operation func() error, paths ...string) error {
	return m.modify(func() error {
		m.cache.recordEntryChange(paths...)
		return operation()
	})
}

func (m *mount) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) {
		m.cache.recordEntryChange(path)
		return m.MemFS.Create(path, category)
	})
}

func (m *mount) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.MemFS.Open(path, options...) })
}

func (m *mount) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.MemFS.OpenReadWrite(path, category, options...) })
}

func (m *mount) OpenDir(path string) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.MemFS.OpenDir(path) })
}

func (m *mount) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(newPath, func() (vfs.File, error) {
		m.cache.recordEntryChange(oldPath, newPath)
		return m.MemFS.ReuseForWrite(oldPath, newPath, category)
	})
}

func (m *mount) Link(oldPath, newPath string) error {
	return m.changeEntries(func() error { return m.MemFS.Link(oldPath, newPath) }, newPath)
}

func (m *mount) Rename(oldPath, newPath string) error {
	return m.modify(func() error {
		m.cache.recordRename(oldPath, newPath)
		return m.MemFS.Rename(oldPath, newPath)
	})
}

// Remove does not count toward a power loss, because Pebble removes obsolete files on its own goroutine.
func (m *mount) Remove(path string) error {
	if m.isDetached.Load() {
		return nil
	}
	m.cache.recordEntryChange(path)
	return m.MemFS.Remove(path)
}

func (m *mount) RemoveAll(path string) error {
	return m.changeEntries(func() error { return m.MemFS.RemoveAll(path) }, path)
}

func (m *mount) List(directory string) ([]string, error) {
	names, err := m.MemFS.List(directory)
	slices.Sort(names)
	return names, err
}

func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if m.disk.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: capacityBytes}, nil
	}
	if d := m.disk; d.limitBytes != 0 {
		return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: uint64(max(0, d.limitBytes-d.measureFiles(d.limitedDirectory)))}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}, nil
}

func (m *mount) Lock(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lockedPaths[path] {
		return nil, syscall.EAGAIN
	}
	created, err := m.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m.lockedPaths[path] = true
	return fileLock{m, path}, created.Close()
}

type fileLock struct {
	mount *mount
	path  string
}

func (l fileLock) Close() error {
	l.mount.mutex.Lock()
	defer l.mount.mutex.Unlock()
	delete(l.mount.lockedPaths, l.path)
	return nil
}
