package checker

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxSettlementReportCount is the documented number of reports at which a settlement leaves the rest to the next one.
const maxSettlementReportCount = 1000

// orderReports holds the fills and expiries of a book that no settlement has reported, by account and oldest first.
type orderReports struct {
	unreported map[uint64][]unreportedEvent
	// hasReported is true from the book's first report. An earlier release, which reports nothing, may have executed the fills until then.
	hasReported bool
}

type unreportedEvent struct {
	// report is the effect that reports this event alone.
	report                  change
	isRequired, hasProceeds bool
}

func isReport(effect *meridianv1.Effect) bool {
	return effect.Type == fillReported || effect.Type == expiryReported
}

// expectReport follows the book effect of a fill or an expiry, which left remainder in the order.
func (p *partition) expectReport(b *book, effect *meridianv1.Effect, remainder int64, hasProceeds bool) {
	report := change{
		effectType: fillReported, account: effect.Account, book: getBookID(effect), order: effect.OrderId, side: effect.Side,
		price: effect.Price, quantity: effect.Quantity, remainingQuantity: remainder, attributes: hashAttributes(effect.Attributes),
	}
	if effect.Type == orderExpired {
		report.effectType = expiryReported
	} else if effect.Side == sideSell {
		report.amount = effect.Amount
	}
	if b.reports.unreported == nil {
		b.reports.unreported = map[uint64][]unreportedEvent{}
	}
	b.reports.unreported[effect.Account] = append(b.reports.unreported[effect.Account], unreportedEvent{report, p.neverUpgraded || b.reports.hasReported, hasProceeds})
}

// checkReports follows the effects of the settlement s on b. It must report the oldest events, and all whose proceeds it has delivered.
func (p *partition) checkReports(s *step, b *book, effects []*meridianv1.Effect) {
	for _, effect := range effects {
		if isReport(effect) && !b.reports.takeEvents(newChange(effect)) {
			p.reportStep(PromiseMatching, s, "the report {%v} is not the sum of the oldest unreported fills, or the expiry, of its account", effect)
		}
	}
	for _, effect := range effects {
		held, events := b.positions[effect.Account], b.reports.unreported[effect.Account]
		isPaid := held == nil || held.payableMoney == int128{} && held.payableGoods == int128{}
		if effect.Type != payableSettled || len(events) == 0 || !isPaid || countReports(s.record) == maxSettlementReportCount {
			continue
		}
		b.reports.setEvents(effect.Account, slices.DeleteFunc(events, func(event unreportedEvent) bool {
			if event.hasProceeds && event.isRequired {
				p.reportStep(PromiseMatching, s, "it completes the proceeds of %v, which no settlement has reported", event.report)
			}
			return event.hasProceeds
		}))
	}
}

func countReports(record *meridianv1.TransactionRecord) (count int) {
	for _, effect := range record.Effects {
		if isReport(effect) {
			count++
		}
	}
	return count
}

// takeEvents removes the events up to those that add up to report. It returns false if there are none, or if a required one precedes them.
func (r *orderReports) takeEvents(report change) (isValid bool) {
	r.hasReported = true
	events := r.unreported[report.account]
	isPart := func(event unreportedEvent) bool {
		return event.report.effectType == report.effectType && event.report.order == report.order && event.report.price == report.price
	}
	last := slices.IndexFunc(events, func(event unreportedEvent) bool {
		return isPart(event) && event.report.remainingQuantity == report.remainingQuantity
	})
	if last < 0 {
		return false
	}
	sum, first := events[last].report, last
	for ; sum.quantity < report.quantity && first > 0 && isPart(events[first-1]); first-- {
		sum.quantity, sum.amount = sum.quantity+events[first-1].report.quantity, sum.amount+events[first-1].report.amount
	}
	r.setEvents(report.account, events[last+1:])
	return sum == report && !slices.ContainsFunc(events[:first], func(event unreportedEvent) bool { return event.isRequired })
}

func (r *orderReports) setEvents(account uint64, events []unreportedEvent) {
	if r.unreported[account] = events; len(events) == 0 {
		delete(r.unreported, account)
	}
}
