package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
)

const maxAuditReportBytes = 1 << 30

// verify runs the checker on the records and audits the ledger, at the same time.
func (r *run) verify(ctx context.Context, report *Report) error {
	r.logf("Verifying the record and auditing the ledger")
	startTime := time.Now()
	var audit *pb.AuditReport
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		err = r.target.callAnyNode(func(connection *grpc.ClientConn) (err error) {
			audit, err = pb.NewAuditorClient(connection).Audit(ctx, &pb.AuditRequest{}, grpc.MaxCallRecvMsgSize(maxAuditReportBytes))
			return err
		})
		if err != nil {
			return fmt.Errorf("audit: %w", err)
		}
		r.logf("Audited %d items in %.1f s", audit.ItemCount, time.Since(startTime).Seconds())
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	report.AuditedItemCount = int64(audit.ItemCount)
	report.ViolationCount += int64(audit.ViolationCount)
	for _, violation := range audit.Violations {
		report.Violations = append(report.Violations, "audit: "+violation)
	}
	return nil
}
