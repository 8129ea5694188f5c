package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// The entries of a host's directory.
const (
	logDirectoryName      = "wal"
	setAsideLogPrefix     = "wal-set-aside-"
	replicasDirectoryName = "replicas"
	obsoleteDirectoryName = "obsolete"
	exportsDirectoryName  = "exports"
	replicaNameFormat     = "%d-%x-%x"
)

// directories is the layout of a host's directory. Its methods block on the disk.
type directories struct {
	files vfs.FS
	root  string
}

// replicaDirectory names the directory of a machine.
type replicaDirectory struct {
	group       GroupID
	replica     ID
	directoryID uint64
}

// GetReplicasPath returns the parent of the machines' directories, for hostDirectory as HostOptions.Directory.
func GetReplicasPath(hostDirectory string) string {
	return directories{vfs.Default, hostDirectory}.getReplicasPath()
}

// GetExportsPath returns the parent of the exported checkpoints, for hostDirectory as HostOptions.Directory.
func GetExportsPath(hostDirectory string) string {
	return vfs.Default.PathJoin(hostDirectory, exportsDirectoryName)
}

func (d directories) getLogPath() string { return d.files.PathJoin(d.root, logDirectoryName) }

func (d directories) getReplicasPath() string { return d.files.PathJoin(d.root, replicasDirectoryName) }

func (d directories) getPath(directory replicaDirectory) string {
	return d.files.PathJoin(d.getReplicasPath(), directory.getName())
}

func (d directories) getObsoletePath(directory replicaDirectory) string {
	return d.files.PathJoin(d.root, obsoleteDirectoryName, directory.getName())
}

func (r replicaDirectory) getName() string {
	return fmt.Sprintf(replicaNameFormat, r.group, uint64(r.replica), r.directoryID)
}

func (d directories) getExportPath(transferID uint64) string {
	return d.files.PathJoin(d.root, exportsDirectoryName, fmt.Sprintf("%x", transferID))
}

// prepare creates the layout, deletes the exports of an earlier process, and returns the machines' directories.
func (d directories) prepare() ([]replicaDirectory, error) {
	if err := wal.CreateDirectory(d.files, d.getReplicasPath()); err != nil {
		return nil, err
	}
	if err := d.files.RemoveAll(d.files.PathJoin(d.root, exportsDirectoryName)); err != nil {
		return nil, err
	}
	return d.listReplicas()
}

func (d directories) listReplicas() ([]replicaDirectory, error) {
	return d.listDirectories(d.getReplicasPath())
}

// listObsolete returns the directories that moveToObsolete has moved, and that no operator has deleted.
func (d directories) listObsolete() []replicaDirectory {
	// The parent directory usually does not exist.
	found, _ := d.listDirectories(d.files.PathJoin(d.root, obsoleteDirectoryName))
	return found
}

func (d directories) moveToObsolete(directory replicaDirectory) error {
	target := d.getObsoletePath(directory)
	if err := wal.CreateDirectory(d.files, d.files.PathDir(target)); err != nil {
		return err
	}
	if err := d.files.Rename(d.getPath(directory), target); err != nil {
		return err
	}
	return errors.Join(wal.SyncDirectory(d.files, d.files.PathDir(target)), wal.SyncDirectory(d.files, d.getReplicasPath()))
}

func (d directories) listDirectories(parent string) ([]replicaDirectory, error) {
	names, err := d.files.List(parent)
	slices.Sort(names)
	var found []replicaDirectory
	for _, name := range names {
		var directory replicaDirectory
		if _, err := fmt.Sscanf(name, replicaNameFormat, &directory.group, &directory.replica, &directory.directoryID); err == nil {
			found = append(found, directory)
		}
	}
	return found, err
}

// prepareMachine creates the directory of a machine that starts from genesis, and checks that another's exists.
func (d directories) prepareMachine(directory replicaDirectory, machineOrigin origin) error {
	path := d.getPath(directory)
	if machineOrigin == originGenesis {
		if err := d.files.MkdirAll(path, 0o700); err != nil {
			return err
		}
		return errors.Join(wal.SyncDirectory(d.files, path), wal.SyncDirectory(d.files, d.getReplicasPath()))
	}
	names, err := d.files.List(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return fmt.Errorf("directory %s is missing or empty: %w", path, platform.ErrCorrupt)
	}
	if err != nil {
		return err
	}
	// A killed process may have renamed a checkpoint without a sync, and the log is about to be truncated up to it.
	return wal.SyncDirectory(d.files, path)
}

// adopt durably renames source to directory. It succeeds if an interrupted call has already done so.
func (d directories) adopt(source string, directory replicaDirectory) error {
	target := d.getPath(directory)
	if _, err := d.files.Stat(source); err == nil {
		if err := d.files.RemoveAll(target); err != nil {
			return err
		}
		if err := d.files.Rename(source, target); err != nil {
			return err
		}
	} else if _, targetErr := d.files.Stat(target); targetErr != nil {
		return err
	}
	return errors.Join(wal.SyncDirectory(d.files, d.getReplicasPath()), wal.SyncDirectory(d.files, d.files.PathDir(source)))
}

func (d directories) setLogAside(suffix uint64) error {
	target := d.files.PathJoin(d.root, fmt.Sprintf("%s%x", setAsideLogPrefix, suffix))
	if err := d.files.Rename(d.getLogPath(), target); err != nil {
		return fmt.Errorf("set the log aside: %w", err)
	}
	return wal.SyncDirectory(d.files, d.root)
}

func (d directories) deleteSetAsideLogs() error {
	names, err := d.files.List(d.root)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, setAsideLogPrefix) {
			err = errors.Join(err, d.files.RemoveAll(d.files.PathJoin(d.root, name)))
		}
	}
	return err
}

// deleteDirectories deletes the directories of group for which isObsolete is true, among them all that were
// set aside. A log that was set aside goes with the last such directory.
func (h *Host) deleteDirectories(group GroupID, isObsolete func(replicaDirectory) bool) {
	wasSetAside := h.setAsideGroups[group]
	delete(h.setAsideGroups, group)
	h.postDeletion(group, isObsolete, wasSetAside && len(h.setAsideGroups) == 0)
}

// postDeletion only logs a failure, because a later start repeats the deletion.
func (h *Host) postDeletion(group GroupID, isObsolete func(replicaDirectory) bool, includesLogs bool) {
	h.fileQueue.Post(func() {
		found, err := h.directories.listReplicas()
		for _, directory := range found {
			if directory.group == group && isObsolete(directory) {
				err = errors.Join(err, h.options.FS.RemoveAll(h.directories.getPath(directory)))
			}
		}
		if includesLogs {
			err = errors.Join(err, h.directories.deleteSetAsideLogs())
		}
		if err != nil {
			h.logger.Warn("cannot delete obsolete files", "group", group, "error", err)
		}
	})
}

// deleteReplacedDirectories deletes the directories of the group's earlier replicas, once this one is a voter.
func (g *group) deleteReplacedDirectories() {
	if g.host.setAsideGroups[g.id] && g.configuration.hasVoter(g.replica) {
		g.deleteSetAsideDirectories()
	}
}

func (g *group) deleteSetAsideDirectories() {
	current := g.replica
	g.host.deleteDirectories(g.id, func(directory replicaDirectory) bool { return directory.replica != current })
}

// deleteUnusedSnapshots deletes the replica's directories other than the machine's. No snapshot may be arriving.
func (g *group) deleteUnusedSnapshots() {
	current := g.getDirectory()
	g.host.postDeletion(g.id, func(directory replicaDirectory) bool {
		return directory.replica == current.replica && directory != current
	}, false)
}
