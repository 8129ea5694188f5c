package environment

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sectorBytes = 512
	// blockBytes is the unit of direct I/O.
	blockBytes = 4096
	// shortWriteProbability is the chance that a direct write of several blocks ends after the first.
	shortWriteProbability = 0.1
)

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
	count, err := f.write(data, f.offset, f.mount.disk.getCachedTear(), func() (int, error) { return f.File.Write(data) })
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.write(data, offset, f.mount.disk.getCachedTear(), func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *file) Sync() error {
	return f.mount.modify(func() error {
		if matches := f.mount.disk.failsSync.Load(); matches != nil && (*matches)(f.path) {
			f.mount.disk.failsSync.Store(nil)
			return cmp.Or[error](f.markDirtyPagesClean(), &os.PathError{Op: "sync", Path: f.path, Err: syscall.EIO})
		}
		f.mount.syncCount.Add(1)
		f.mount.cache.recordSync(f.path)
		return f.File.Sync()
	})
}

func (f *file) SyncData() error { return f.Sync() }

// tearFunc writes to target what a power loss leaves of a write of data at offset.
type tearFunc func(target vfs.File, data []byte, offset int64, random *rand.Rand) error

func (f *file) write(data []byte, offset int64, tear tearFunc, writeAll func() (int, error)) (int, error) {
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
		if err := tear(f.File, data, offset, newFileRandom(f.mount.powerLossSeed.Load(), f.path)); err != nil {
			return 0, err
		}
		if err := f.File.Sync(); err != nil {
			return 0, err
		}
		f.mount.cutPower()
	}
	f.mount.cache.recordWrite(f.path, offset, len(data))
	return writeAll()
}

// getCachedTear returns the tearFunc of a write through the page cache.
func (d *Disk) getCachedTear() tearFunc {
	if d.GarblesBlocks {
		return garbleSomeBlocks
	}
	return keepSomeSectors
}

// garbleSomeBlocks is keepSomeSectors, but also garbles blocks. The kernel writes whole blocks, so such a block loses
// its bytes outside data too.
func garbleSomeBlocks(target vfs.File, data []byte, offset int64, random *rand.Rand) error {
	if err := keepSomeSectors(target, data, offset, random); err != nil {
		return err
	}
	info, err := target.Stat()
	for start := offset - offset%blockBytes; err == nil && start < min(info.Size(), offset+int64(len(data))); start += blockBytes {
		if random.IntN(2) == 0 {
			err = garbleBytes(target, start, min(blockBytes, info.Size()-start), random)
		}
	}
	return err
}

func garbleBytes(target vfs.File, offset, length int64, random *rand.Rand) error {
	garbled := make([]byte, length)
	for index := range garbled {
		garbled[index] = byte(random.Uint32())
	}
	_, err := target.WriteAt(garbled, offset)
	return err
}

// keepSomeSectors leaves each sector of data old or new.
func keepSomeSectors(target vfs.File, data []byte, offset int64, random *rand.Rand) error {
	for len(data) > 0 {
		length := min(len(data), int(sectorBytes-offset%sectorBytes))
		if random.IntN(2) == 0 {
			if _, err := target.WriteAt(data[:length], offset); err != nil {
				return err
			}
		}
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}

// damageSomeBlocks is the tearFunc of a direct write: each block is old, new, a mix of their sectors, or random
// bytes. It can therefore destroy bytes that the write did not change.
func damageSomeBlocks(target vfs.File, blocks []byte, offset int64, random *rand.Rand) (err error) {
	for ; len(blocks) > 0 && err == nil; blocks, offset = blocks[blockBytes:], offset+blockBytes {
		switch random.IntN(4) {
		case 0:
			_, err = target.WriteAt(blocks[:blockBytes], offset)
		case 1:
			err = keepSomeSectors(target, blocks[:blockBytes], offset, random)
		case 2:
			err = garbleBytes(target, offset, blockBytes, random)
		}
	}
	return err
}

// directFile is a file of a Disk with HasDirectIO. It implements wal.BlockDevice.
type directFile struct{ *file }

func (f directFile) checkAlignment(operation string, blocks []byte, offset int64) error {
	if offset%blockBytes != 0 || len(blocks)%blockBytes != 0 {
		return &os.PathError{Op: operation, Path: f.path, Err: syscall.EINVAL}
	}
	return nil
}

func (f directFile) ReadBlocks(blocks []byte, offset int64) (int, error) {
	if err := f.checkAlignment("read", blocks, offset); err != nil {
		return 0, err
	}
	return f.ReadAt(blocks, offset)
}

func (f directFile) WriteBlocks(blocks []byte, offset int64, isSynchronous bool) (int, error) {
	if err := f.checkAlignment("write", blocks, offset); err != nil {
		return 0, err
	}
	if len(blocks) > blockBytes && f.mount.disk.environment.DrawChance(shortWriteProbability) {
		blocks = blocks[:blockBytes]
	}
	count, err := f.write(blocks, offset, damageSomeBlocks, func() (int, error) {
		if offset != f.offset {
			return f.File.WriteAt(blocks, offset)
		}
		// vfs.MemFS extends a file one byte at a time in WriteAt, but not in Write.
		f.offset += int64(len(blocks))
		return f.File.Write(blocks)
	})
	if err == nil && isSynchronous {
		err = f.Sync()
	}
	return count, err
}
