package replica

import (
	"errors"
	"slices"
)

// The directory of a removed replica is deleted once its machine has closed. On a disk without a free byte, the machine's open
// or close may wait for the very space that the deletion would free. Its files are then deleted first. The machine takes that for
// damage, which nothing reads any more. The directories stay, so that its waiting writes succeed.

// freeRemovedSpace is called at each maintenance.
func (h *Host) freeRemovedSpace() {
	h.closingRemovals = slices.DeleteFunc(h.closingRemovals, func(g *group) bool {
		if g.closeCallbacks == nil {
			return true
		}
		if !h.isWaitingForSpace() {
			return false
		}
		g.logger.Warn("deleting the files of the removed replica before it has closed, because a write waits for disk space")
		path := h.directories.getPath(g.getDirectory())
		h.fileQueue.Post(func() {
			if err := h.directories.deleteRegularFiles(path); err != nil {
				g.logger.Warn("cannot delete obsolete files", "error", err)
			}
		})
		return true
	})
}

func (d directories) deleteRegularFiles(path string) error {
	info, err := d.files.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return d.files.Remove(path)
	}
	names, err := d.files.List(path)
	for _, name := range names {
		err = errors.Join(err, d.deleteRegularFiles(d.files.PathJoin(path, name)))
	}
	return err
}
