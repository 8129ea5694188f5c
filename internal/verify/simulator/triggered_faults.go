package simulator

import (
	"cmp"
	"slices"
	"time"
)

// trigger is an event on one node after which the protocol is exposed for some milliseconds. A fault at a random
// time seldom falls into such an interval, and two faults in a row almost never do.
type trigger string

const (
	triggerPreVoteRequest  trigger = "pre-vote request"
	triggerVoteRequest     trigger = "vote request"
	triggerVote            trigger = "vote"
	triggerElection        trigger = "election"
	triggerLeadershipStart trigger = "start of leadership"
	triggerLeadershipEnd   trigger = "end of leadership"
	triggerTransfer        trigger = "transfer of leadership"
	triggerProbeReply      trigger = "probe reply"
	triggerHandoffSent     trigger = "handoff sent"
	triggerHandoffApplied  trigger = "handoff applied"
	triggerNewGroup        trigger = "new group"
	triggerFreeze          trigger = "freeze"
	triggerMachineOpened   trigger = "machine opened"
	triggerCheckpoint      trigger = "checkpoint"
	triggerSnapshotOffer   trigger = "snapshot offer"
	triggerSnapshotDone    trigger = "snapshot done"
	triggerJointStart      trigger = "start of a joint configuration"
	triggerJointEnd        trigger = "end of a joint configuration"
	triggerChangeSent      trigger = "change of members sent"
	triggerAcknowledgement trigger = "acknowledgement"
)

// triggeredAction waits for a trigger. run returns false to wait for the next one.
type triggeredAction struct {
	trigger trigger
	run     func(*node) (isDone bool)
}

// reportTrigger runs the actions that wait for occurred. It is called inside a task of n.
func (o *logObserver) reportTrigger(occurred trigger, n *node) {
	waiting := o.triggeredActions
	o.triggeredActions = nil
	waiting = slices.DeleteFunc(waiting, func(action triggeredAction) bool { return action.trigger == occurred && action.run(n) })
	o.triggeredActions = append(waiting, o.triggeredActions...)
}

// runAfterTrigger calls run at each awaited trigger, until it returns true.
func (f *faultInjector) runAfterTrigger(awaited trigger, run func(*node) (isDone bool)) {
	f.observer.triggeredActions = append(f.observer.triggeredActions, triggeredAction{awaited, run})
}

// immediateFaults take effect inside the task that reports the trigger, so before its writes and frames.
var immediateFaults = []fault{
	{"stalled-log", (*faultInjector).stallLog},
	{"crash-during-stall", (*faultInjector).crashDuringStall},
	{"crash-during-stall", (*faultInjector).crashDuringStall},
	{"stalled-queue", (*faultInjector).stallQueue},
	{"power-loss-during-io", (*faultInjector).cutPowerDuringIO},
	{"one-way-partition", (*faultInjector).blockLinks},
	{"partition", (*faultInjector).partitionNetwork},
	{"repeated-frames", (*faultInjector).repeatFrames},
}

// delayedFaults take effect after that task.
var delayedFaults = []fault{
	{"kill", (*faultInjector).killProcess},
	{"quick-restart", (*faultInjector).restartProcess},
	{"kill-all", applyToAllNodes((*faultInjector).killProcess)},
	{"power-loss", (*faultInjector).cutPower},
	{"pause", (*faultInjector).pauseProcess},
	{"old-disk", (*faultInjector).rollBackDisk},
}

// injectAtTriggers injects faults at the next occurrence of a few of triggers. In half of the cases they all
// follow the node of the first, so that one node meets several faults in one exchange.
func (f *faultInjector) injectAtTriggers(triggers ...trigger) {
	var first *node
	followsFirst := f.DrawChance(0.5)
	for _, index := range f.random.Perm(len(triggers))[:1+f.random.IntN(min(3, len(triggers)))] {
		f.runAfterTrigger(triggers[index], func(n *node) bool {
			if first = cmp.Or(first, n); followsFirst && n != first {
				return false
			}
			f.injectAtTrigger(triggers[index], n)
			return true
		})
	}
}

func (f *faultInjector) injectAtTrigger(occurred trigger, n *node) {
	f.counts["trigger "+string(occurred)]++
	f.logger.Warn("trigger", "trigger", occurred, "node", n.ID())
	for range 1 + f.random.IntN(2) {
		f.injectTriggeredFault(n)
	}
}

func (f *faultInjector) injectTriggeredFault(n *node) {
	if f.DrawChance(0.2) {
		n = f.drawTarget()
	}
	if f.DrawChance(0.55) {
		f.injectFault(drawElement(f.random, immediateFaults...), n)
		return
	}
	delay := f.DrawDuration(0, drawElement[time.Duration](f.random, 0, 1, 5, 50)*time.Millisecond)
	f.scheduleDuringFaults(delay, func() { f.injectFault(drawElement(f.random, delayedFaults...), n) })
}

// progressTriggers are those that a node could report, wrongly, while its log is stalled.
var progressTriggers = []trigger{
	triggerVote, triggerElection, triggerLeadershipStart, triggerProbeReply, triggerHandoffSent, triggerSnapshotDone,
}

// crashDuringStall stalls the log of n, and ends its process, or all processes, when n next makes progress or just
// before the stall ends. The node then forgets whatever it did without waiting for its writes.
func (f *faultInjector) crashDuringStall(n *node) {
	process, duration, isPending := n.Process(), f.drawFaultDuration(), true
	n.StallQueues(logQueueName, duration)
	crash := func() {
		if isPending && n.Process() == process {
			isPending = false
			drawElement(f.random, (*faultInjector).restartProcess, (*faultInjector).cutPower, applyToAllNodes((*faultInjector).killProcess))(f, n)
		}
	}
	for _, awaited := range progressTriggers {
		if f.DrawChance(0.25) {
			continue
		}
		f.runAfterTrigger(awaited, func(reporter *node) bool {
			if reporter == n {
				f.scheduleDuringFaults(f.DrawDuration(0, drawElement(f.random, 0, 2*time.Millisecond)), crash)
			}
			return reporter == n || !isPending
		})
	}
	f.scheduleDuringFaults(duration, func() {
		crash()
		isPending = false
	})
}

var electionTriggers = []trigger{
	triggerLeadershipEnd, triggerTransfer, triggerPreVoteRequest, triggerVoteRequest, triggerVote, triggerElection, triggerLeadershipStart,
}

// interruptElection deposes a leader, and injects faults at the steps of the elections that follow.
func (f *faultInjector) interruptElection(n *node) {
	f.injectAtTriggers(electionTriggers...)
	f.deposeLeader(n)
}

// stallElection deposes a leader, and stalls the log of the first node that reaches one step of the next election.
func (f *faultInjector) stallElection(n *node) {
	f.runAfterTrigger(drawElement(f.random, triggerPreVoteRequest, triggerVoteRequest, triggerVote, triggerElection), func(first *node) bool {
		f.crashDuringStall(first)
		return true
	})
	f.deposeLeader(n)
}

// deposeLeader causes an election or a transfer in a random group. If that has no leader, it hits n.
func (f *faultInjector) deposeLeader(n *node) {
	drawElement(f.random, f.restartProcess, f.shutDownProcess, f.partitionNetwork, f.stallLog, f.fillDisk)(cmp.Or(f.drawLeader(), n))
}

// interruptHandoff injects faults while one shard gives the decision of a transaction to another.
func (f *faultInjector) interruptHandoff(*node) {
	f.injectAtTriggers(triggerHandoffSent, triggerHandoffApplied)
}

// interruptSnapshot makes a replica need a snapshot, and injects faults at the steps of the transfer.
func (f *faultInjector) interruptSnapshot(n *node) {
	f.injectAtTriggers(triggerCheckpoint, triggerSnapshotOffer, triggerMachineOpened, triggerSnapshotDone)
	if f.DrawChance(0.5) {
		f.wipeDisk(n)
	} else {
		f.system.changeMembership()
	}
}

// interruptRecovery makes the replicas on n suspect, and injects faults while they recover.
func (f *faultInjector) interruptRecovery(n *node) {
	f.injectAtTriggers(triggerMachineOpened, triggerProbeReply, triggerVoteRequest, triggerElection)
	f.cutPower(n)
}

// interruptNewGroup starts a membership change. If that is a split, it injects faults at the new shard's first steps.
func (f *faultInjector) interruptNewGroup(*node) {
	f.runAfterTrigger(triggerNewGroup, func(n *node) bool {
		f.injectAtTrigger(triggerNewGroup, n)
		f.injectAtTriggers(triggerMachineOpened, triggerVoteRequest, triggerElection, triggerLeadershipStart, triggerCheckpoint)
		return true
	})
	f.system.changeMembership()
}

// interruptMove starts a membership change. If that moves a replica, it injects faults as the replicas enter and leave
// the joint configuration, and while one of them is suspect in it.
func (f *faultInjector) interruptMove(*node) {
	f.injectAtTriggers(triggerJointStart, triggerJointEnd)
	f.runAfterTrigger(triggerJointStart, func(n *node) bool {
		f.scheduleDuringFaults(0, func() {
			drawElement(f.random, (*faultInjector).cutPower, applyToAllNodes((*faultInjector).cutPower), (*faultInjector).rollBackDuringOutage)(f, n)
		})
		return true
	})
	f.system.changeMembership()
}
