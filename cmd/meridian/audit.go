package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/audit"
)

const maxAuditAttemptCount = 3

func newAuditCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check that money and items are conserved, while the cluster runs",
		Long: "Audit scans the stored rows of all shards at one consistent cut. It checks that holdings plus escrow\n" +
			"equal minted minus burned for each currency and item type, that each item has one holder, and that\n" +
			"containers form trees. It exits with status 1 if a check fails.",
		Example: "  meridian audit\n  meridian audit --json",
		Args:    cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON, with the totals of every item type and reason")
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := runAudit(command.Context(), connection)
		switch {
		case err != nil:
		case asJSON:
			err = printMessageJSON(command, report)
		default:
			err = printAuditReport(command.OutOrStdout(), report)
		}
		if err == nil && !report.Passed {
			err = fmt.Errorf("the audit failed with %d violations", report.ViolationCount)
		}
		return err
	}
	return command
}

// runAudit starts again, on any node, if its node stops or dies. A node that answers has already retried the shards.
func runAudit(ctx context.Context, connection *connectionFlags) (report *meridianv1.AuditReport, err error) {
	for attemptCount, isNodeLost := 0, true; isNodeLost && attemptCount < maxAuditAttemptCount; attemptCount++ {
		isNodeLost = false
		err = connection.callGRPC(ctx, func(channel *grpc.ClientConn) (err error) {
			report, err = meridianv1.NewAuditorClient(channel).Audit(ctx, &meridianv1.AuditRequest{}, grpc.MaxCallRecvMsgSize(math.MaxInt32))
			isNodeLost = status.Code(err) == codes.Unavailable && !strings.HasPrefix(status.Convert(err).Message(), audit.IncompleteMessage)
			return err
		})
	}
	return report, err
}

func printAuditReport(output io.Writer, report *meridianv1.AuditReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cut at %s (timestamp %d) over %d shards\n", time.Unix(0, report.Timestamp).UTC().Format(time.RFC3339), report.Timestamp, report.ShardCount)
	fmt.Fprintf(table, "%d accounts, %d wallets, %d items of %d types, %d open orders\n\n",
		report.AccountCount, report.WalletCount, report.ItemCount, len(report.ItemTypes), report.OpenOrderCount)
	fmt.Fprintln(table, "CURRENCY\tHELD\tESCROW\tMINTED\tBURNED")
	for _, currency := range report.Currencies {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", currency.Id, currency.Held, currency.Escrow, currency.Minted, currency.Burned)
	}
	fmt.Fprintln(table)
	for _, violation := range report.Violations {
		fmt.Fprintln(table, "violation:", violation)
	}
	if report.Passed {
		fmt.Fprintln(table, "audit passed")
	}
	return table.Flush()
}
