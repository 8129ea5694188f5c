// Package audit checks that the stored rows of all shards conserve money and goods, and that each item
// has one holder. It also reports the changes of the supply over time.
package audit

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/tally"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// IncompleteMessage starts the error of an audit for which a shard has stayed unavailable.
const IncompleteMessage = "the audit did not complete"

// Server implements the Auditor service.
type Server struct {
	meridianv1.UnimplementedAuditorServer
	queries *query.Service
	// lock admits one audit at a time, because each audit reads every row of the cluster.
	lock   *fairLock
	supply *supplyReader
}

// NewServer returns a Server that reaches the shards through queries.
func NewServer(queries *query.Service) *Server {
	return &Server{queries: queries, lock: newFairLock(), supply: newSupplyReader(queries)}
}

// Audit waits for its credential's turn on this node, and runs one audit.
func (s *Server) Audit(ctx context.Context, _ *meridianv1.AuditRequest) (*meridianv1.AuditReport, error) {
	releaseLock, err := s.lock.acquireLock(ctx, auth.GetCredential(ctx).GetId())
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer releaseLock()
	cut, err := s.queries.TallyCut(ctx)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "%s: %v", IncompleteMessage, err)
	}
	return makeReport(cut), nil
}

// makeReport runs the checks that span shards.
func makeReport(cut query.Cut) *meridianv1.AuditReport {
	total := cut.Tally
	report := &meridianv1.AuditReport{
		Timestamp: cut.Timestamp, ShardCount: uint32(cut.ShardCount), ItemCount: uint64(total.HeldIDs.Count),
		AccountCount: total.AccountCount, WalletCount: total.WalletCount, OpenOrderCount: total.OpenOrderCount,
	}
	if total.HeldIDs != total.LiveIDs {
		total.AddViolation("an item has no holder or several: the accounts hold %d items with ID digest %016x, expected %d with %016x",
			total.HeldIDs.Count, total.HeldIDs.HashSum, total.LiveIDs.Count, total.LiveIDs.HashSum)
	}
	report.Currencies = reportAssets(total, "currency", total.Currencies)
	report.ItemTypes = reportAssets(total, "item type", total.ItemTypes)
	report.Passed, report.Violations, report.ViolationCount = total.ViolationCount == 0, total.Violations, total.ViolationCount
	return report
}

// reportAssets adds a violation to total for each of assets that is not conserved. It omits those that
// never existed.
func reportAssets(total *tally.Tally, description string, assets tally.Assets) (reports []*meridianv1.AssetReport) {
	for _, id := range slices.Sorted(maps.Keys(assets)) {
		asset := assets[id]
		report := &meridianv1.AssetReport{Id: id, Held: asset.Held.String(), Escrow: asset.Escrow.String(), MarketFees: asset.MarketFees.String()}
		supply := tally.Supply{Burned: asset.MarketFees}
		for _, reason := range slices.Sorted(maps.Keys(asset.Reasons)) {
			counter := asset.Reasons[reason]
			supply.Add(counter)
			report.Reasons = append(report.Reasons, &meridianv1.ReasonSupply{Reason: reason, Minted: counter.Minted.String(), Burned: counter.Burned.String()})
		}
		report.Minted, report.Burned = supply.Minted.String(), supply.Burned.String()
		accounted := supply.Burned
		accounted.Add(asset.Held)
		if accounted.Add(asset.Escrow); accounted != supply.Minted {
			total.AddViolation("%s %d is not conserved: held %s + escrow %s differs from minted %s - burned %s",
				description, id, report.Held, report.Escrow, report.Minted, report.Burned)
		} else if supply == (tally.Supply{}) {
			continue
		}
		reports = append(reports, report)
	}
	return reports
}
