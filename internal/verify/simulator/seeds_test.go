// A simulation runs one goroutine at a time, so the race detector would only make these seeds ten times
// slower. TestSeedReplaysExactly covers the handoffs between its goroutines.

//go:build !race

package simulator

import "testing"

// quickSeedCounts is the number of seeds of each target that `go test` runs.
var quickSeedCounts = map[Target]uint64{TargetReplica: 100, TargetLedger: corruptMachinesSeedInterval, TargetFork: 40}

// requiredCounts names what the quick seeds must reach, so that they cannot pass by doing nothing.
var requiredCounts = map[Target][]string{
	TargetReplica: {
		"write", "read", "state loss", "fault power-loss-during-io", "fault membership-change", "fault stalled-log", "fault stalled-election",
		"trigger vote request", "trigger election", "trigger probe reply", "trigger checkpoint", "old disk after a change",
		"joint configuration of 2 and 3 voters", "joint configuration of 3 and 2 voters", "joint configuration of 3 and 3 voters",
		"joint configuration of 4 and 5 voters", "joint configuration of 5 and 4 voters", "joint configuration of 5 and 5 voters",
		"joint configuration of 3 and 5 voters", "joint configuration of 5 and 3 voters",
	},
	TargetFork: {
		"write of an obsolete history", "former voters that know the present ones", "images after a power loss", "present voters cut off", "conflict of two histories",
		"obsolete history of 3 voters that moved beyond the present log", "obsolete history of 5 voters that moved beyond the present log",
	},
	TargetLedger: {
		"ok transaction", "ok place_order", "ok checkout", "ok audit", "checked transaction", "checked read", "checked rejection",
		"checked notification", "notified fill", "notified takeover", "notification gap",
		"error 300 CODE_STALE_LEASE", "state loss", "shard split", "concurrent split", "shard merge", "probe during a lasting cut", "compared row",
		"equal digest", "missing digest", "fault damaged balances", "fault damaged digest", "replica closed for its state",
		"fault wrong-clock", "trigger handoff sent", "corrupt machines", "undecided start", "entry with an uncertain time",
		"refusal for the work budget", "ok job_delivery", "ok courier_delivery",
	},
}

func TestQuickSeeds(t *testing.T) {
	for target, seedCount := range quickSeedCounts {
		t.Run(string(target), func(t *testing.T) {
			t.Parallel()
			counts := map[string]int{}
			for seed := uint64(1); seed <= seedCount; seed++ {
				result, violation := Run(Options{Target: target, Seed: seed})
				if violation != nil {
					t.Errorf("%v\nreproduce with: go run ./cmd/simulator replay --target %s --seed %d --trace", violation, target, seed)
				}
				for name, count := range result.Counts {
					counts[name] += count
				}
			}
			for _, name := range requiredCounts[target] {
				if counts[name] == 0 {
					t.Errorf("no %q in %d seeds", name, seedCount)
				}
			}
		})
	}
}
