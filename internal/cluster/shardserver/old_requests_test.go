package shardserver

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func TestActionWithALookupDoesNotWaitForQueries(t *testing.T) {
	for name, saturateQueries := range map[string]func(*Server){
		"workers": func(s *Server) { s.options.QueryLimiter = &QueryLimiter{runningCount: maxRunningQueryCount} },
		"slots": func(s *Server) {
			for class := range routing.ClassCount {
				s.proposer.outstanding[class][querySlots] = classLimits[class].outstandingCount
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.reopenFirstShard(history.Options{Archive: &history.Archive{Store: objectMap{}}}, true)
			account := c.newAccount(c.slotMap.Ranges[0].Slots)
			saturateQueries(c.groups[1].server)
			for range 2 * maxRunningQueryCount {
				c.execute(c.newMint(account, account))
			}
		})
	}
}
