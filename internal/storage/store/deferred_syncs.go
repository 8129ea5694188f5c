package store

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// deferredSyncFiles is a file system that omits the syncs of chosen directories and of their metadata files. Pebble orders
// each step of an export, an open or an ingestion by a sync. A directory that is discarded after a crash unless it is complete
// needs no such order, and a split or a merge waits for those steps. Tables are always synced. It is safe for concurrent use.
type deferredSyncFiles struct {
	vfs.FS
	// directories has a key for each argument of deferSyncs, until syncDirectory.
	directories sync.Map
}

func (d *deferredSyncFiles) Unwrap() vfs.FS { return d.FS }

func (d *deferredSyncFiles) deferSyncs(directory string) {
	d.directories.Store(d.PathJoin(directory), nil)
}

func (d *deferredSyncFiles) isDeferred(directory string) bool {
	_, isFound := d.directories.Load(d.PathJoin(directory))
	return isFound
}

func isMetadataFile(name string) bool {
	return !strings.HasSuffix(name, tableSuffix) && name != stagingFileName
}

func (d *deferredSyncFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	if err != nil || !d.isDeferred(d.PathDir(path)) || !isMetadataFile(d.PathBase(path)) {
		return file, err
	}
	return unsyncedFile{file}, nil
}

func (d *deferredSyncFiles) OpenDir(path string) (vfs.File, error) {
	file, err := d.FS.OpenDir(path)
	if err != nil || !d.isDeferred(path) {
		return file, err
	}
	return unsyncedFile{file}, nil
}

// syncDirectory ends the effect of deferSyncs, and makes directory durable. No file of it may be written afterwards.
func (d *deferredSyncFiles) syncDirectory(directory string) error {
	d.directories.Delete(d.PathJoin(directory))
	names, err := d.List(directory)
	slices.Sort(names)
	for _, name := range names {
		if err == nil && isMetadataFile(name) {
			err = d.syncContent(d.PathJoin(directory, name))
		}
	}
	if err != nil {
		return err
	}
	return wal.SyncDirectory(d.FS, directory)
}

// syncContent skips an empty file, such as a marker, which the sync of its directory covers.
func (d *deferredSyncFiles) syncContent(path string) error {
	if info, err := d.Stat(path); err != nil || info.Size() == 0 {
		return err
	}
	file, err := d.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }
