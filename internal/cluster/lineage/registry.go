// Package lineage keeps two processes from acting as one node.
//
// A lineage is a series of processes of which each began with everything that the one before had synced. A node
// starts a new one whenever its position file does not vouch for its disk: after a reboot, and in a copy of its
// directory. Its replicas are then suspect, and recover through their peers. Each peer durably notes the new
// lineage before its replicas send another frame, and refuses the earlier ones for ever. The original of a copy
// therefore cannot vote or acknowledge beside it, or come back later without what the copy has promised.
package lineage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const (
	// maxHistoryLength is the number of lineages that are kept for each node.
	maxHistoryLength = 64
	// duplicateRetention is how long a refused process is reported.
	duplicateRetention = 10 * time.Minute
	maxDuplicateCount  = 64
	// saveRetryDelay follows a failed write of the file.
	saveRetryDelay = 250 * time.Millisecond
)

type duplicate struct {
	node    platform.NodeID
	address string
}

// Registry is a node's record of its own lineages and of its peers'. It implements transport.Lineages, and is safe
// for concurrent use.
type Registry struct {
	// OnChange, if set before the first concurrent use, is called by AdmitFrame when a peer has a new lineage.
	OnChange func(peer platform.NodeID)

	node    platform.NodeID
	runtime platform.Runtime
	// queue runs the writes for which no caller waits.
	queue  platform.Queue
	logger *slog.Logger
	// saveMutex is held during a write of the file, and is acquired before mutex.
	saveMutex sync.Mutex
	file      slotFile
	// gate is closed from a change of a peer's history until the file has it.
	gate frameGate

	// version counts the supersessions that this process has learned. It changes under mutex.
	version atomic.Uint64

	mutex sync.Mutex
	// versions holds the version at which each history last changed, unless that was before Open.
	versions map[platform.NodeID]uint64
	// histories lists the lineages of each node, the current one last. The slices are immutable.
	histories map[platform.NodeID][]uint64
	// unsavedNodes holds the nodes whose history differs from the file's.
	unsavedNodes map[platform.NodeID]bool
	// isSavePending is set while a write waits for queue, and hasSaveFailed from a failed write until one succeeds.
	isSavePending, hasSaveFailed bool
	refusalTimes                 map[duplicate]time.Time
}

// Open reads the registry of node from path. If the file is missing or damaged, the registry is empty.
func Open(files vfs.FS, path string, node platform.NodeID, runtime platform.Runtime, logger *slog.Logger) (*Registry, error) {
	r := &Registry{
		file: slotFile{files: files, path: path}, node: node, runtime: runtime, queue: runtime.NewQueue("lineages"), logger: logger,
		histories: map[platform.NodeID][]uint64{}, unsavedNodes: map[platform.NodeID]bool{}, refusalTimes: map[duplicate]time.Time{},
		versions: map[platform.NodeID]uint64{},
	}
	payload, err := r.file.readPayload()
	if errors.Is(err, platform.ErrCorrupt) {
		logger.Warn("ignoring the recorded lineages", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err != nil {
		return r, nil
	}
	if r.histories, err = decodeHistories(payload); err == nil && r.file.slotBytes == 0 {
		// The file of an earlier release gets its slots while the disk may still have space.
		r.unsavedNodes[node] = true
		r.SaveChanges()
	}
	return r, err
}

// GetHistory implements transport.Lineages.
func (r *Registry) GetHistory(node platform.NodeID) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.histories[node]
}

// GetCurrent implements transport.Lineages.
func (r *Registry) GetCurrent(node platform.NodeID) uint64 {
	if history := r.GetHistory(node); len(history) > 0 {
		return history[len(history)-1]
	}
	return 0
}

// StartLineage gives this node a new lineage, and returns it.
func (r *Registry) StartLineage() uint64 {
	started := rand.Uint64() | 1
	r.Admit(r.node, []uint64{started})
	return started
}

// Admit implements transport.Lineages.
func (r *Registry) Admit(node platform.NodeID, history []uint64) bool {
	r.mutex.Lock()
	r.mergeHistory(node, history)
	isUnsaved := r.unsavedNodes[node]
	r.mutex.Unlock()
	if isUnsaved {
		r.SaveChanges()
	}
	return r.GetCurrent(node) == history[len(history)-1]
}

// mergeHistory makes the last lineage of history the current one of node, unless it is known. The caller holds mutex.
func (r *Registry) mergeHistory(node platform.NodeID, history []uint64) (isNew bool) {
	known, current := r.histories[node], history[len(history)-1]
	if slices.Contains(known, current) {
		return false
	}
	merged := slices.DeleteFunc(slices.Clone(history), func(lineage uint64) bool { return slices.Contains(known, lineage) })
	// The two lists may have forgotten different old lineages. Those that this node has met are kept longest.
	return r.setHistory(node, slices.Concat(merged[:len(merged)-1], known, []uint64{current}))
}

// setHistory keeps the last maxHistoryLength lineages of history. The caller holds mutex.
func (r *Registry) setHistory(node platform.NodeID, history []uint64) (isChanged bool) {
	if history = history[max(0, len(history)-maxHistoryLength):]; slices.Equal(history, r.histories[node]) {
		return false
	}
	r.histories[node], r.unsavedNodes[node] = history, true
	if node != r.node {
		r.gate.isClosed.Store(true)
	}
	if node != r.node && len(history) > 1 {
		r.versions[node] = r.version.Add(1)
	}
	return true
}

// scheduleSave has queue write the file after delay. The caller holds mutex.
func (r *Registry) scheduleSave(delay time.Duration) {
	if r.isSavePending {
		return
	}
	r.isSavePending = true
	r.queue.PostAfter(delay, func() {
		r.mutex.Lock()
		r.isSavePending = false
		r.mutex.Unlock()
		r.SaveChanges()
	})
}

// SaveChanges writes the file, unless it is up to date. A write that lacks space, descriptors or memory is repeated until it succeeds.
// No peer is refused meanwhile, but the frames of the replicas wait if a peer's lineage is not saved. Any other failure stops the node.
func (r *Registry) SaveChanges() {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	r.mutex.Lock()
	isUnsaved, histories := len(r.unsavedNodes) > 0, maps.Clone(r.histories)
	r.mutex.Unlock()
	if !isUnsaved {
		return
	}
	err := r.file.writePayload(encodeHistories(histories))
	if errors.Is(err, topology.ErrSyncFailed) || err != nil && !diskio.IsTransient(err) {
		r.runtime.Fatal(fmt.Errorf("record the lineages: %w", err))
		return
	}
	r.recordSaveResult(histories, err)
	r.gate.sendHeldFrames()
}

// recordSaveResult takes the result of a write of histories.
func (r *Registry) recordSaveResult(histories map[platform.NodeID][]uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil && !r.hasSaveFailed {
		r.logger.Warn("cannot record the lineages; this node's replicas send nothing while a peer's is missing", "path", r.file.path, "error", err)
	}
	if r.hasSaveFailed = err != nil; r.hasSaveFailed {
		r.scheduleSave(saveRetryDelay)
		return
	}
	maps.DeleteFunc(r.unsavedNodes, func(id platform.NodeID, _ bool) bool { return slices.Equal(r.histories[id], histories[id]) })
	r.gate.isClosed.Store(len(r.unsavedNodes) > 1 || len(r.unsavedNodes) == 1 && !r.unsavedNodes[r.node])
}

// ReportDuplicate implements transport.Lineages.
func (r *Registry) ReportDuplicate(node platform.NodeID, address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteOldRefusals()
	refused := duplicate{node, address}
	_, isKnown := r.refusalTimes[refused]
	if !isKnown {
		r.logger.Error("refused a second process with the identity of a node: its data directory was copied", "duplicate_node", node, "peer_address", address)
	}
	if isKnown || len(r.refusalTimes) < maxDuplicateCount {
		r.refusalTimes[refused] = time.Now()
	}
}

func (r *Registry) deleteOldRefusals() {
	maps.DeleteFunc(r.refusalTimes, func(_ duplicate, refusalTime time.Time) bool { return time.Since(refusalTime) > duplicateRetention })
}

// ListDuplicates returns the processes that were refused within duplicateRetention.
func (r *Registry) ListDuplicates() (processes []*meridianv1.DuplicateProcess) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteOldRefusals()
	for refused := range r.refusalTimes {
		processes = append(processes, &meridianv1.DuplicateProcess{Node: uint32(refused.node), PeerAddress: refused.address})
	}
	slices.SortFunc(processes, func(first, second *meridianv1.DuplicateProcess) int {
		return cmp.Or(cmp.Compare(first.Node, second.Node), cmp.Compare(first.PeerAddress, second.PeerAddress))
	})
	return processes
}
