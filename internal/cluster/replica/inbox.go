package replica

import (
	"sync"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// maxInboxFrameBytes bounds the frames that wait for the loop. Further ones are dropped.
const maxInboxFrameBytes = 256 << 20

// inbox collects the loop's input from other goroutines, and schedules one pass for all of it.
type inbox struct {
	loop    platform.Queue
	runPass func()

	mutex       sync.Mutex
	pending     input
	isScheduled bool
}

// input is what one pass of the loop handles.
type input struct {
	frames     []receivedFrame
	frameBytes int
	// locations belong to the oldest records that were not yet reported durable.
	locations []wal.Location
	proposals []proposal
	reads     []read
	tasks     []func()
	hasTick   bool
}

type receivedFrame struct {
	source platform.NodeID
	data   []byte
}

type proposal struct {
	group      *group
	leadership Leadership
	data       []byte
}

type read struct {
	group      *group
	leadership Leadership
	done       func(confirmed bool)
}

func (i *inbox) addFrame(source platform.NodeID, frame []byte) {
	i.mutex.Lock()
	defer i.unlockAndSchedule()
	if i.pending.frameBytes < maxInboxFrameBytes {
		i.pending.frames = append(i.pending.frames, receivedFrame{source, frame})
		i.pending.frameBytes += len(frame) + entryOverheadBytes
	}
}

func (i *inbox) addLocations(locations []wal.Location) {
	i.mutex.Lock()
	defer i.unlockAndSchedule()
	i.pending.locations = append(i.pending.locations, locations...)
}

func (i *inbox) addProposal(added proposal) {
	i.mutex.Lock()
	defer i.unlockAndSchedule()
	i.pending.proposals = append(i.pending.proposals, added)
}

func (i *inbox) addRead(added read) {
	i.mutex.Lock()
	defer i.unlockAndSchedule()
	i.pending.reads = append(i.pending.reads, added)
}

func (i *inbox) addTask(task func()) {
	i.mutex.Lock()
	defer i.unlockAndSchedule()
	i.pending.tasks = append(i.pending.tasks, task)
}

func (i *inbox) addTick() {
	i.mutex.Lock()
	defer i.unlockAndSchedule()
	i.pending.hasTick = true
}

// expectPass announces a pass that the loop is about to run, so that no other is scheduled.
func (i *inbox) expectPass() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isScheduled = true
}

func (i *inbox) unlockAndSchedule() {
	wasScheduled := i.isScheduled
	i.isScheduled = true
	i.mutex.Unlock()
	if !wasScheduled {
		i.loop.Post(i.runPass)
	}
}

// swap returns the pending input, and collects further input in the slices of used.
func (i *inbox) swap(used input) input {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.pending
	i.pending, i.isScheduled = used, false
	return taken
}

// reset returns an empty input with the capacity of in.
func (in input) reset() input {
	return input{
		frames:    resetSlice(in.frames),
		locations: in.locations[:0],
		proposals: resetSlice(in.proposals),
		reads:     resetSlice(in.reads),
		tasks:     resetSlice(in.tasks),
	}
}

// resetSlice empties values and drops its references.
func resetSlice[Value any](values []Value) []Value {
	clear(values)
	return values[:0]
}
