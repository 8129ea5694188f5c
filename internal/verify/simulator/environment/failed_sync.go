package environment

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a failed sync, Linux marks the file's pages clean although it has not written them. Reads return their new content and
// the next sync succeeds, but the disk has the old content until the page is written again. The vfs.MemFS holds what the
// cache does, as if it were synced, and unwrittenPages holds the difference.

// unwrittenPage is a page whose write-back has failed.
type unwrittenPage struct {
	diskContent []byte
	// isDirty is set by a later write to the page, so that the next sync stores all of it.
	isDirty bool
}

// unwrittenPages holds the pages of one file by offset.
type unwrittenPages map[int64]*unwrittenPage

// markDirtyPagesClean is the effect of a failed sync of f. A directory, or a file that a power loss would remove, stays unsynced.
func (f *file) markDirtyPagesClean() error {
	c := f.mount.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.dirtyFiles[f.path] || !c.isEntryDurable(f.path) {
		return nil
	}
	cached, cachedErr := readWholeFile(f.mount.MemFS, f.path)
	synced, syncedErr := readWholeFile(f.mount.CrashClone(vfs.CrashCloneCfg{}), f.path)
	if errors.Join(cachedErr, syncedErr) != nil {
		return nil //nolint:nilerr // The file was written through a handle whose path no longer exists.
	}
	synced = append(synced, make([]byte, max(0, len(cached)-len(synced)))...)
	pages := unwrittenPages{}
	for start := 0; start < len(cached); start += blockBytes {
		end := min(start+blockBytes, len(cached))
		if earlier := c.unwrittenFiles[f.path][int64(start)]; earlier != nil {
			pages[int64(start)] = &unwrittenPage{diskContent: earlier.diskContent}
		} else if !bytes.Equal(cached[start:end], synced[start:end]) {
			pages[int64(start)] = &unwrittenPage{diskContent: synced[start:end]}
		}
	}
	c.unwrittenFiles[f.path] = pages
	delete(c.dirtyFiles, f.path)
	return f.File.Sync()
}

// EvictCachedPages implements wal.PageEvicter. It does nothing while the file has unsynced writes.
func (f *file) EvictCachedPages() error {
	c := f.mount.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pages := c.unwrittenFiles[f.path]
	if len(pages) == 0 || c.dirtyFiles[f.path] || f.mount.isDetached.Load() {
		return nil
	}
	delete(c.unwrittenFiles, f.path)
	return pages.restoreDiskContent(f.mount.MemFS, f.path)
}

func (p unwrittenPages) restoreDiskContent(files *vfs.MemFS, filePath string) error {
	target, err := files.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset, page := range p {
		_, writeErr := target.WriteAt(page.diskContent, offset)
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, target.Sync(), target.Close())
}

// cloneDurableFiles returns what the disk holds of cached.
func (c *pageCache) cloneDurableFiles(cached *vfs.MemFS) *vfs.MemFS {
	durable := cached.CrashClone(vfs.CrashCloneCfg{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for filePath, pages := range c.unwrittenFiles {
		if len(pages) == 0 || !c.isEntryDurable(filePath) {
			continue
		}
		if err := pages.restoreDiskContent(durable, filePath); err != nil {
			panic(err) // A vfs.MemFS fails no operation on a file that exists.
		}
	}
	return durable
}

// recordRename is recordEntryChange, but the unwritten pages of a file stay with it.
func (c *pageCache) recordRename(oldPath, newPath string) {
	c.mutex.Lock()
	pages := c.unwrittenFiles[oldPath]
	c.mutex.Unlock()
	c.recordEntryChange(oldPath, newPath)
	if len(pages) > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.unwrittenFiles[newPath] = pages
	}
}
