package simulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/wal"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const counterFileName = "counter"

// counterState is the state of a counterMachine: the number of entries applied, and their hash.
type counterState struct{ count, hash uint64 }

// counterChecker is told what each counterMachine does.
type counterChecker interface {
	checkState(m *counterMachine, previous counterState)
	acknowledgeWrite(m *counterMachine)
	fail(format string, arguments ...any)
}

// counterMachine is the minimal replica.Machine. Its checkpoint is one file.
type counterMachine struct {
	system    counterChecker
	process   *environment.Process
	id        replica.GroupID
	group     replica.Group
	directory string

	state      counterState
	leadership replica.Leadership
	// proposals holds the hashes of the entries that this period of leadership proposed and has not applied.
	proposals []uint64
	isSaving  bool
}

func (m *counterMachine) Apply(index uint64, data []byte) {
	dataHash, previous := xxh3.Hash(data), m.state
	m.state = counterState{m.state.count + 1, xxh3.HashSeed(data, m.state.hash)}
	m.system.checkState(m, previous)
	if m.leadership == 0 {
		return
	}
	if len(m.proposals) == 0 || m.proposals[0] != dataHash {
		m.system.fail("group %d: the leader applies index %d, which is not its next proposal", m.id, index)
		return
	}
	m.proposals = m.proposals[1:]
	m.system.acknowledgeWrite(m)
}

func (m *counterMachine) SetLeadership(leadership replica.Leadership) {
	m.leadership, m.proposals = leadership, nil
}

func (m *counterMachine) SaveCheckpoint(checkpoint replica.Checkpoint, done func(error)) {
	encoded := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, m.state.count), m.state.hash), checkpoint.Index)
	encoded = codec.AppendBytes(encoded, checkpoint.Metadata)
	encoded = binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
	m.isSaving = true
	m.process.RunInBackground(func() {
		m.isSaving = false
		done(m.replaceFile(encoded))
	})
}

func (m *counterMachine) replaceFile(content []byte) error {
	fs := m.process.FS()
	path := fs.PathJoin(m.directory, counterFileName)
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(fs.Rename(path+".new", path), wal.SyncDirectory(fs, m.directory))
}

func (m *counterMachine) ExportCheckpoint(directory string, done func(replica.Checkpoint, error)) {
	fs := m.process.FS()
	_, checkpoint, err := readCounterFile(fs, m.directory)
	if err == nil {
		err = fs.MkdirAll(directory, 0o700)
	}
	if err == nil && checkpoint.Index != 0 {
		err = errors.Join(fs.Link(fs.PathJoin(m.directory, counterFileName), fs.PathJoin(directory, counterFileName)), wal.SyncDirectory(fs, directory))
	}
	done(checkpoint, err)
}

func (m *counterMachine) Close(done func()) {
	m.leadership = 0
	if m.isSaving {
		m.group.ApplyQueue().PostAfter(time.Millisecond, func() { m.Close(done) })
		return
	}
	done()
}

func readCounterFile(fs vfs.FS, directory string) (counterState, replica.Checkpoint, error) {
	path := fs.PathJoin(directory, counterFileName)
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return counterState{}, replica.Checkpoint{}, nil
	} else if err != nil {
		return counterState{}, replica.Checkpoint{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return counterState{}, replica.Checkpoint{}, err
	}
	length := len(content) - 8
	if length < 0 || binary.LittleEndian.Uint64(content[length:]) != xxh3.Hash(content[:length]) {
		return counterState{}, replica.Checkpoint{}, fmt.Errorf("%s: wrong checksum: %w", path, platform.ErrCorrupt)
	}
	reader := codec.NewReader(content[:length])
	return counterState{reader.Uint(), reader.Uint()}, replica.Checkpoint{Index: reader.Uint(), Metadata: reader.Bytes()}, nil
}
