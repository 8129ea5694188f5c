package simulator

import (
	"context"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/server/audit"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

// verify resolves every unknown outcome, reads the whole state, audits the stored rows and checks the
// client record against the history.
func (l *ledgerSystem) verify() {
	if l.hasUndecidedStart {
		l.runUndecidedStart()
	} else if l.DrawChance(lastingCutProbability / (1 - undecidedStartProbability)) {
		l.runLastingCut()
	}
	l.finishMerges()
	l.isVerifying = true
	l.clients.Stop()
	l.waitUntil("no request is in flight", l.clients.IsIdle)
	l.clients.ResolveActions()
	l.waitUntil("every action has a result", l.clients.IsIdle)
	l.waitUntil("no shard has an undecided transaction", l.hasNoPendingTransaction)
	l.waitUntil("every subscriber has caught up", l.clients.AreSubscribersCurrent)
	if !l.hasFailed() && l.DrawChance(0.25) {
		// The final reads and the audit then come from checkpoints and replayed logs, and from other leaders.
		for _, n := range l.nodes {
			n.Kill()
		}
		l.waitUntil("the cluster is healthy after a restart", l.isHealthy)
	}
	l.clients.ReadEverything()
	if !l.waitUntil("every account has been read", l.clients.IsIdle) {
		return
	}
	l.counts["shard split"] += len(l.getTopology().Shards()) - len(l.initialSlotMap.Ranges) + len(l.getTopology().RetiredShards)/2
	l.completeScan("an audit completes", l.runAudit)
	l.completeScan("the feed reaches the present", l.readFeed)
	if !l.hasFailed() {
		l.checkTimestamps()
		l.checkClientRecord()
		l.compareStoredState()
	}
}

// hasNoPendingTransaction shows that no reservation has leaked and no fragment waits for ever.
func (l *ledgerSystem) hasNoPendingTransaction() bool {
	leaders := l.findLeaders()
	for _, shard := range l.getTopology().BuildSlotMap().Ranges {
		leader, hasLeader := leaders[replica.GroupID(shard.Shard)]
		if !hasLeader {
			return false
		}
		if server := l.gateways[leader.Leader.Node()].core.Servers()[shard.Shard]; server == nil || server.Stats().PendingCount > 0 {
			return false
		}
	}
	return true
}

// scan reads all shards. It calls done with an error if it did not complete.
type scan func(done func(error))

// repeatUntilVerification runs a scan again and again, among the clients and the faults.
func (l *ledgerSystem) repeatUntilVerification(run scan) {
	l.Schedule(l.DrawDuration(0, 500*time.Millisecond), func() {
		if l.isVerifying {
			return
		}
		l.runningScanCount++
		run(func(error) {
			l.runningScanCount--
			l.repeatUntilVerification(run)
		})
	})
}

// completeScan runs a scan in the healed cluster, where it must complete.
func (l *ledgerSystem) completeScan(description string, run scan) {
	isComplete := false
	if !l.waitUntil("earlier scans end", func() bool { return l.runningScanCount == 0 }) {
		return
	}
	run(func(err error) {
		if isComplete = true; err != nil {
			l.fail("waited until %s: %v", description, err)
		}
	})
	l.waitUntil(description, func() bool { return isComplete })
}

// runAudit checks conservation and single ownership in the stored rows.
func (l *ledgerSystem) runAudit(done func(error)) {
	var report *meridianv1.AuditReport
	var err error
	l.startBlockingQuery(func(ctx context.Context, service *query.Service) {
		report, err = audit.NewServer(service).Audit(ctx, &meridianv1.AuditRequest{})
	}, func() {
		if err == nil && !report.Passed {
			l.fail("audit: %q", report.Violations)
		} else if err == nil {
			l.counts["ok audit"]++
		}
		done(err)
	})
}

// feedReader is a consumer of the feed that resumes where it stopped. The checker gets its records, so a
// gap or a repetition at any failover or split is a violation.
type feedReader struct {
	records  []*meridianv1.TransactionRecord
	position *meridianv1.Position
}

// readFeed continues the feed up to the present.
func (l *ledgerSystem) readFeed(done func(error)) {
	var err error
	l.startBlockingQuery(func(ctx context.Context, service *query.Service) {
		err = service.Feed(ctx, &meridianv1.FeedRequest{After: l.feed.position, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
			l.feed = feedReader{append(l.feed.records, batch.CloneVT().Records...), batch.Position}
			return nil
		})
	}, func() { done(err) })
}

func (l *ledgerSystem) checkClientRecord() {
	minOffset, maxOffset := l.getTimestampOffsets()
	report, err := checker.VerifyEvents(l.clients.Events(), l.feed.records, checker.Options{
		CompleteRecords: true, NeverUpgraded: true, NodeClockError: max(-minOffset, maxOffset) - clusterclock.MaxError, Parallelism: 1,
	})
	switch {
	case err != nil:
		l.fail("checker: %v", err)
	case report.ViolationCount > 0:
		l.fail("checker: %v", report.Violations[0])
	default:
		l.counts["checked transaction"] += report.TransactionCount
		l.counts["checked read"] += report.ReadCount
		l.counts["checked notification"] += report.NotificationCount
		l.counts["checked rejection"] += report.RejectionCount
	}
}
