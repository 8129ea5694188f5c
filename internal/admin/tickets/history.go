package tickets

import (
	"context"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
)

const ticketPageSize = 1000

// listUsedSpellings returns the spellings of the folded ticket in the transactions with the actor and the kind of key. Earlier
// releases derived the request ID from the spelling, and a ticket can have too many to look each up.
func listUsedSpellings(ctx context.Context, ledger *client.Client, folded ID, key idempotency.Key) (spellings []ID, err error) {
	if !ambiguousTicketPattern.MatchString(string(folded)) {
		return nil, nil
	}
	records, err := listTicketRecords(ctx, ledger, key.Actor, key.Kind, func(ticket ID) bool { return Fold(ticket) == folded })
	for _, record := range records {
		spellings = append(spellings, ID(record.Metadata))
	}
	return spellings, err
}

// listTicketRecords returns, oldest first, the transactions of actor and kind that have no session and whose ticket isSelected accepts.
func listTicketRecords(ctx context.Context, ledger *client.Client, actor uint64, kind string, isSelected func(ID) bool) (records []*meridianv1.TransactionRecord, _ error) {
	query := &meridianv1.ListHistory{Account: actor, Kind: kind, Limit: ticketPageSize}
	for {
		response, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}})
		if err != nil {
			return nil, fmt.Errorf("list the transactions of account %d with kind %q: %w", actor, kind, err)
		}
		for _, record := range response.GetHistory().GetRecords() {
			if record.Actor == actor && record.Session == nil && isSelected(ID(record.Metadata)) {
				records = append(records, record)
			}
		}
		if query.Before = response.GetHistory().GetNext(); query.Before == nil {
			slices.Reverse(records)
			return records, nil
		}
	}
}
