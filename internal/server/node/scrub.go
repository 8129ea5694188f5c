package node

import (
	"time"

	"github.com/dovetailforge/meridian/internal/storage/deferred"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
)

// listChecksTimeout ends the wait for a replica that has closed in the meantime.
const listChecksTimeout = 10 * time.Second

// listChecks returns a check for each immutable file of the node's shards.
func (p *process) listChecks() (checks []scrub.Check) {
	for _, server := range p.core.Servers() {
		result := make(chan []scrub.Check, 1)
		server.ListChecks(func(listed []scrub.Check) { result <- listed })
		select {
		case listed := <-result:
			for _, check := range listed {
				check.Verify = deferred.SkipPlaceholders(check.Verify)
				checks = append(checks, check)
			}
		case <-time.After(listChecksTimeout):
		}
	}
	return checks
}
