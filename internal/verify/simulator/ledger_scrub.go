package simulator

import (
	"maps"
	"slices"
	"time"

	ledgernode "github.com/dovetailforge/meridian/internal/server/node"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
)

// scheduleScrub runs one pass of the scrub in the node's present process, at a random time. To save CPU, it skips
// most nodes that have no corrupt file.
func (l *ledgerSystem) scheduleScrub(n *node, core *ledgernode.Core) {
	if !n.hasCorruptFile && l.DrawChance(0.9) {
		return
	}
	process := n.Process()
	queue := process.NewQueue("scrub")
	runCheck := func(check scrub.Check) {
		switch isDamaged, err := check.Run(process.FS()); {
		case !process.IsAlive():
		case err != nil || isDamaged && !n.hasCorruptFile:
			l.fail("scrub of node %d: damaged %t, error %v, expected neither", n.ID(), isDamaged, err)
		case isDamaged:
			l.counts["damaged file found by the scrub"]++
		}
	}
	queue.PostAfter(l.DrawDuration(0, 3*time.Second), func() {
		servers := core.Servers()
		for _, id := range slices.Sorted(maps.Keys(servers)) {
			servers[id].ListChecks(func(checks []scrub.Check) {
				for _, check := range checks {
					queue.PostAfter(l.DrawDuration(0, 300*time.Millisecond), func() { runCheck(check) })
				}
			})
		}
	})
}
