package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/pacing"
)

const (
	// compactionCategory is the category with which Pebble creates the output of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// closingUrgency ends the pacing of a compaction for which Close waits.
	closingUrgency = 64
)

// pacedFiles keeps a store's compactions within a budget by delaying their writes, since Pebble has no such option.
type pacedFiles struct {
	vfs.FS
	budget  *pacing.Budget
	urgency atomic.Int32
}

func (p *pacedFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return pacedFile{newBufferedFile(file), p.budget.NewThrottle(func() int { return int(p.urgency.Load()) })}, nil
}

func (p *pacedFiles) Unwrap() vfs.FS { return p.FS }

// setBacklog doubles the speed of compactions for each checkpoint in L0 after the ninth.
func (p *pacedFiles) setBacklog(sublevelCount int32) {
	p.urgency.Store(max(0, sublevelCount-l0CompactionThreshold/2-1))
}

type pacedFile struct {
	vfs.File
	throttle *pacing.Throttle
}

func (f pacedFile) Write(data []byte) (int, error) {
	f.throttle.AddBytes(len(data))
	return f.File.Write(data)
}
