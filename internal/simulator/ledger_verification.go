package simulator

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/audit"
	"github.com/dovetailforge/meridian/internal/checker"
	"github.com/dovetailforge/meridian/internal/query"
	"github.com/dovetailforge/meridian/internal/replica"
)

// verify resolves every unknown outcome, reads the whole state, audits the stored rows and checks the
// client record against the history.
func (l *ledgerSystem) verify() {
	l.isVerifying = true
	l.clients.Stop()
	l.waitUntil("no request is in flight", l.clients.IsIdle)
	l.clients.ResolveActions()
	l.waitUntil("every action has a result", l.clients.IsIdle)
	l.waitUntil("no shard has an undecided transaction", l.hasNoPendingTransaction)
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
	l.counts["shard split"] += len(l.getTopology().Shards()) - len(l.initialTopologies[1].Shards())
	if err := l.runConcurrentQuery(l.checkLedger); err != nil {
		l.fail("%v", err)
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

func (l *ledgerSystem) checkLedger(ctx context.Context, service *query.Service) error {
	report, err := audit.NewServer(service).Audit(ctx, &meridianv1.AuditRequest{})
	if err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	if !report.Passed {
		return fmt.Errorf("audit: %q", report.Violations)
	}
	var records []*meridianv1.TransactionRecord
	err = service.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		records = append(records, batch.Records...)
		return nil
	})
	if err != nil {
		return fmt.Errorf("feed: %w", err)
	}
	verdict, err := checker.VerifyEvents(l.clients.Events(), records, checker.Options{CompleteRecords: true, Parallelism: 1})
	if err == nil && verdict.ViolationCount > 0 {
		err = fmt.Errorf("checker: %v", verdict.Violations[0])
	}
	return err
}
