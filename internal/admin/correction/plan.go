package correction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// Plan is a correction for an operator to review. Its steps are upper bounds, which the operator may lower or delete.
type Plan struct {
	Ticket    string    `json:"ticket"`
	ClusterID string    `json:"cluster_id"`
	Selection Selection `json:"selection"`
	// Timestamp is the instant that the plan describes, and identifies it.
	Timestamp int64 `json:"timestamp,string"`
	// MintCount counts the faulty mints, and TransactionCount all transactions from the selection's start to Timestamp.
	MintCount        int64 `json:"mint_count"`
	TransactionCount int64 `json:"transaction_count"`

	Balances []Balance `json:"item_types"`
	// MintedMoney has the total of the faulty mints of each currency.
	MintedMoney map[uint32]string `json:"minted_money,omitempty"`
	// ConsumingKinds has the faulty units that each kind of transaction has consumed.
	ConsumingKinds map[string]string `json:"consuming_kinds,omitempty"`
	Steps          []Step            `json:"steps"`
	// The remaining fields are only a report. Apply ignores them.
	Deferrals []Deferral `json:"deferrals,omitempty"`
	// Warnings names the mints that the selection may have missed, and a check that was skipped.
	Warnings []string `json:"warnings,omitempty"`
	// Reversals has the reasons for the steps and for the ticket's earlier corrections, which together are their sum.
	Reversals []*Reversal `json:"reversals,omitempty"`
}

// Balance accounts for the faulty units of one item type: Minted plus Produced is the sum of the other totals, which are in decimal.
type Balance struct {
	ItemType uint32 `json:"item_type"`
	Minted   string `json:"minted"`
	// Produced units are the outputs of crafts with faulty inputs, and Crafted ones are those inputs.
	Produced           string `json:"produced"`
	InStacks           string `json:"in_stacks"`
	InBooks            string `json:"in_books"`
	Crafted            string `json:"crafted"`
	Consumed           string `json:"consumed"`
	Corrected          string `json:"corrected"`
	CorrectedElsewhere string `json:"corrected_by_other_tickets"`
}

// Step is what a plan does to one account.
type Step struct {
	Account ID     `json:"account"`
	Burns   []Burn `json:"burns,omitempty"`
	// Wallets has refunds as positive amounts, and chargebacks as negative ones.
	Wallets []WalletChange `json:"wallets,omitempty"`
	// Restorations return the clean inputs of crafts whose outputs are burned.
	Restorations []Restoration `json:"restorations,omitempty"`
	// ItemChargebacks burn what earlier plans have restored beyond what is due now: inputs that a wider selection finds faulty, or
	// whose outputs were consumed before they were burned.
	ItemChargebacks []Restoration `json:"item_chargebacks,omitempty"`
}

// Burn is the faulty units of one item type in an account.
type Burn struct {
	ItemType uint32 `json:"item_type"`
	Quantity *Total `json:"quantity"`
	// Holdings says where they were, and its sum is a limit too. Apply finds them wherever they are in the account by then.
	Holdings []Holding `json:"holdings,omitempty"`
}

// Total is a sum that may exceed 64 bits. JSON holds it as a string.
type Total big.Int

func (t *Total) getInt() *big.Int { return (*big.Int)(t) }

// MarshalText implements encoding.TextMarshaler.
func (t *Total) MarshalText() ([]byte, error) { return t.getInt().MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Total) UnmarshalText(text []byte) error {
	if _, isValid := t.getInt().SetString(string(text), 10); !isValid || t.getInt().Sign() < 0 {
		return fmt.Errorf("quantity %q is not a decimal number of at least 0", text)
	}
	return nil
}

// Holding is faulty units in a stack, in a sell order, or with neither ID in a payable.
type Holding struct {
	ItemID   ID    `json:"item_id,omitempty"`
	OrderID  ID    `json:"order_id,omitempty"`
	Quantity int64 `json:"quantity,string"`
}

// WalletChange is a signed amount.
type WalletChange struct {
	Currency uint32 `json:"currency"`
	Amount   int64  `json:"amount,string"`
}

// Restoration is clean units to mint, or to charge back.
type Restoration struct {
	ItemType   uint32 `json:"item_type"`
	Quantity   int64  `json:"quantity,string"`
	Attributes []byte `json:"attributes,omitempty"`
}

// CreatePlan traces the mints of selection up to the present, and passes the timestamp that it has reached to reportProgress. The
// plan omits what the ticket's earlier plans have done. It needs the reader role, and leaves ClusterID unset.
func CreatePlan(ctx context.Context, ledger *client.Client, ticket string, selection Selection, reportProgress func(timestamp int64)) (*Plan, error) {
	t, err := newTrace(ledger, ticket, selection)
	if err == nil {
		err = t.catchUp(ctx, reportProgress)
	}
	if err != nil {
		return nil, err
	}
	plan, err := t.buildCheckedPlan(ctx)
	if err != nil {
		return nil, err
	}
	plan.Warnings, err = t.listWarnings(ctx)
	return plan, err
}

// buildCheckedPlan returns the plan at the position of the trace, unless checkPlan refuses it.
func (t *trace) buildCheckedPlan(ctx context.Context) (*Plan, error) {
	plan, err := t.buildPlan(ctx)
	if err == nil {
		err = checkPlan(ctx, t.ledger, plan, t.position.GetTransactionId())
	}
	return plan, err
}

// listWarnings names a check that was skipped, and the parts of the interval in which a credential's mints may have another ID, or none.
func (t *trace) listWarnings(ctx context.Context) (warnings []string, _ error) {
	if t.listingError != nil {
		warnings = append(warnings, fmt.Sprintf("if this ticket was applied before --since, use a new one or its earlier --since; that is unchecked: %v", t.listingError))
	}
	if len(t.selection.CredentialIDs) == 0 {
		return warnings, nil
	}
	if t.unattributedCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d transactions with mints are from before cluster version 6 and have no credential ID, so --credential-id omits them", t.unattributedCount))
	}
	if t.position.GetRestoreId() == 0 {
		return warnings, nil
	}
	start, startRestoreID := t.selection.StartTimestamp, t.position.GetRestoreId()
	request := &meridianv1.FeedRequest{StartTimestamp: start, EndTimestamp: start + 1, StopAtPresent: true, SkipImports: true}
	err := t.ledger.Feed(ctx, request, func(batch *meridianv1.FeedBatch) error {
		startRestoreID = batch.Position.GetRestoreId()
		return nil
	})
	if startRestoreID != t.position.GetRestoreId() {
		warnings = append(warnings, "the cluster was restored from a backup after --since, and a credential may have had another ID before that: give --credential-id every ID that the history shows for it")
	}
	return warnings, err
}

// visitHoldings calls visit for each stack, order and payable with faulty units, in no order.
func (t *trace) visitHoldings(visit func(held Holding, account uint64, itemType uint32, units *holding)) {
	for itemID, held := range t.stacks {
		visit(Holding{ItemID: ID(itemID), Quantity: held.getFaultyQuantity()}, held.account, held.itemType, &held.holding)
	}
	for orderID, held := range t.orders {
		_, commodity := held.book.Split()
		visit(Holding{OrderID: ID(orderID), Quantity: held.getFaultyQuantity()}, held.account, commodity, &held.holding)
	}
	for key, payables := range t.payables {
		_, commodity := key.book.Split()
		for _, owed := range payables {
			visit(Holding{Quantity: owed.quantity}, key.account, commodity, &owed.holding)
		}
	}
}

type holderKey struct {
	account  uint64
	itemType uint32
}

// listHoldings returns the correctable holdings of each account and item type, by item ID and order ID.
func (t *trace) listHoldings() map[holderKey][]Holding {
	holdings := map[holderKey][]Holding{}
	t.visitCorrectableHoldings(func(held Holding, account uint64, itemType uint32, _ *holding) {
		holdings[holderKey{account, itemType}] = append(holdings[holderKey{account, itemType}], held)
	})
	for _, list := range holdings {
		slices.SortFunc(list, func(left, right Holding) int {
			return cmp.Or(cmp.Compare(left.OrderID, right.OrderID), cmp.Compare(left.ItemID, right.ItemID), cmp.Compare(left.Quantity, right.Quantity))
		})
	}
	return holdings
}

func (t *trace) buildPlan(ctx context.Context) (*Plan, error) {
	reversed, err := t.computeReversal(ctx)
	if err != nil {
		return nil, err
	}
	due := reversed.due
	plan := &Plan{
		Ticket: string(t.ticket), Selection: t.selection, Timestamp: t.position.GetTimestamp(), MintCount: t.mintCount, TransactionCount: t.transactionCount,
		MintedMoney: map[uint32]string{}, ConsumingKinds: map[string]string{}, Steps: []Step{}, Deferrals: append(reversed.undecided, t.listDeferrals()...), Reversals: reversed.listReversals(),
	}
	holdings := t.listHoldings()
	for _, account := range slices.Sorted(maps.Keys(due)) {
		if step := buildStep(account, due[account], holdings); len(step.Burns)+len(step.Wallets)+len(step.Restorations)+len(step.ItemChargebacks) > 0 {
			plan.Steps = append(plan.Steps, step)
		}
	}
	for currency, amount := range t.mintedMoney {
		plan.MintedMoney[currency] = amount.String()
	}
	for kind, quantity := range t.consumingKinds {
		plan.ConsumingKinds[kind] = quantity.String()
	}
	plan.Balances, err = t.computeBalances()
	return plan, err
}

func (c changes) listKeys() []changeKey {
	return slices.SortedFunc(maps.Keys(c), changeKey.compareKey)
}

func buildStep(account uint64, due changes, holdings map[holderKey][]Holding) Step {
	step := Step{Account: ID(account)}
	for _, key := range due.listKeys() {
		switch amount := due.getAmount(key); {
		case key.changeType == changeWallet && amount != 0:
			step.Wallets = append(step.Wallets, WalletChange{key.asset, amount})
		case key.changeType == changeBurn:
			step.Burns = append(step.Burns, Burn{key.asset, (*Total)(due[key]), holdings[holderKey{account, key.asset}]})
		case key.changeType == changeRestoration && amount > 0:
			step.Restorations = append(step.Restorations, Restoration{key.asset, amount, []byte(key.attributes)})
		case key.changeType == changeRestoration && amount < 0:
			step.ItemChargebacks = append(step.ItemChargebacks, Restoration{key.asset, -amount, []byte(key.attributes)})
		}
	}
	return step
}

// listChanges is the inverse of buildStep.
func (s *Step) listChanges() changes {
	listed := changes{}
	for _, burn := range s.Burns {
		listed.addAmount(changeKey{changeType: changeBurn, asset: burn.ItemType}, burn.computeLimit())
	}
	for _, wallet := range s.Wallets {
		listed.addAmount(changeKey{changeType: changeWallet, asset: wallet.Currency}, big.NewInt(wallet.Amount))
	}
	for _, restoration := range s.Restorations {
		listed.addAmount(changeKey{changeRestoration, restoration.ItemType, string(restoration.Attributes)}, big.NewInt(restoration.Quantity))
	}
	for _, chargeback := range s.ItemChargebacks {
		listed.addAmount(changeKey{changeRestoration, chargeback.ItemType, string(chargeback.Attributes)}, big.NewInt(-chargeback.Quantity))
	}
	return listed
}

// computeLimit returns the lesser of Quantity and the sum of Holdings, if the plan has that list.
func (b *Burn) computeLimit() *big.Int {
	sum := new(big.Int)
	for _, held := range b.Holdings {
		addInt64(sum, held.Quantity)
	}
	if b.Holdings != nil && sum.Cmp(b.Quantity.getInt()) < 0 {
		return sum
	}
	return b.Quantity.getInt()
}

// holdingKey identifies a stack or an order. It is the zero value for a payable.
type holdingKey struct{ itemID, orderID ID }

func (h Holding) getKey() holdingKey { return holdingKey{h.ItemID, h.OrderID} }

// listHoldingQuantities returns the quantity that the burns list for each stack and order.
func (s *Step) listHoldingQuantities() map[holdingKey]int64 {
	quantities := map[holdingKey]int64{}
	for _, burn := range s.Burns {
		for _, held := range burn.Holdings {
			quantities[held.getKey()] = held.Quantity
		}
	}
	delete(quantities, holdingKey{})
	return quantities
}

// computeBalances fails unless each faulty unit is in exactly one total.
func (t *trace) computeBalances() ([]Balance, error) {
	inStacks, inBooks := map[uint32]*big.Int{}, map[uint32]*big.Int{}
	t.visitHoldings(func(held Holding, _ uint64, itemType uint32, _ *holding) {
		if held.ItemID != 0 {
			addInt64(getOrCreate(inStacks, itemType), held.Quantity)
		} else {
			addInt64(getOrCreate(inBooks, itemType), held.Quantity)
		}
	})
	balances := []Balance{}
	for _, itemType := range slices.Sorted(maps.Keys(t.flows)) {
		counts, stacked, booked := t.flows[itemType], getOrCreate(inStacks, itemType), getOrCreate(inBooks, itemType)
		difference := new(big.Int).Add(&counts.minted, &counts.produced)
		if difference.Sign() == 0 {
			continue
		}
		for _, total := range []*big.Int{stacked, booked, &counts.crafted, &counts.consumed, &counts.corrected, &counts.correctedElsewhere} {
			difference.Sub(difference, total)
		}
		if difference.Sign() != 0 {
			return nil, fmt.Errorf("the trace does not account for %v faulty units of item type %d", difference, itemType)
		}
		balances = append(balances, Balance{
			ItemType: itemType, Minted: counts.minted.String(), Produced: counts.produced.String(), InStacks: stacked.String(), InBooks: booked.String(),
			Crafted: counts.crafted.String(), Consumed: counts.consumed.String(), Corrected: counts.corrected.String(), CorrectedElsewhere: counts.correctedElsewhere.String(),
		})
	}
	return balances, nil
}

// WalletTotals is the sums of the positive and of the negative changes of one currency.
type WalletTotals struct{ Refunds, Chargebacks big.Int }

// SumWallets returns the totals of each currency that has a faulty mint, or that a step changes.
func (p *Plan) SumWallets() map[uint32]*WalletTotals {
	totals := map[uint32]*WalletTotals{}
	for currency := range p.MintedMoney {
		getOrCreate(totals, currency)
	}
	for _, step := range p.Steps {
		for _, wallet := range step.Wallets {
			sums := getOrCreate(totals, wallet.Currency)
			addInt64(&sums.Refunds, max(wallet.Amount, 0))
			addInt64(&sums.Chargebacks, max(-wallet.Amount, 0))
		}
	}
	return totals
}

// ItemTotals is the units of one item type that the steps destroy and create.
type ItemTotals struct{ Burns, Restorations, Chargebacks big.Int }

// SumItems returns the totals of each item type that a step changes.
func (p *Plan) SumItems() map[uint32]*ItemTotals {
	totals := map[uint32]*ItemTotals{}
	for _, step := range p.Steps {
		for _, burn := range step.Burns {
			sum := &getOrCreate(totals, burn.ItemType).Burns
			sum.Add(sum, burn.Quantity.getInt())
		}
		for _, restoration := range step.Restorations {
			addInt64(&getOrCreate(totals, restoration.ItemType).Restorations, restoration.Quantity)
		}
		for _, chargeback := range step.ItemChargebacks {
			addInt64(&getOrCreate(totals, chargeback.ItemType).Chargebacks, chargeback.Quantity)
		}
	}
	return totals
}
