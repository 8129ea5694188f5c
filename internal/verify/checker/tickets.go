package checker

import (
	"encoding/json"
	"slices"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// The kinds of the transactions of `meridian compensate`. Their metadata is the ticket.
const (
	kindTicket          = "ticket"
	kindTicketExtension = "ticket_extension"
	kindCompensation    = "compensation"
	// kindCorrection is of `meridian correction apply`, whose metadata is JSON.
	kindCorrection = "correction"
)

// isTicketTransaction tells those transactions from a game's of the same kind. The request ID of a
// compensation is derived from the ticket, which makes it a UUID of version 5.
func isTicketTransaction(record *meridianv1.TransactionRecord) bool {
	switch {
	case record.Operator == "" || record.Session != nil:
		return false
	case record.Kind == kindCorrection:
		return true
	case record.Kind == kindCompensation:
		return len(record.Metadata) > 0 && len(record.RequestId) == 16 && record.RequestId[6]>>4 == 5
	}
	return record.Actor == reservedAccount && (record.Kind == kindTicket || record.Kind == kindTicketExtension)
}

// checkTickets runs after the replay, because the transactions of a ticket commute and may have any serial order.
func (r *replay) checkTickets() {
	type ticketUse struct {
		ticket  string
		account uint64
	}
	var steps []*step
	for _, p := range r.preparers {
		steps = append(steps, p.ticketSteps...)
	}
	slices.SortFunc(steps, func(left, right *step) int { return compareRecords(left.record, right.record) })
	r.checkCorrections(steps)
	steps = slices.DeleteFunc(steps, func(s *step) bool { return s.record.Kind == kindCorrection })
	getTicket := func(s *step) string { return strings.ToUpper(string(s.record.Metadata)) }
	registered, declared, paid := set[string]{}, set[ticketUse]{}, set[ticketUse]{}
	for _, s := range steps {
		if s.record.Kind == kindCompensation {
			continue
		}
		if s.record.Kind == kindTicket {
			if registered.contains(getTicket(s)) {
				r.reportStep(PromiseTickets, s, "ticket %q has a second first account", getTicket(s))
			}
			registered.add(getTicket(s))
		}
		for _, account := range s.record.RelatedAccounts {
			declared.add(ticketUse{getTicket(s), account})
		}
	}
	for _, s := range steps {
		use := ticketUse{getTicket(s), s.record.Actor}
		switch {
		case s.record.Kind != kindCompensation:
			continue
		case paid.contains(use):
			r.reportStep(PromiseTickets, s, "ticket %q is paid to account %d twice", use.ticket, use.account)
		case s.isAfterUpgrade && !declared.contains(use):
			r.reportStep(PromiseTickets, s, "ticket %q is paid to account %d, which is neither its first account nor declared", use.ticket, use.account)
		}
		paid.add(use)
	}
}

// checkCorrections checks that no plan changes an account after the last transaction of its step. steps is in serial order.
func (r *replay) checkCorrections(steps []*step) {
	type planStep struct {
		ticket, plan string
		account      uint64
	}
	completed := set[planStep]{}
	for _, s := range steps {
		var metadata struct {
			Ticket, Plan string
			Last         bool
		}
		if s.record.Kind != kindCorrection || json.Unmarshal(s.record.Metadata, &metadata) != nil || metadata.Plan == "" {
			continue
		}
		key := planStep{metadata.Ticket, metadata.Plan, s.record.Actor}
		if completed.contains(key) {
			r.reportStep(PromiseTickets, s, "plan %s of ticket %q corrects account %d twice", key.plan, key.ticket, key.account)
		}
		if metadata.Last {
			completed.add(key)
		}
	}
}
