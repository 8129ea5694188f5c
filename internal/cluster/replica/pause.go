package replica

// Pauser is a Machine that can stop its input. A follower's backlog is otherwise applied before any SaveCheckpoint, however
// much memory its changes take.
type Pauser interface {
	// PauseAfterEntry follows each Apply while the disk has space for a checkpoint, which the machine may then start. If it
	// returns true, the host calls no method but Close until the machine has called resume, in a later task of the apply queue.
	// That must not depend on further entries.
	PauseAfterEntry(resume func()) bool
}

// pauseState belongs to the apply queue.
type pauseState struct {
	isPaused bool
	// tasks holds the host's calls that have become due during the pause, in order.
	tasks []func()
}

// postInOrder runs task on the apply queue after the earlier ones, and outside any pause.
func (a *applier) postInOrder(task func()) {
	a.queue.Post(func() {
		if a.pause.isPaused {
			a.pause.tasks = append(a.pause.tasks, task)
		} else {
			task()
		}
	})
}

// pauseBatch reports whether the machine pauses after the first appliedCount entries of batch, whose rest then comes first.
func (a *applier) pauseBatch(batch *applyBatch, appliedCount int) bool {
	if pauser, isPauser := a.machine.(Pauser); !isPauser || !a.group.host.hasCheckpointSpace.Load() || !pauser.PauseAfterEntry(a.resume) {
		return false
	}
	batch.entries, batch.locations = batch.entries[appliedCount:], nil
	a.pause = pauseState{true, append([]func(){func() { a.applyBatch(batch) }}, a.pause.tasks...)}
	return true
}

func (a *applier) resume() {
	for a.pause.isPaused = false; !a.pause.isPaused && len(a.pause.tasks) > 0; {
		task := a.pause.tasks[0]
		a.pause.tasks[0], a.pause.tasks = nil, a.pause.tasks[1:]
		task()
	}
}
