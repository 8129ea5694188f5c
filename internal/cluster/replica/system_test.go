package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// directNetwork calls the destination's handler on the sender's goroutine.
type directNetwork struct {
	node     platform.NodeID
	handlers *sync.Map
}

type handlerKey struct {
	node    platform.NodeID
	service platform.Service
}

func (n directNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	handler, exists := n.handlers.Load(handlerKey{destination, service})
	if exists {
		handler.(func(platform.NodeID, []byte))(n.node, bytes.Join(parts, nil))
	}
	return exists
}

func (n directNetwork) Handle(service platform.Service, handler func(platform.NodeID, []byte)) {
	n.handlers.Store(handlerKey{n.node, service}, handler)
}

func (directNetwork) HandleDisconnect(func(platform.NodeID)) {}

func (directNetwork) GetLinkSilence(platform.NodeID) time.Duration { return 0 }

func (directNetwork) IsLinkLossy(platform.NodeID) bool { return false }

func (directNetwork) HandleConnectionLoss(func(platform.NodeID)) {}

// startSystemHosts runs hosts on real goroutines and files, with groups 1 to groupCount on nodes 1 to 3.
func startSystemHosts(tb testing.TB, nodeCount, groupCount int, tuning Tuning, open func(nodeIndex int) OpenMachine) []*Host {
	var hosts []*Host
	handlers := &sync.Map{}
	for index := range nodeCount {
		id, runtime := platform.NodeID(index+1), platform.NewSystem(func(err error) { tb.Error(err) })
		host, err := OpenHost(HostOptions{
			NodeID: id, Runtime: runtime, Network: directNetwork{id, handlers}, FS: vfs.Default, Directory: tb.TempDir(),
			OpenMachine: open(index), Tuning: tuning,
		})
		if err != nil {
			tb.Fatal(err)
		}
		hosts = append(hosts, host)
		tb.Cleanup(func() {
			closed := make(chan struct{})
			host.Close(func() { close(closed) })
			<-closed
			runtime.Stop()
		})
	}
	for group := range groupCount {
		voters := []ID{InitialID(1), InitialID(2), InitialID(3)}
		voters[0], voters[group%3] = voters[group%3], voters[0]
		for _, host := range hosts[:3] {
			host.Bootstrap(BootstrapOptions{Group: GroupID(group + 1), Voters: voters}, func(err error) {
				if err != nil {
					tb.Error(err)
				}
			})
		}
	}
	return hosts
}

// TestGroupMovesOnRealGoroutines gives the race detector writes, reads, checkpoints, a snapshot and a removal.
func TestGroupMovesOnRealGoroutines(t *testing.T) {
	var machines [4]atomic.Pointer[listMachine]
	tuning := Tuning{SegmentBytes: 64 << 10, CheckpointLogBytes: 32 << 10, EntryCacheBytes: 1, SnapshotChunkBytes: 4 << 10}
	hosts := startSystemHosts(t, len(machines), 1, tuning, func(nodeIndex int) OpenMachine {
		return func(_ GroupID, directory string, _ []byte, group Group) (Machine, Checkpoint, error) {
			machine, checkpoint, err := openListMachine(vfs.Default, directory, group)
			machines[nodeIndex].Store(machine)
			return machine, checkpoint, err
		}
	})
	for _, host := range hosts {
		host.SetPlacement(testGroup, []platform.NodeID{2, 3, 4})
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(2 * time.Millisecond) {
		if machines[3].Load() != nil && len(machines[3].Load().getValues()) > 0 && len(hosts[0].Status().Groups) == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the group has not moved: %+v", hosts[1].Status())
		}
		for index := range machines {
			if machine := machines[index].Load(); machine != nil {
				machine.group.Propose(machine.getLeadership(), fmt.Appendf(nil, "%300v", time.Now()))
				machine.group.ConfirmLeadership(machine.getLeadership(), func(bool) {})
			}
		}
	}
	first, second := machines[1].Load().getValues(), machines[3].Load().getValues()
	if count := min(len(first), len(second)); !slices.Equal(first[:count], second[:count]) {
		t.Fatalf("nodes 2 and 4 differ in their first %d values", count)
	}
}

// loadMachine keeps two proposals in flight until remainingCount reaches 0.
type loadMachine struct {
	group          Group
	data           []byte
	remainingCount *atomic.Int64
	done           func()
	leadership     Leadership
}

func (m *loadMachine) Apply(uint64, []byte) {
	if m.leadership == 0 {
		return
	}
	if count := m.remainingCount.Add(-1); count > 0 {
		m.group.Propose(m.leadership, m.data)
	} else if count == 0 {
		m.done()
	}
}

func (m *loadMachine) SetLeadership(leadership Leadership) {
	m.leadership = leadership
	m.group.Propose(leadership, m.data)
	m.group.Propose(leadership, m.data)
}

func (m *loadMachine) SaveCheckpoint(_ Checkpoint, done func(error)) { done(nil) }

func (m *loadMachine) ExportCheckpoint(_ string, done func(Checkpoint, error)) {
	done(Checkpoint{}, errors.ErrUnsupported)
}

func (m *loadMachine) Close(done func()) { done() }

// BenchmarkCommit measures one entry on three replicas with syncs, across 12 groups, without sockets.
func BenchmarkCommit(b *testing.B) {
	for _, entryBytes := range []int{1 << 10, 32 << 10} {
		b.Run(fmt.Sprintf("%dKiB", entryBytes>>10), func(b *testing.B) {
			var remainingCount atomic.Int64
			remainingCount.Store(int64(b.N))
			finished := make(chan struct{})
			b.SetBytes(int64(entryBytes))
			b.ReportAllocs()
			startSystemHosts(b, 3, 12, Tuning{CheckpointLogBytes: 8 << 20}, func(int) OpenMachine {
				return func(_ GroupID, _ string, _ []byte, group Group) (Machine, Checkpoint, error) {
					return &loadMachine{group: group, data: make([]byte, entryBytes), remainingCount: &remainingCount, done: func() { close(finished) }}, Checkpoint{}, nil
				}
			})
			b.ResetTimer()
			<-finished
			b.StopTimer()
		})
	}
}
