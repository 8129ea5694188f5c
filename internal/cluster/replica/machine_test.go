package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// listMachine is a Machine whose state is the list of its entries. It keeps its checkpoint in a subdirectory.
type listMachine struct {
	files       vfs.FS
	directory   string
	group       Group
	exportError error

	mutex      sync.Mutex
	values     []string
	leadership Leadership
}

type listCheckpoint struct {
	Checkpoint
	Values []string
}

func openListMachine(files vfs.FS, directory string, group Group) (*listMachine, Checkpoint, error) {
	m := &listMachine{files: files, directory: directory, group: group}
	saved, err := m.readCheckpoint()
	m.values = saved.Values
	return m, saved.Checkpoint, err
}

func getListPath(directory string) string { return directory + "/state/list" }

func (m *listMachine) readCheckpoint() (saved listCheckpoint, err error) {
	file, err := m.files.Open(getListPath(m.directory))
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err == nil && json.Unmarshal(data, &saved) != nil {
		err = fmt.Errorf("list checkpoint: %w", platform.ErrCorrupt)
	}
	return saved, err
}

func writeListCheckpoint(files vfs.FS, directory string, saved listCheckpoint) error {
	path := getListPath(directory)
	if err := wal.CreateDirectory(files, files.PathDir(path)); err != nil {
		return err
	}
	file, err := files.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(saved), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(files.Rename(path+".tmp", path), wal.SyncDirectory(files, files.PathDir(path)))
}

func (m *listMachine) Apply(_ uint64, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.values = append(m.values, string(data))
}

func (m *listMachine) SetLeadership(leadership Leadership) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leadership = leadership
}

func (m *listMachine) SaveCheckpoint(checkpoint Checkpoint, done func(error)) {
	done(writeListCheckpoint(m.files, m.directory, listCheckpoint{checkpoint, m.getValues()}))
}

func (m *listMachine) ExportCheckpoint(directory string, done func(Checkpoint, error)) {
	saved, err := m.readCheckpoint()
	done(saved.Checkpoint, errors.Join(err, m.exportError, writeListCheckpoint(m.files, directory, saved)))
}

func (m *listMachine) Close(done func()) {
	m.SetLeadership(0)
	done()
}

func (m *listMachine) getValues() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.values)
}

func (m *listMachine) getLeadership() Leadership {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leadership
}
