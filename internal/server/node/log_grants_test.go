package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

func TestLogGrantCoversOnlyTheEntriesCommittedWhileTheNodeWasCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastCurrentIndex = 6
		var commitIndex atomic.Uint64
		grants := &logGrants{
			getStatus: func() replica.Status {
				return replica.Status{Groups: []replica.GroupStatus{{Group: 1, CommitIndex: commitIndex.Load()}}}
			},
			isCurrent: func() bool { return commitIndex.Load() <= lastCurrentIndex },
		}
		connection, closeConnection := context.WithCancel(t.Context())
		caller := logCaller{connection, 9}
		grants.addGrant(caller)
		for commitIndex.Add(1) < 10 {
			time.Sleep(time.Second)
		}
		grant := grants.findGrant(caller)
		log := &meridianv1.ShardLog{Shard: 1, AfterIndex: 5, LastIndex: 7, Entries: []*meridianv1.LogEntry{{Index: 6}, {Index: 7}}}
		if !grant.truncateLog(log) || log.LastIndex != lastCurrentIndex || len(log.Entries) != 1 {
			t.Errorf("the log is %v, expected only entry %d", log, lastCurrentIndex)
		}
		for _, refused := range []*meridianv1.ShardLog{{Shard: 1, AfterIndex: 6, LastIndex: 7}, {Shard: 2, AfterIndex: 1, LastIndex: 2}} {
			if grant.truncateLog(refused) {
				t.Errorf("the entries of shard %d after index %d were granted", refused.Shard, refused.AfterIndex)
			}
		}
		if grants.findGrant(logCaller{connection, 10}) != nil || grants.findGrant(logCaller{t.Context(), 9}) != nil {
			t.Error("another credential or another connection has the grant")
		}
		closeConnection()
		if time.Sleep(time.Second); grants.findGrant(caller) != nil {
			t.Error("the grant outlasts its connection")
		}
	})
}
