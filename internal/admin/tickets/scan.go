package tickets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// scanTicket derives the request ID of the record of a completed scan. No other ID has lower case.
const scanTicket ID = kindTicketScan

// scanReportDelay is how long a scan runs before it explains the wait.
const scanReportDelay = 10 * time.Second

// errScanComplete ends the feed of a scan.
var errScanComplete = errors.New("the scan is complete")

// findScanState reports in its Record whether the tickets of the first release, which registered none, are registered.
func findScanState(ctx context.Context, ledger *client.Client) (idempotency.State, error) {
	return idempotency.Key{Actor: command.ReservedAccount, Kind: kindTicketScan, MakeRequestID: scanTicket.MakeRequestID}.FindState(ctx, ledger)
}

// visitCompensations passes the compensations of the history to visit. With endsAtUpgrade it stops at the first
// registration, which only a later release can have made.
func visitCompensations(ctx context.Context, ledger *client.Client, endsAtUpgrade bool, visit func(ticket ID, account uint64) error) error {
	err := ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true, SkipImports: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			// A game may use the same kinds, but not the same request IDs.
			switch ticket := ID(record.Metadata); {
			case record.Kind != kindCompensation && record.Kind != kindTicket:
			case record.Session != nil || string(record.RequestId) != string(ticket.MakeRequestID(0)):
			case record.Kind == kindCompensation:
				if err := visit(ticket, record.Actor); err != nil {
					return err
				}
			case endsAtUpgrade:
				return errScanComplete
			}
		}
		return nil
	})
	if errors.Is(err, errScanComplete) {
		return nil
	}
	return err
}

// visitEarlierTickets passes to visit the ticket of each compensation that visitCompensations finds, and the folded ID of each
// ticket that was used in another spelling.
func visitEarlierTickets(ctx context.Context, ledger *client.Client, endsAtUpgrade bool, visit func(ticket ID, account uint64) error) (compensationCount int, err error) {
	err = visitCompensations(ctx, ledger, endsAtUpgrade, func(ticket ID, account uint64) error {
		compensationCount++
		if err := visit(ticket, account); err != nil || Fold(ticket) == ticket {
			return err
		}
		return visit(Fold(ticket), account)
	})
	if err != nil {
		return 0, err
	}
	registrations, err := listTicketRecords(ctx, ledger, command.ReservedAccount, kindTicket, func(ticket ID) bool { return Fold(ticket) != ticket })
	for _, record := range registrations {
		if err == nil && len(record.RelatedAccounts) > 0 {
			err = visit(Fold(record.Metadata), record.RelatedAccounts[0])
		}
	}
	return compensationCount, err
}

// Register binds each ticket that an earlier release applied to its first account, and records that it has. With
// endsAtUpgrade it reads the history only up to the first registration.
func Register(ctx context.Context, ledger *client.Client, endsAtUpgrade bool) (compensationCount int, err error) {
	compensationCount, err = visitEarlierTickets(ctx, ledger, endsAtUpgrade, func(ticket ID, account uint64) error {
		_, err := ticket.RegisterAccount(ctx, ledger, account)
		return err
	})
	if err != nil {
		return 0, err
	}
	state, err := findScanState(ctx, ledger)
	if err == nil && state.Record == nil {
		request := scanTicket.newDeclaration(kindTicketScan)
		request.GetAction().RequestId = state.RequestID
		_, err = ledger.Call(ctx, request)
	}
	return compensationCount, err
}

// ensureTicketsAreRegistered runs Register unless an earlier command has. A dry run changes nothing, and
// instead returns the first account of each unregistered ticket.
func ensureTicketsAreRegistered(ctx context.Context, ledger *client.Client, isDryRun bool, log io.Writer) (firstAccounts map[ID]uint64, err error) {
	firstAccounts = map[ID]uint64{}
	state, err := findScanState(ctx, ledger)
	if err != nil || state.Record != nil {
		return nil, err
	}
	reported := make(chan struct{})
	report := time.AfterFunc(scanReportDelay, func() {
		defer close(reported)
		fmt.Fprintln(log, "Reading the history for earlier tickets. After one compensation, or `meridian register-tickets`, no command does.")
	})
	defer func() {
		if !report.Stop() {
			<-reported
		}
	}()
	if !isDryRun {
		_, err = Register(ctx, ledger, true)
		return nil, err
	}
	_, err = visitEarlierTickets(ctx, ledger, true, func(ticket ID, account uint64) error {
		firstAccounts[ticket] = cmp.Or(firstAccounts[ticket], account)
		return nil
	})
	return firstAccounts, err
}
