package environment

import (
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// startWallTime is the wall time at which every simulation starts: 2030-01-01 00:00 UTC.
const startWallTime = 1_893_456_000 * int64(time.Second)

// Node is a simulated machine: a disk, a wall clock and at most one running Process.
type Node struct {
	environment *Environment
	id          platform.NodeID
	// address identifies the machine in the network. It differs from id only in a copy.
	address     platform.NodeID
	disk        *Disk
	process     *Process
	clockOffset time.Duration
	bootCount   int
	// recentFrames is a ring of the deliveries of the last frames, of which frameCount have arrived in all.
	recentFrames [recentFrameCount]func(receiver *Process)
	frameCount   int

	// OnExit, if set, is called after the node's process has ended for any reason. err is the argument
	// of Process.Fatal, or nil.
	OnExit func(err error)
}

// AddNode adds a node with an empty disk and no process.
func (e *Environment) AddNode(id platform.NodeID) *Node {
	if e.nodes[id] != nil {
		panic(fmt.Sprintf("node %d already exists", id))
	}
	e.nodes[id] = &Node{environment: e, id: id, address: id, disk: newDisk(e)}
	return e.nodes[id]
}

// copyAddressOffset is the distance of a copy's address from its ID, and exceeds every ID.
const copyAddressOffset = 1_000_000

// AddCopy adds a machine that has the node's ID and an empty disk. Each frame for that ID goes to both machines, as far as
// their own links allow.
func (n *Node) AddCopy() *Node {
	copied := n.environment.AddNode(n.id + copyAddressOffset)
	copied.id = n.id
	return copied
}

// Address returns the name of the machine in BlockLink and Partition: the node's ID, except in a copy.
func (n *Node) Address() platform.NodeID { return n.address }

// ID returns the node's ID.
func (n *Node) ID() platform.NodeID { return n.id }

// Disk returns the node's disk.
func (n *Node) Disk() *Disk { return n.disk }

// Process returns the running process, or nil.
func (n *Node) Process() *Process { return n.process }

// BootCount returns the number of power losses so far. State that survives a process but not a reboot
// is valid while this value is unchanged.
func (n *Node) BootCount() int { return n.bootCount }

// Start returns a new process on the node, which must have none.
func (n *Node) Start() *Process {
	if n.process != nil {
		panic(fmt.Sprintf("node %d already has a process", n.id))
	}
	n.process = &Process{
		node:        n,
		environment: n.environment,
		mount:       n.disk.newMount(),
		clockOrigin: n.environment.now - n.environment.DrawDuration(0, time.Hour),
	}
	return n.process
}

// Kill ends the process, if there is one, as SIGKILL does. Unsynced writes stay visible and unsynced.
// The other nodes get a disconnect hint.
func (n *Node) Kill() {
	if n.process != nil {
		n.environment.sendDisconnectHints(n.id)
		n.endProcess()
	}
}

// PowerOff ends the process, if there is one, and drops unsynced writes: see Disk.HasWriteBack. No other node is told.
func (n *Node) PowerOff() {
	n.disk.dropUnsyncedWrites()
	n.bootCount++
	if n.process != nil {
		n.endProcess()
	}
}

// PowerOffDuringIO cuts the power inside the running process's operationCount-th next write, sync,
// rename, link or RemoveAll; 0 cancels that. A write is torn: a random subset of its sectors becomes durable,
// and a direct write can leave random bytes in any of its blocks. The rest of
// the interrupted task still runs, with Process.IsAlive false and no effect on the disk or the network.
func (n *Node) PowerOffDuringIO(operationCount int) {
	n.process.mount.armPowerLoss(operationCount, n.environment.random.Uint64())
}

// JumpClock adds offset, which may be negative, to the node's wall clock.
func (n *Node) JumpClock(offset time.Duration) { n.clockOffset += offset }

// ClockOffset returns the difference of the node's wall clock from the true time.
func (n *Node) ClockOffset() time.Duration { return n.clockOffset }

// StallQueues starts no task for duration on the running process's queues whose names start with namePrefix, as if
// each were blocked in a system call. The other queues go on. BackgroundQueueName selects RunInBackground.
func (n *Node) StallQueues(namePrefix string, duration time.Duration) {
	if n.process != nil {
		n.process.stalls = append(n.process.stalls, stall{namePrefix, n.environment.now + duration})
	}
}

// Pause stops the process, if there is one, as SIGSTOP does. Its timers and frames wait for Resume.
func (n *Node) Pause() {
	if n.process != nil {
		n.process.isPaused = true
	}
}

// Resume continues a paused process. Its overdue timers and frames run in a random order.
func (n *Node) Resume() {
	process := n.process
	if process == nil {
		return
	}
	process.isPaused = false
	for _, action := range process.suspendedActions {
		process.schedule(n.environment.DrawDuration(0, time.Millisecond), action)
	}
	process.suspendedActions = nil
}

func (n *Node) endProcess() {
	process := n.process
	process.hasExited = true
	process.mount.detach()
	n.process = nil
	if n.OnExit != nil {
		n.OnExit(process.fatalError)
	}
}
