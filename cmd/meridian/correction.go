package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/correction"
)

const (
	traceReportInterval = 5 * time.Second
	// maxPrintedRowCount bounds each table of a summary, since crafts can reach hundreds of item types.
	maxPrintedRowCount = 20
)

func newCorrectionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "correction",
		Short: "Undo the mints of a faulty build, wherever their units have gone",
		Example: "  meridian correction plan --ticket INC-7 --since \"2027-01-31 18:00\" --credential-id 4503599627370497 --item-type 34 --output plan.json\n" +
			"  meridian correction apply plan.json",
		Args: cobra.NoArgs,
		RunE: printHelp,
	}
	command.AddCommand(newCorrectionPlanCommand(), newCorrectionApplyCommand())
	return command
}

// idListFlag is a repeatable flag of decimal numbers, which commas may also separate.
type idListFlag[ID ~uint32 | ~uint64] struct{ ids *[]ID }

func (f idListFlag[ID]) Type() string   { return "list" }
func (f idListFlag[ID]) String() string { return "" }

func (f idListFlag[ID]) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
		if err != nil || uint64(ID(id)) != id {
			return fmt.Errorf("%q is not a number from 0 to %d", text, ^ID(0))
		}
		*f.ids = append(*f.ids, ID(id))
	}
	return nil
}

// kindListFlag is a repeatable flag of transaction kinds, which commas may also separate. Its first value replaces the default.
type kindListFlag struct {
	kinds *[]string
	// allowsNone makes an empty value an empty list. For a filter, that would select every kind.
	allowsNone, isSet bool
}

func (f *kindListFlag) Type() string   { return "list" }
func (f *kindListFlag) String() string { return strings.Join(*f.kinds, ",") }

func (f *kindListFlag) Set(list string) error {
	if !f.isSet {
		*f.kinds, f.isSet = []string{}, true
	}
	if list == "" && f.allowsNone {
		return nil
	}
	for kind := range strings.SplitSeq(list, ",") {
		*f.kinds = append(*f.kinds, strings.TrimSpace(kind))
	}
	return nil
}

func addSelectionFlags(command *cobra.Command) *correction.Selection {
	selection, set := &correction.Selection{CraftKinds: []string{"craft"}}, command.Flags()
	set.Var(timeFlag{&selection.StartTimestamp}, "since", "the time of the first faulty mint or an earlier one, "+timeFlagUsage)
	set.Var(timeFlag{&selection.EndTimestamp}, "until", "no mint from this time on is faulty")
	set.Var(idListFlag[uint64]{&selection.CredentialIDs}, "credential-id", "only the mints that these credentials sent")
	set.Var(idListFlag[correction.ID]{&selection.Locations}, "location", "only the mints under the sessions of these locations")
	set.Var(&kindListFlag{kinds: &selection.Kinds}, "kind", "only the mints in transactions of these kinds")
	set.Var(idListFlag[uint32]{&selection.Reasons}, "reason", "only the mints with these reason codes")
	set.Var(idListFlag[correction.ID]{&selection.ItemIDs}, "item", "only the mints that created these items")
	set.Var(idListFlag[uint32]{&selection.ItemTypes}, "item-type", "only the mints of these item types, and of --currency")
	set.Var(idListFlag[uint32]{&selection.Currencies}, "currency", "only the mints of these currencies, and of --item or --item-type")
	set.Var(&kindListFlag{kinds: &selection.CraftKinds, allowsNone: true}, "craft-kind", "the kinds of the transactions that turn what they burn into items or money")
	return selection
}

// newTraceReporter returns a function that reports the progress of a long trace.
func newTraceReporter(output io.Writer) func(timestamp int64) {
	reportTime := time.Now()
	return func(timestamp int64) {
		if time.Since(reportTime) >= traceReportInterval {
			reportTime = time.Now()
			fmt.Fprintf(output, "Traced up to %v.\n", timeFlag{&timestamp})
		}
	}
}

func newCorrectionPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan",
		Short: "Trace faulty mints through trades, books, merges and crafts, and write a plan that undoes them",
		Long: "Trace the mints that meet all the given flags, print where their units are, and write a plan for review. It changes\n" +
			"nothing, and needs the reader role. A further plan with the same ticket and flags has only what is still due.",
		Args: cobra.NoArgs,
	}
	connection, selection := addConnectionFlags(command), addSelectionFlags(command)
	ticket := command.Flags().String("ticket", "", "the incident's ID")
	outputPath := command.Flags().String("output", "", "the file to create; without it, only the summary is printed")
	_ = command.MarkFlagRequired("ticket") // The flag exists.
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := selection.Validate(); err != nil {
			return err
		}
		if _, err := os.Lstat(*outputPath); err == nil {
			return fmt.Errorf("--output %s exists, and is not replaced", *outputPath)
		}
		ledger, clusterID, err := dialCluster(command, connection)
		if err != nil {
			return err
		}
		defer ledger.Close()
		plan, err := correction.CreatePlan(command.Context(), ledger, *ticket, *selection, newTraceReporter(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		for _, warning := range plan.Warnings {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
		}
		if plan.ClusterID = clusterID; plan.MintCount == 0 {
			return fmt.Errorf("none of the %d transactions from --since on has a mint that meets the flags", plan.TransactionCount)
		}
		if err := printPlan(command.OutOrStdout(), plan); err != nil || *outputPath == "" {
			return err
		}
		file, err := os.OpenFile(*outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(plan.Write(file), file.Close())
	}
	return command
}

func dialCluster(command *cobra.Command, connection *connectionFlags) (_ *client.Client, clusterID string, _ error) {
	credentials, err := connection.loadCredentials()
	if err != nil {
		return nil, "", err
	}
	ledger, err := connection.dialLedger(command.Context())
	return ledger, credentials.ClusterID, err
}

func newCorrectionApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply PLAN",
		Short: "Apply a reviewed plan, at most once for each account",
		Long: "Apply a plan. No account gets more than its step says, or than is still due. The command cancels the sell orders with\n" +
			"faulty units, and briefly takes the lease of a player whose faulty items are in use. It can be interrupted and repeated.",
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := correction.ReadPlan(arguments[0])
		if err != nil {
			return err
		}
		ledger, clusterID, err := dialCluster(command, connection)
		if err != nil {
			return err
		}
		defer ledger.Close()
		if plan.ClusterID != clusterID {
			return fmt.Errorf("%s is a plan of cluster %q, and this is cluster %q", arguments[0], plan.ClusterID, clusterID)
		}
		result, err := correction.Apply(command.Context(), ledger, plan, newTraceReporter(command.ErrOrStderr()))
		if err != nil {
			return fmt.Errorf("%w (a repeat of the command continues where it stopped)", err)
		}
		return printCorrectionResult(command.OutOrStdout(), result)
	}
	return command
}

func printCorrectionResult(output io.Writer, result *correction.Result) error {
	fmt.Fprintf(output, "Corrected %d accounts; %d were corrected earlier, and %d have nothing due. Cancelled %d orders and took %d leases.\n\n",
		result.AppliedCount, result.AppliedEarlierCount, result.ObsoleteCount, result.CancelledOrderCount, result.TakenLeaseCount)
	failures := []error{printPlan(output, result.Remainder)}
	if len(result.Remainder.Steps) > 0 {
		fmt.Fprintln(output, "Run `meridian correction plan` again, with the same ticket and flags, for what is still due.")
	}
	for _, account := range slices.Sorted(maps.Keys(result.Failures)) {
		failures = append(failures, result.Failures[account])
	}
	return errors.Join(failures...)
}

func printPlan(output io.Writer, plan *correction.Plan) error {
	fmt.Fprintf(output, "%d faulty mints, traced through %d transactions up to %v.\n\n", plan.MintCount, plan.TransactionCount, timeFlag{&plan.Timestamp})
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(plan.Balances) > 0 {
		fmt.Fprintln(table, "ITEM TYPE\tMINTED\tPRODUCED\tIN STACKS\tIN BOOKS\tCRAFTED\tCONSUMED\tCORRECTED\tBY OTHER TICKETS")
		// The types with faulty mints come first.
		balances := slices.Concat(
			slices.DeleteFunc(slices.Clone(plan.Balances), func(b correction.Balance) bool { return b.Minted == "0" }),
			slices.DeleteFunc(slices.Clone(plan.Balances), func(b correction.Balance) bool { return b.Minted != "0" }))
		for _, b := range balances[:min(len(balances), maxPrintedRowCount)] {
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", b.ItemType, b.Minted, b.Produced, b.InStacks, b.InBooks, b.Crafted, b.Consumed, b.Corrected, b.CorrectedElsewhere)
		}
		if len(balances) > maxPrintedRowCount {
			fmt.Fprintf(table, "A plan's file has %d further item types.\n", len(balances)-maxPrintedRowCount)
		}
		fmt.Fprintln(table)
	}
	if totals := plan.SumItems(); len(totals) > 0 {
		fmt.Fprintln(table, "ITEM TYPE\tTO BURN\tTO RESTORE\tTO CHARGE BACK")
		for _, itemType := range slices.Sorted(maps.Keys(totals))[:min(len(totals), maxPrintedRowCount)] {
			fmt.Fprintf(table, "%d\t%v\t%v\t%v\n", itemType, &totals[itemType].Burns, &totals[itemType].Restorations, &totals[itemType].Chargebacks)
		}
		if len(totals) > maxPrintedRowCount {
			fmt.Fprintf(table, "The steps in a plan's file change %d further item types.\n", len(totals)-maxPrintedRowCount)
		}
		fmt.Fprintln(table)
	}
	if totals := plan.SumWallets(); len(totals) > 0 {
		fmt.Fprintln(table, "CURRENCY\tMINTED\tTO REFUND\tTO CHARGE BACK")
		for _, currency := range slices.Sorted(maps.Keys(totals)) {
			fmt.Fprintf(table, "%d\t%s\t%v\t%v\n", currency, cmp.Or(plan.MintedMoney[currency], "0"), &totals[currency].Refunds, &totals[currency].Chargebacks)
		}
		fmt.Fprintln(table)
	}
	for _, kind := range slices.Sorted(maps.Keys(plan.ConsumingKinds)) {
		fmt.Fprintf(table, "Transactions of kind %q have consumed %s faulty units. If they make something from them, give --craft-kind.\n", kind, plan.ConsumingKinds[kind])
	}
	if steps := slices.DeleteFunc(slices.Clone(plan.Steps), func(step correction.Step) bool { return len(step.ItemChargebacks) == 0 }); len(steps) > 0 {
		fmt.Fprintf(table, "%d accounts owe inputs that an earlier plan has restored: see item_chargebacks in a plan's file.\n", len(steps))
	}
	if len(plan.Deferrals) > 0 {
		fmt.Fprintf(table, "%d holdings are due and stay untouched: see deferrals in a plan's file.\nACCOUNT\tITEM TYPE\tITEM\tQUANTITY\tREASON\n", len(plan.Deferrals))
		for _, deferral := range plan.Deferrals[:min(len(plan.Deferrals), maxPrintedRowCount)] {
			asset := fmt.Sprintf("%d\t%d", deferral.ItemType, deferral.ItemID)
			if deferral.Currency != 0 {
				asset = fmt.Sprintf("currency %d\t-", deferral.Currency)
			}
			fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", deferral.Account, asset, deferral.Quantity, deferral.Reason)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "Changes are due to %d accounts.\n", len(plan.Steps))
	return table.Flush()
}
