package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/pacing"
)

const (
	// compactionCategory is the category with which Pebble creates the output of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// compactionStepBytes of output take about a millisecond.
	compactionStepBytes = 256 << 10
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
	if err != nil || category != compactionCategory || p.budget == nil {
		return file, err
	}
	return &pacedFile{File: file, files: p, stepTime: p.budget.BeginStep()}, nil
}

func (p *pacedFiles) Unwrap() vfs.FS { return p.FS }

// setBacklog doubles the speed of compactions for each checkpoint in L0 after the ninth.
func (p *pacedFiles) setBacklog(sublevelCount int32) {
	p.urgency.Store(max(0, sublevelCount-l0CompactionThreshold/2-1))
}

type pacedFile struct {
	vfs.File
	files     *pacedFiles
	stepTime  time.Duration
	stepBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.stepBytes += len(data); f.stepBytes >= compactionStepBytes {
		time.Sleep(f.files.budget.EndStep(f.stepTime, int(f.files.urgency.Load())))
		f.stepTime, f.stepBytes = f.files.budget.BeginStep(), 0
	}
	return f.File.Write(data)
}
