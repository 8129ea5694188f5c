package runner

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

const maxAuditReportBytes = 1 << 30

// verify runs the checker and the audit at the same time, and adds their findings to report.
func (r *run) verify(ctx context.Context, report *Report) error {
	r.logf("Checking the results")
	checked := &checker.Report{}
	var audit *meridianv1.AuditReport
	group, ctx := errgroup.WithContext(ctx)
	if !r.SkipVerification {
		group.Go(func() (err error) { checked, err = r.checkRecords(ctx); return err })
	}
	group.Go(func() (err error) { audit, err = r.auditLedger(ctx); return err })
	if err := group.Wait(); err != nil {
		return err
	}
	report.Verified, report.CheckedCount, report.AuditedItemCount = !r.SkipVerification, int64(checked.CheckedCount), int64(audit.ItemCount)
	report.ViolationCount += int64(checked.ViolationCount) + int64(audit.ViolationCount)
	for _, violation := range checked.Violations {
		report.Violations = append(report.Violations, violation.String())
	}
	for _, violation := range audit.Violations {
		report.Violations = append(report.Violations, "audit: "+violation)
	}
	return nil
}

func (r *run) checkRecords(ctx context.Context) (_ *checker.Report, err error) {
	startTime := time.Now()
	// Only on a local cluster is every transaction, apart from the import, known to be in the records.
	options := checker.Options{Client: r.ledger, CompleteRecords: r.Remote == nil, NeverUpgraded: r.Remote == nil, TemporaryDirectory: r.Directory}
	if r.Remote != nil {
		options.ClockError, options.OnPhase = r.Remote.ClockError, func(description string) { r.logf("Checker: %s", description) }
	}
	if options.RecordPaths, err = listFiles(cmp.Or(r.directories.collected, r.directories.records), recordSuffix); err != nil {
		return nil, err
	}
	checked, err := checker.Verify(ctx, options)
	if err != nil {
		return nil, fmt.Errorf("verify the record: %w", err)
	}
	r.logf("Checked %d transactions, reads and rejections in %.1f s", checked.CheckedCount, time.Since(startTime).Seconds())
	return checked, nil
}

func (r *run) auditLedger(ctx context.Context) (audit *meridianv1.AuditReport, err error) {
	startTime := time.Now()
	err = r.target.callAnyNode(func(connection *grpc.ClientConn) (err error) {
		audit, err = meridianv1.NewAuditorClient(connection).Audit(ctx, &meridianv1.AuditRequest{}, grpc.MaxCallRecvMsgSize(maxAuditReportBytes))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("audit: %w", err)
	}
	r.logf("Audited %d items in %.1f s", audit.ItemCount, time.Since(startTime).Seconds())
	return audit, nil
}
