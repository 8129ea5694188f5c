package replica

import "time"

// stalledMachineTimeout is how long a machine may apply none of its committed entries before the replica logs that.
const stalledMachineTimeout = time.Minute

// machineProgress is when a replica's machine last had no backlog, or applied an entry.
type machineProgress struct {
	appliedIndex uint64
	time         time.Duration
	isReported   bool
}

// reportStalledMachine is called at each maintenance. A machine that hangs, or waits for a disk or an archive, returns no error.
func (g *group) reportStalledMachine() {
	switch p, appliedIndex := &g.machineProgress, g.getAppliedIndex(); {
	case g.getApplyBacklogBytes() == 0 || appliedIndex != p.appliedIndex:
		if p.isReported && g.phase == phaseRunning {
			g.logger.Info("the replica applies entries again", "applied_index", appliedIndex)
		}
		*p = machineProgress{appliedIndex: appliedIndex, time: g.host.now}
	case !p.isReported && g.host.now-p.time >= stalledMachineTimeout && !g.applier.hasInitialBacklog:
		p.isReported = true
		g.logger.Warn("the replica applies no entries; check the disk and the archive, and otherwise restart the node with SIGQUIT, which logs its stacks",
			"duration", stalledMachineTimeout, "applied_index", appliedIndex, "commit_index", g.dispatched.index)
	}
}
