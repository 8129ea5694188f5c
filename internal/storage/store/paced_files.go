package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

const (
	// compactionCategory is the category with which Pebble creates the output of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// checkpointsPerUrgency further checkpoints in L0 double the speed of a compaction.
	checkpointsPerUrgency = 8
	// concurrentUrgency is the urgency from which a compaction does not wait for that of another store.
	concurrentUrgency = 2
	turnPollInterval  = 50 * time.Millisecond
)

// pacedFiles keeps a store's compactions within a budget by delaying their writes, since Pebble has no such option.
type pacedFiles struct {
	vfs.FS
	budget  *pacing.Budget
	urgency atomic.Int32
	// compacting is Cache.compacting, or nil.
	compacting *atomic.Pointer[pacedFiles]
}

func (p *pacedFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	p.waitForTurn()
	return pacedFile{newBufferedFile(file), p.budget.NewThrottle(func() int { return int(p.urgency.Load()) })}, nil
}

// waitForTurn lets one store of a node compact at a time. Concurrent compactions would all end as late as the last,
// with their inputs and outputs on the disk until then.
func (p *pacedFiles) waitForTurn() {
	for p.compacting != nil && p.compacting.Load() != p && !p.compacting.CompareAndSwap(nil, p) && p.urgency.Load() < concurrentUrgency {
		time.Sleep(turnPollInterval)
	}
}

func (p *pacedFiles) endTurn() {
	if p.compacting != nil {
		p.compacting.CompareAndSwap(p, nil)
	}
}

func (p *pacedFiles) Unwrap() vfs.FS { return p.FS }

func (p *pacedFiles) setBacklog(sublevelCount int32) {
	p.urgency.Store(max(0, sublevelCount-l0CompactionThreshold/2) / checkpointsPerUrgency)
}

type pacedFile struct {
	vfs.File
	throttle *pacing.Throttle
}

func (f pacedFile) Write(data []byte) (int, error) {
	f.throttle.AddBytes(len(data))
	return f.File.Write(data)
}
