package replica

import (
	"testing"
	"time"
)

type pausingMachine struct {
	Machine
	Pauser
}

// testPauser pauses after every entry while isEnabled.
type testPauser struct {
	isEnabled bool
	resume    func()
}

func (p *testPauser) PauseAfterEntry(resume func()) bool {
	p.resume = resume
	return p.isEnabled
}

func TestPausedMachineGetsItsBacklogInOrderAfterEachResume(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes...)
	follower := c.nodes[0]
	if follower == c.waitForLeader(c.nodes...) {
		follower = c.nodes[1]
	}
	c.cutPower(follower)
	c.writeValues(50)
	pauser := &testPauser{isEnabled: true}
	follower.pauser = pauser
	c.startNodes(follower)
	c.waitUntil("the machine pauses", func() bool { return pauser.resume != nil })
	machine := follower.machines[testGroup]
	for range 3 {
		valueCount := len(machine.getValues())
		machine.group.RequestCheckpoint()
		c.writeValues(1)
		machine.group.ApplyQueue().Post(pauser.resume)
		if c.RunFor(time.Second); len(machine.getValues()) != valueCount+1 {
			t.Fatalf("%d values after one resume, expected %d", len(machine.getValues()), valueCount+1)
		}
	}
	pauser.isEnabled = false
	machine.group.ApplyQueue().Post(pauser.resume)
	c.waitUntilReplicated(c.nodes...)

	// The checkpoint that was requested during the pause has the entries up to its index.
	c.RunFor(time.Second)
	c.cutPower(follower)
	c.startNodes(follower)
	c.waitUntilReplicated(c.nodes...)
}

func TestMachineOnAnExhaustedDiskGetsNoChanceToSaveItsOwnCheckpoint(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(5)
	c.waitUntilReplicated(c.nodes...)
	full, pauser := c.nodes[0], &testPauser{}
	c.cutPower(full)
	full.pauser, c.tuning.MinFreeDiskBytes = pauser, 1<<62
	c.startNodes(full)
	c.waitUntil("the replay has applied a value", func() bool { return full.machines[testGroup] != nil && len(full.machines[testGroup].getValues()) > 0 })
	if pauser.resume != nil {
		t.Fatal("the host called PauseAfterEntry during the replay, although it has no space for a checkpoint")
	}
}
