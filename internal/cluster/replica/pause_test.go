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
