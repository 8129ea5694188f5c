package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	segmentSuffix     = ".wal"
	temporaryFileName = "incomplete.tmp"
	// minSpareCount spare segments are created ahead of the writer.
	minSpareCount = 2
	// Released segments are recycled up to keptSpareCount spares, or up to the free disk space over freeSpaceDivisor.
	keptSpareCount   = 16
	freeSpaceDivisor = 16
	zeroFillBytes    = 256 << 10
	// A log that grows faster than maxZeroFillBytesPerSecond gets segments that are only allocated. Their first use makes each
	// sync half as slow again, but zeros would double the bytes that the disk takes. See journal/design/log-segment-allocation.md.
	maxZeroFillBytesPerSecond = 24 << 20
)

// segmentPool prepares the segments after the one being written, and recycles or deletes released ones.
// The files always have consecutive numbers. Recycling is a rename to the next number.
type segmentPool struct {
	options Options
	queue   platform.Queue
	// first is the oldest file, and isRetryScheduled is true while a retry waits. Both belong to queue.
	first            uint64
	isRetryScheduled bool

	mutex sync.Mutex
	// last is the newest file. Only queue changes it.
	last uint64
	// current is the segment being written, and firstNeeded the oldest one that is not released.
	current, firstNeeded uint64
	isDiskFull           bool
	// acquireTime is the MonotonicTime at which current began, and fillTime how long the segment before it lasted, or 0.
	acquireTime, fillTime time.Duration
}

func listSegments(options Options) (*segmentPool, error) {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	pool := &segmentPool{options: options, first: 1}
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		switch {
		case !isSegment || err != nil:
			continue
		case pool.last == 0:
			pool.first = number
		case number != pool.last+1:
			return nil, fmt.Errorf("segment %d is missing: %w", pool.last+1, platform.ErrCorrupt)
		}
		pool.last = number
	}
	return pool, nil
}

func (p *segmentPool) getPath(number uint64) string {
	return p.options.FS.PathJoin(p.options.Directory, fmt.Sprintf("%012d%s", number, segmentSuffix))
}

func (p *segmentPool) start(current uint64) {
	p.current, p.acquireTime = current, p.options.Runtime.MonotonicTime()
	p.queue = p.options.Runtime.NewQueue("wal-segments")
	p.queue.Post(p.maintainFiles)
}

func (p *segmentPool) stop(done func()) {
	p.queue.Post(func() {
		p.queue.Close()
		done()
	})
}

// acquire makes number the segment being written, if its file is ready.
func (p *segmentPool) acquire(number uint64) (isReady, isDiskFull bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if number > p.last {
		return false, p.isDiskFull
	}
	now := p.options.Runtime.MonotonicTime()
	p.current, p.acquireTime, p.fillTime = number, now, now-p.acquireTime
	p.queue.Post(p.maintainFiles)
	return true, false
}

func (p *segmentPool) release(firstNeeded uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.firstNeeded = firstNeeded
	p.queue.Post(p.maintainFiles)
}

// maintainFiles recycles, deletes or creates one file, and posts itself until there is nothing to do.
func (p *segmentPool) maintainFiles() {
	p.mutex.Lock()
	// A log that has not filled its first segment may be idle, and gets only one spare.
	spareCount, expectedSpareCount, hasReleased := p.last-p.current, min(minSpareCount, p.current), p.first < p.firstNeeded
	p.mutex.Unlock()
	var err error
	switch {
	case hasReleased:
		err = p.retireSegment(p.hasRoomForSpare(spareCount))
	case spareCount < expectedSpareCount:
		err = p.createSegment()
	default:
		return
	}
	p.mutex.Lock()
	p.isDiskFull = IsDiskFull(err)
	p.mutex.Unlock()
	switch {
	case err == nil:
		p.queue.Post(p.maintainFiles)
	case !IsDiskFull(err):
		p.options.Runtime.Fatal(fmt.Errorf("prepare a log segment in %s: %w", p.options.Directory, err))
	case !p.isRetryScheduled:
		p.isRetryScheduled = true
		p.queue.PostAfter(diskFullRetryInterval, func() {
			p.isRetryScheduled = false
			p.maintainFiles()
		})
	}
}

// hasRoomForSpare reports whether another segment may be kept beside spareCount. A log shrinks by hundreds of
// megabytes at a checkpoint and soon needs them again, and creating a segment costs as much as filling it.
func (p *segmentPool) hasRoomForSpare(spareCount uint64) bool {
	if spareCount < keptSpareCount {
		return true
	}
	usage, err := p.options.FS.GetDiskUsage(p.options.Directory)
	return err == nil && spareCount*uint64(p.options.SegmentBytes) < usage.AvailBytes/freeSpaceDivisor
}

// retireSegment recycles or deletes the oldest file. Each change is synced before the next, so that a power
// loss leaves no gap. The file is released, so it is no error if another process has deleted it.
func (p *segmentPool) retireSegment(isRecycled bool) error {
	var err error
	if isRecycled {
		err = p.options.FS.Rename(p.getPath(p.first), p.getPath(p.last+1))
	} else {
		err = p.options.FS.Remove(p.getPath(p.first))
	}
	if errors.Is(err, fs.ErrNotExist) {
		isRecycled = false
	} else if err != nil {
		return err
	}
	if err := p.syncDirectory(); err != nil {
		return err
	}
	p.first++
	if isRecycled {
		p.addSegment()
	}
	return nil
}

func (p *segmentPool) isGrowingFast() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.fillTime > 0 && p.fillTime.Seconds()*maxZeroFillBytesPerSecond < float64(p.options.SegmentBytes)
}

func (p *segmentPool) createSegment() error {
	err := createFile(p.options.FS, p.getPath(p.last+1), func(file vfs.File) error {
		if p.isGrowingFast() {
			if err := allocateFile(file, p.options.SegmentBytes); !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
		}
		file = bypassPageCache(file)
		zeros := resizeBlocks(nil, int(min(zeroFillBytes, p.options.SegmentBytes)))
		for remaining := p.options.SegmentBytes; remaining > 0; remaining -= int64(len(zeros)) {
			if _, err := file.Write(zeros[:min(remaining, int64(len(zeros)))]); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		p.addSegment()
	}
	return err
}

func (p *segmentPool) addSegment() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.last++
}

func (p *segmentPool) syncDirectory() error {
	return syncDirectoryOnce(p.options.FS, p.options.Directory)
}
