package environment

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// pageCache tracks what is not synced in one vfs.MemFS. It outlives processes, and is safe for concurrent use.
type pageCache struct {
	mutex      sync.Mutex
	dirtyFiles map[string]bool
	// unwrittenFiles holds what failed syncs have left, by path.
	unwrittenFiles map[string]unwrittenPages
	// changedEntries holds, for each directory, the paths that were created, removed or renamed since its last sync.
	changedEntries map[string]map[string]bool
}

func newPageCache() *pageCache {
	return &pageCache{dirtyFiles: map[string]bool{}, unwrittenFiles: map[string]unwrittenPages{}, changedEntries: map[string]map[string]bool{}}
}

func (c *pageCache) recordWrite(filePath string, offset int64, length int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dirtyFiles[filePath] = true
	for start, page := range c.unwrittenFiles[filePath] {
		page.isDirty = page.isDirty || start < offset+int64(length) && offset < start+blockBytes
	}
}

// recordSync takes the path of a file or of a directory.
func (c *pageCache) recordSync(syncedPath string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.dirtyFiles, syncedPath)
	delete(c.changedEntries, syncedPath)
	maps.DeleteFunc(c.unwrittenFiles[syncedPath], func(_ int64, page *unwrittenPage) bool { return page.isDirty })
}

// recordEntryChange notes that each of entryPaths now names another file or directory, or none.
func (c *pageCache) recordEntryChange(entryPaths ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entryPath := range entryPaths {
		directory := path.Dir(entryPath)
		if c.changedEntries[directory] == nil {
			c.changedEntries[directory] = map[string]bool{}
		}
		c.changedEntries[directory][entryPath] = true
		deleteFilesBelow(c.dirtyFiles, entryPath)
		deleteFilesBelow(c.unwrittenFiles, entryPath)
	}
}

// deleteFilesBelow deletes entryPath from files, and all paths below it.
func deleteFilesBelow[Value any](files map[string]Value, entryPath string) {
	maps.DeleteFunc(files, func(filePath string, _ Value) bool {
		rest, hasPrefix := strings.CutPrefix(filePath, entryPath)
		return hasPrefix && (rest == "" || rest[0] == '/')
	})
}

func (c *pageCache) hasDirtyFile(suffix string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for filePath := range c.dirtyFiles {
		if strings.HasSuffix(filePath, suffix) {
			return true
		}
	}
	for filePath, pages := range c.unwrittenFiles {
		if len(pages) > 0 && strings.HasSuffix(filePath, suffix) {
			return true
		}
	}
	return false
}

// isEntryDurable reports whether filePath names the same file after a power loss.
func (c *pageCache) isEntryDurable(filePath string) bool {
	for directory := path.Dir(filePath); directory != filePath; filePath, directory = directory, path.Dir(directory) {
		if c.changedEntries[directory][filePath] {
			return false
		}
	}
	return true
}

// writeBack copies a part of the unsynced data of cached, which seed selects, to durable.
func (c *pageCache) writeBack(cached, durable *vfs.MemFS, seed uint64, tear tearFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for filePath := range c.dirtyFiles {
		if !c.isEntryDurable(filePath) {
			continue
		}
		if err := writeBackFile(cached, durable, filePath, newFileRandom(seed, filePath), tear); err != nil {
			panic(err) // A vfs.MemFS fails no operation on a file that exists.
		}
	}
}

// writeBackFile writes all dirty pages of a file or a random subset, which can leave holes of zeros and torn pages.
func writeBackFile(cached, durable *vfs.MemFS, filePath string, random *rand.Rand, tear tearFunc) error {
	content, cachedErr := readWholeFile(cached, filePath)
	synced, durableErr := readWholeFile(durable, filePath)
	if errors.Join(cachedErr, durableErr) != nil {
		return nil //nolint:nilerr // The file was written through a handle whose path no longer exists.
	}
	target, err := durable.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	keepsAllPages := random.IntN(3) == 0
	for start := 0; start < len(content) && err == nil; start += blockBytes {
		switch page := content[start:min(start+blockBytes, len(content))]; {
		case bytes.HasPrefix(synced[min(start, len(synced)):], page):
		case keepsAllPages || random.IntN(3) == 0:
			_, err = target.WriteAt(page, int64(start))
		case random.IntN(3) == 0:
			err = tear(target, page, int64(start), random)
		}
	}
	return errors.Join(err, target.Sync(), target.Close())
}

func readWholeFile(files vfs.FS, filePath string) ([]byte, error) {
	opened, err := files.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return io.ReadAll(opened)
}

// newFileRandom returns a source that does not depend on the order in which files are visited.
func newFileRandom(seed uint64, filePath string) *rand.Rand {
	return rand.New(rand.NewPCG(seed, xxh3.HashString(filePath)))
}
