package environment

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sectorBytes   = 512
	capacityBytes = 1 << 40
)

var errProcessExited = errors.New("the simulated process has exited")

// mount is one process's view of a Disk. It adds to vfs.MemFS what a simulation needs: sorted listings,
// locks that end with the process, ENOSPC, and a power loss inside a chosen operation. Pebble calls it
// from its own goroutines, also after the process has exited, so it is safe for concurrent use and
// changes nothing once it is detached.
type mount struct {
	*vfs.MemFS
	disk       *Disk
	isDetached atomic.Bool
	syncCount  atomic.Uint64

	// operationsUntilPowerLoss is positive while a power loss is armed.
	operationsUntilPowerLoss atomic.Int64
	// durableSectors selects, by bit and modulo 64, the sectors that a torn write makes durable.
	durableSectors atomic.Uint64
	// survivingFiles is set by the power loss. The process goes on with the old files, which nobody reads again.
	survivingFiles atomic.Pointer[vfs.MemFS]

	mutex       sync.Mutex
	lockedPaths map[string]bool
}

func (m *mount) detach() { m.isDetached.Store(true) }

func (m *mount) hasLostPower() bool { return m.survivingFiles.Load() != nil }

func (m *mount) armPowerLoss(operationCount int, durableSectors uint64) {
	m.durableSectors.Store(durableSectors)
	m.operationsUntilPowerLoss.Store(int64(operationCount))
}

// countOperation reports whether the power fails during the operation that starts now.
func (m *mount) countOperation() bool { return m.operationsUntilPowerLoss.Add(-1) == 0 }

func (m *mount) cutPower() { m.survivingFiles.Store(m.CrashClone(vfs.CrashCloneCfg{})) }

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
	return &file{File: opened, mount: m, path: path}, nil
}

func (m *mount) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.MemFS.Create(path, category) })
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
	return m.openFile(newPath, func() (vfs.File, error) { return m.MemFS.ReuseForWrite(oldPath, newPath, category) })
}

func (m *mount) Link(oldPath, newPath string) error {
	return m.modify(func() error { return m.MemFS.Link(oldPath, newPath) })
}

func (m *mount) Rename(oldPath, newPath string) error {
	return m.modify(func() error { return m.MemFS.Rename(oldPath, newPath) })
}

// Remove does not count toward a power loss, because Pebble removes obsolete files on its own goroutine.
func (m *mount) Remove(path string) error {
	if m.isDetached.Load() {
		return nil
	}
	return m.MemFS.Remove(path)
}

func (m *mount) RemoveAll(path string) error {
	return m.modify(func() error { return m.MemFS.RemoveAll(path) })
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

// file is an open file of a mount.
type file struct {
	vfs.File
	mount *mount
	path  string
	// offset is the position of the next Read or Write.
	offset int64
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.offset += int64(count)
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.write(data, f.offset, func() (int, error) { return f.File.Write(data) })
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.write(data, offset, func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *file) Sync() error {
	return f.mount.modify(func() error {
		if matches := f.mount.disk.failsSync.Load(); matches != nil && (*matches)(f.path) {
			f.mount.disk.failsSync.Store(nil)
			return &os.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
		}
		f.mount.syncCount.Add(1)
		return f.File.Sync()
	})
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) write(data []byte, offset int64, writeAll func() (int, error)) (int, error) {
	if f.mount.isDetached.Load() {
		return len(data), nil
	}
	// Pebble answers a failed manifest write with a panic on its own goroutine. That stops a real node,
	// but here it would stop the whole simulation.
	if f.mount.disk.isFull.Load() && !strings.HasPrefix(filepath.Base(f.path), "MANIFEST-") {
		if info, err := f.Stat(); err != nil || offset+int64(len(data)) > info.Size() {
			return 0, &os.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
		}
	}
	if f.mount.countOperation() {
		if err := f.tearWrite(data, offset); err != nil {
			return 0, err
		}
		f.mount.cutPower()
	}
	return writeAll()
}

// tearWrite makes the sectors of data that durableSectors selects durable.
func (f *file) tearWrite(data []byte, offset int64) error {
	for len(data) > 0 {
		length := min(len(data), int(sectorBytes-offset%sectorBytes))
		if f.mount.durableSectors.Load()>>(offset/sectorBytes%64)&1 == 1 {
			if _, err := f.File.WriteAt(data[:length], offset); err != nil {
				return err
			}
		}
		data, offset = data[length:], offset+int64(length)
	}
	return f.File.Sync()
}
