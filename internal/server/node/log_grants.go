package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

// The last node of a cluster has the only copy of the entries that a continuous backup lacks, and cannot tell the loss of its peers
// from a partition behind which the caller was revoked. But a revocation returns only once each node has it or is no longer current.
// So a connection that the node authorized while it was current may go on to read the entries that were committed by then.

// grantRenewalInterval is far below the time for which a node stays current after its peers' last answer.
const grantRenewalInterval = 100 * time.Millisecond

// logGrants holds a logGrant for each open connection, and each credential, that has called ReadLog or RetainLogs on a current node.
type logGrants struct {
	getStatus func() replica.Status
	isCurrent func() bool
	// byCaller maps a logCaller to a *logGrant.
	byCaller sync.Map
}

type logCaller struct {
	// connection ends when the connection closes.
	connection   context.Context
	credentialID uint64
}

func getLogCaller(ctx context.Context) logCaller {
	return logCaller{gateway.GetConnectionContext(ctx), auth.GetCredential(ctx).GetId()}
}

// logGrant has the last status of the replicas from when the node was current.
type logGrant struct {
	status atomic.Pointer[replica.Status]
}

// findGrant returns nil if caller has none.
func (g *logGrants) findGrant(caller logCaller) *logGrant {
	value, _ := g.byCaller.Load(caller)
	grant, _ := value.(*logGrant)
	return grant
}

// addGrant gives caller a grant until its connection closes, unless it has one.
func (g *logGrants) addGrant(caller logCaller) {
	grant := &logGrant{}
	grant.status.Store(&replica.Status{})
	if _, exists := g.byCaller.LoadOrStore(caller, grant); exists {
		return
	}
	g.renewGrant(grant)
	go func() {
		defer g.byCaller.Delete(caller)
		for caller.connection.Err() == nil {
			time.Sleep(grantRenewalInterval)
			g.renewGrant(grant)
		}
	}()
}

func (g *logGrants) renewGrant(grant *logGrant) {
	// The status is read first, because the process may be paused in between.
	if status := g.getStatus(); g.isCurrent() {
		grant.status.Store(&status)
	}
}

// truncateLog removes the entries beyond the grant. It returns false if log is not empty and the grant covers none of it.
func (g *logGrant) truncateLog(log *meridianv1.ShardLog) bool {
	status := g.status.Load()
	lastIndex := max(log.AfterIndex, status.RemovedCommitIndexes[replica.GroupID(log.Shard)])
	for _, group := range status.Groups {
		if group.Group == replica.GroupID(log.Shard) {
			lastIndex = max(lastIndex, group.CommitIndex)
		}
	}
	if log.LastIndex <= lastIndex {
		return true
	}
	log.LastIndex = lastIndex
	log.Entries = slices.DeleteFunc(log.Entries, func(entry *meridianv1.LogEntry) bool { return entry.Index > lastIndex })
	return lastIndex > log.AfterIndex
}
