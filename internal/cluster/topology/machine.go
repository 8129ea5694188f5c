package topology

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

const (
	checkpointFileName = "checkpoint"
	// initialPartBaseVersion marks an entry that only adds credentials to the first version, ahead of its entry. A release that
	// does not know such entries stops at that base version, and so does not drop them.
	initialPartBaseVersion = math.MaxUint64
)

// machine is the topology group's replica.Machine. A log entry is the changes from one version to the
// next, already validated by the controller, so applying it is the merge that every cache also uses.
// The state starts empty, and the first leader logs the initial topology.
type machine struct {
	agent     *Agent
	files     vfs.FS
	directory string
	group     replica.Group
	state     State
	// saved is the payload of the checkpoint file, and savedCheckpoint what it includes.
	saved           []byte
	savedCheckpoint replica.Checkpoint
}

// OpenMachine opens this node's replica of the topology group in directory.
func (a *Agent) OpenMachine(files vfs.FS, directory string, group replica.Group) (replica.Machine, replica.Checkpoint, error) {
	m := &machine{agent: a, files: files, directory: directory, group: group, state: State{&meridianv1.Topology{}}}
	payload, err := ReadFile(files, files.PathJoin(directory, checkpointFileName))
	if errors.Is(err, fs.ErrNotExist) {
		m.saved = m.encodeCheckpoint(replica.Checkpoint{})
		return m, replica.Checkpoint{}, files.MkdirAll(directory, 0o700)
	}
	if err == nil {
		// A killed process may not have synced the file's rename, and the host will drop the entries that it covers.
		err = wal.SyncDirectory(files, directory)
	}
	if err != nil {
		return nil, replica.Checkpoint{}, err
	}
	reader := codec.NewReader(payload)
	m.saved, m.savedCheckpoint = payload, replica.Checkpoint{Index: reader.Uint(), Metadata: reader.Bytes()}
	if err := errors.Join(m.state.UnmarshalVT(reader.Rest()), reader.Err()); err != nil {
		return nil, replica.Checkpoint{}, fmt.Errorf("topology checkpoint in %s: %w: %w", directory, platform.ErrCorrupt, err)
	}
	m.publishState()
	return m, m.savedCheckpoint, nil
}

func (m *machine) Apply(index uint64, data []byte) {
	changes := &meridianv1.Topology{}
	switch err := changes.UnmarshalVT(data); {
	case err == nil && changes.BaseVersion == m.state.Version:
		m.state = m.state.merge(changes)
	case err == nil && changes.BaseVersion == initialPartBaseVersion && m.state.Version == 0:
		m.state = State{&meridianv1.Topology{Credentials: slices.Concat(m.state.Credentials, changes.Credentials)}}
	default:
		panic(fmt.Sprintf("topology entry %d has base version %d, expected %d (decoding error: %v)", index, changes.BaseVersion, m.state.Version, err))
	}
	m.publishState()
}

func (m *machine) publishState() {
	state := m.state
	m.agent.queue.Post(func() { m.agent.handleCommit(state) })
}

func (m *machine) SetLeadership(leadership replica.Leadership) {
	state := m.state
	m.agent.queue.Post(func() { m.agent.setLeadership(m.group, leadership, state) })
}

func (m *machine) encodeCheckpoint(checkpoint replica.Checkpoint) []byte {
	return append(codec.AppendBytes(codec.AppendUint(nil, checkpoint.Index), checkpoint.Metadata), encodeMessage(m.state)...)
}

// SaveCheckpoint writes on the apply queue: the file is small, and no action waits for this group.
func (m *machine) SaveCheckpoint(checkpoint replica.Checkpoint, done func(error)) {
	m.saved, m.savedCheckpoint = m.encodeCheckpoint(checkpoint), checkpoint
	done(m.writeCheckpoint(m.directory))
}

func (m *machine) ExportCheckpoint(directory string, done func(replica.Checkpoint, error)) {
	done(m.savedCheckpoint, m.writeCheckpoint(directory))
}

func (m *machine) writeCheckpoint(directory string) error {
	if err := m.files.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return WriteFile(m.files, m.files.PathJoin(directory, checkpointFileName), m.saved)
}

func (m *machine) Close(done func()) {
	m.SetLeadership(0)
	done()
}
