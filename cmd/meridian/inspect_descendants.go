package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// descendantRow is one item in the output of `inspect descendants`. JSON has 64-bit integers as strings, like the API.
type descendantRow struct {
	ItemID   uint64 `json:"item_id,string"`
	ParentID uint64 `json:"parent_id,string"`
	// Origin is "split", "merged" or "minted", and OriginQuantity the units of that effect.
	Origin         string `json:"origin"`
	OriginQuantity int64  `json:"origin_quantity,string"`
	// Account is the owner, or the last owner of a deleted item, whose Quantity is 0.
	Account  uint64 `json:"account,string"`
	Quantity int64  `json:"quantity,string"`
	// TracedQuantity is the part of Quantity that comes from the traced item.
	TracedQuantity int64 `json:"traced_quantity,string"`
	// Outflows lists the effects by which units left the item other than in a split.
	Outflows []string `json:"outflows"`
	// HasMore is set in the last row of a list that --limit has truncated.
	HasMore bool `json:"has_more,omitempty"`
}

func loadDescendantRow(ctx context.Context, ledger *client.Client, descendant *client.Descendant) (descendantRow, error) {
	response, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: descendant.ItemID}}})
	row := descendantRow{
		ItemID: descendant.ItemID, ParentID: descendant.ParentID, Outflows: []string{},
		Account: response.GetItem().GetAccount(), Quantity: response.GetItem().GetItem().GetQuantity(),
	}
	if origin := descendant.Origin; origin != nil {
		row.Origin, row.OriginQuantity = strings.ToLower(strings.TrimPrefix(origin.Type.String(), "EFFECT_TYPE_ITEM_")), origin.Quantity
	}
	for _, record := range descendant.Records {
		for _, effect := range record.Effects {
			switch {
			case effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
				row.Outflows = append(row.Outflows, fmt.Sprintf("%d burned", effect.Quantity))
			case effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED && effect.RelatedItemId == row.ItemID:
				row.Outflows = append(row.Outflows, fmt.Sprintf("%d merged into %d", effect.Quantity, effect.ItemId))
			case effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET:
				row.Outflows = append(row.Outflows, fmt.Sprintf("%d to order %d of account %d", effect.Quantity, effect.OrderId, effect.Account))
			}
		}
	}
	return row, err
}

func printDescendantRows(command *cobra.Command, rows []descendantRow) error {
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ITEM\tORIGIN\tOWNER\tQUANTITY\tTRACED\tOUTFLOWS")
	for _, row := range rows {
		origin := "-"
		if row.ParentID != 0 {
			origin = fmt.Sprintf("%d %s from %d", row.OriginQuantity, row.Origin, row.ParentID)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%s\n", row.ItemID, origin, row.Account, row.Quantity, row.TracedQuantity, cmp.Or(strings.Join(row.Outflows, ", "), "-"))
	}
	return table.Flush()
}

func newDescendantsCommand(limit *uint32) *cobra.Command {
	command := &cobra.Command{Use: "descendants ITEM", Short: "Trace an item forward through splits, merges and crafts", Args: cobra.ExactArgs(1)}
	connection := addConnectionFlags(command)
	asJSON := command.Flags().Bool("json", false, "print JSON")
	showsAll := command.Flags().Bool("all", false, "show every descendant, whatever --limit is")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		ctx, itemID := command.Context(), parser.takeID("ITEM", 64)
		if parser.err != nil {
			return parser.err
		}
		ledger, err := connection.dialLedger(ctx)
		if err != nil {
			return err
		}
		defer ledger.Close()
		var descendants []*client.Descendant
		var rows []descendantRow
		for descendant, err := range ledger.ListDescendants(ctx, itemID) {
			if err != nil {
				return err
			}
			if !*showsAll && *limit != 0 && len(rows) == int(*limit) {
				fmt.Fprintf(command.ErrOrStderr(), "The trace goes on after these %d items, so their traced quantities may be too low; --all shows the rest.\n", *limit)
				rows[len(rows)-1].HasMore = true
				break
			}
			row, err := loadDescendantRow(ctx, ledger, descendant)
			if err != nil {
				return err
			}
			descendants, rows = append(descendants, descendant), append(rows, row)
		}
		setTracedQuantities(descendants, rows)
		if *asJSON {
			return printJSON(command, rows)
		}
		return printDescendantRows(command, rows)
	}
	return command
}
