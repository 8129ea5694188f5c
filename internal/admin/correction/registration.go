package correction

import (
	"context"
	"encoding/json"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// kindRegistration is that of the transaction that precedes the steps of each call of Apply. It has the metadata of a correction.
	kindRegistration = "correction_ticket"
	// registrationCountKey is the claim of the reserved account whose holder is the number of registrations.
	registrationCountKey = 1
)

// registerSelection commits a registration, unless the trace refuses an earlier one.
//
// The registration increments a counter that was read before the trace caught up, so it commits only if the trace has seen every
// earlier one. Of two tickets for the same mints, the second therefore commits nothing that could block the first.
func (a *applier) registerSelection(ctx context.Context) error {
	for {
		view, err := a.ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: command.ReservedAccount, ClaimKeys: []uint64{registrationCountKey}})
		if err != nil {
			return fmt.Errorf("read the number of registrations: %w", err)
		}
		var count uint64
		if len(view.Claims) > 0 {
			count = view.Claims[0].Holder
		}
		if err := a.catchUp(ctx, func(int64) {}); err != nil {
			return err
		}
		if err := a.checkOtherTickets(ctx); err != nil {
			return err
		}
		registration := client.NewTransaction(client.Party{Account: command.ReservedAccount}, kindRegistration).SetMetadata(a.encodeMetadata(a.planTimestamp, false)).
			RequireClaim(command.ReservedAccount, registrationCountKey, count).SetClaim(command.ReservedAccount, registrationCountKey, count+1)
		if _, err = a.ledger.Call(ctx, registration.Request()); err == nil {
			return nil
		} else if client.GetCode(err) != meridianv1.Code_CODE_PRECONDITION_FAILED {
			return fmt.Errorf("register ticket %q: %w", a.ticket, err)
		}
	}
}

// checkSelection checks the metadata of a registration or a correction. One ticket owns each faulty mint, and its selection only
// grows. Otherwise what is due, the whole correction minus the ticket's earlier ones, would take something twice or give it back.
func (t *trace) checkSelection(stored metadata) error {
	if t.isAuxiliary {
		return nil
	}
	selection, _ := json.Marshal(stored.Selection) // It was decoded from JSON.
	if stored.Ticket == t.ticket && !t.hasMintAfterEnd {
		// The stored selection has had no mint after this one's end so far, so its own end is irrelevant.
		stored.Selection.EndTimestamp = min(stored.Selection.getEndTimestamp(), t.selection.getEndTimestamp())
	}
	var hashAdvice string
	if stored.Ticket == t.ticket && stored.Selection.HasItemHash && len(stored.Selection.ItemIDs) == 1 {
		hashAdvice = ", with any further values of --item after the earlier ones"
		if hash := stored.Selection.ItemIDs[0]; t.isIncludedItemHash[hash] || t.selection.hasItemPrefix(hash) {
			// Any one of the items stands for that list.
			t.isIncludedItemHash[hash], stored.Selection.ItemIDs, stored.Selection.HasItemHash = true, t.selection.ItemIDs[:1], false
		}
	}
	if stored.Ticket == t.ticket && !t.selection.includes(&stored.Selection) {
		return fmt.Errorf("ticket %q was applied with the selection %s: give the same flags, or wider ones%s", t.ticket, selection, hashAdvice)
	} else if stored.Ticket != t.ticket && t.selection.mayOverlap(&stored.Selection) {
		return fmt.Errorf("ticket %q was applied with the selection %s, which may have the same mints: use that ticket, or flags that exclude them, such as an --until at its start", stored.Ticket, selection)
	}
	return nil
}
