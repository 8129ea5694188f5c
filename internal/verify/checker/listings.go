package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// historySubject is what a ListHistory call lists.
type historySubject struct {
	kind subjectKind
	id   uint64
}

func getHistorySubject(query *meridianv1.ListHistory) historySubject {
	switch {
	case query.GetCommodity() != 0:
		return historySubject{subjectBook, uint64(getBookID(query))}
	case query.GetRelatedAccount() != 0:
		return historySubject{subjectRelatedAccount, query.RelatedAccount}
	}
	return historySubject{subjectAccount, query.GetAccount()}
}

// historyEntry is one transaction in the history of a subject. It has no pointers.
type historyEntry struct {
	timestamp     int64
	transactionID uint64
	returnTime    int64
	effectDigest  uint64
	kindHash      uint64
	credentialID  uint64
}

func (e *historyEntry) compare(position *meridianv1.Position) int {
	return cmp.Or(cmp.Compare(e.timestamp, position.Timestamp), cmp.Compare(e.transactionID, position.TransactionId))
}

// pageWindow bounds the transactions that a history page holds or may be required to hold: those from
// minTimestamp on that are at most maxTimestamp or were acknowledged before invokeTime.
type pageWindow struct{ minTimestamp, maxTimestamp, invokeTime int64 }

// pageWindows holds the windows of one subject. The replay keeps no history entry outside them.
type pageWindows []pageWindow

func newPageWindow(c *call, page *meridianv1.HistoryPage) pageWindow {
	window := pageWindow{minTimestamp: page.GetNext().GetTimestamp(), invokeTime: c.invokeTime}
	if records := page.GetRecords(); len(records) > 0 {
		window.maxTimestamp = records[0].Timestamp
	}
	return window
}

// prepareSearch sorts the windows, and extends each to the upper bounds of those that start earlier.
func (w pageWindows) prepareSearch() {
	slices.SortFunc(w, func(left, right pageWindow) int { return cmp.Compare(left.minTimestamp, right.minTimestamp) })
	for index := 1; index < len(w); index++ {
		w[index].maxTimestamp = max(w[index].maxTimestamp, w[index-1].maxTimestamp)
		w[index].invokeTime = max(w[index].invokeTime, w[index-1].invokeTime)
	}
}

func (v *verification) isInWindow(windows pageWindows, s *step) bool {
	count := sort.Search(len(windows), func(index int) bool { return windows[index].minTimestamp > s.timestamp })
	return count > 0 && (s.timestamp <= windows[count-1].maxTimestamp || v.precedes(s.returnTime, windows[count-1].invokeTime))
}

func (p *partition) indexHistory(t *task) {
	subject, record := historySubject{t.kind, t.subject}, t.step.record
	if !p.isInWindow(p.records.mentions.histories[subject], t.step) {
		return
	}
	entry := historyEntry{record.Timestamp, record.TransactionId, t.step.returnTime, 0, xxh3.HashString(record.Kind), 0}
	isListed := t.kind == subjectRelatedAccount || t.kind == subjectAccount && record.Actor == t.subject
	if isListed {
		// Only the listings of the actor and of the related accounts show the sender.
		entry.credentialID = record.CredentialId
	}
	for _, effect := range t.effects {
		if t.kind == subjectBook && !isReport(effect) || t.kind != subjectBook && !isBookEffect(effect) && effect.Account == t.subject {
			entry.effectDigest += newChange(effect).digest()
			isListed = true
		}
	}
	if isListed {
		p.histories[subject] = append(p.histories[subject], entry)
	}
}

// checkHistoryPage runs after the replay. The page must be a run of consecutive entries of its subject.
// Above it may be only transactions that were not yet acknowledged when the call was sent.
func (r *replay) checkHistoryPage(c *call) {
	r.readCount.Add(1)
	query, page := r.records.getRequest(c).GetListHistory(), r.records.getResponse(c).GetHistory()
	subject := getHistorySubject(query)
	entries := r.getPartition(getPartitionKey(subject.kind, subject.id)).histories[subject]
	search := func(position *meridianv1.Position) int {
		return sort.Search(len(entries), func(index int) bool { return entries[index].compare(position) >= 0 })
	}
	if query.GetBefore() != nil {
		entries = entries[:search(query.Before)]
	}
	entries = entries[search(&meridianv1.Position{Timestamp: query.GetMinTimestamp()}):]
	if page.GetNext() != nil {
		entries = entries[search(page.Next):]
	}
	records := page.GetRecords()
	for _, entry := range slices.Backward(entries) {
		switch {
		case query.GetKind() != "" && entry.kindHash != xxh3.HashString(query.Kind):
		case query.GetCredentialId() != 0 && entry.credentialID != query.CredentialId:
		case len(records) > 0 && records[0].Timestamp == entry.timestamp && records[0].TransactionId == entry.transactionID:
			if xxh3.HashString(records[0].Kind) != entry.kindHash || records[0].CredentialId != entry.credentialID ||
				subject.kind != subjectRelatedAccount && digestEffects(records[0].Effects) != entry.effectDigest {
				r.reportCall(PromiseHistory, c, "record {%v} differs from the feed", records[0])
				return
			}
			records = records[1:]
		case subject.kind == subjectRelatedAccount && !r.isAfterSecondUpgrade(c):
		// Each shard lists a related account at its own instant, so a gap may hold a transaction that was not yet acknowledged.
		case subject.kind != subjectRelatedAccount && len(records) < len(page.GetRecords()) || r.precedes(entry.returnTime, c.invokeTime):
			r.reportCall(PromiseHistory, c, "the page lacks transaction %d of timestamp %d", entry.transactionID, entry.timestamp)
			return
		}
	}
	if len(records) > 0 {
		r.reportCall(PromiseHistory, c, "record {%v} is out of order, excluded by a filter, or not in the feed", records[0])
	}
}

func isPagedOrderList(request *meridianv1.Request, response *meridianv1.Response) bool {
	return request.GetListOrders().GetAfter() != nil || response.GetOrders().GetNext() != nil
}

// checkOrderList runs after the replay, which has checked each listed book. No book may be missing in
// which the account had an open order during the whole call.
func (r *replay) checkOrderList(c *call) {
	accountID := r.records.getRequest(c).GetListOrders().GetAccount()
	owner := r.getPartition(accountID).accounts[accountID]
	if owner == nil || isPagedOrderList(r.records.getRequest(c), r.records.getResponse(c)) {
		return
	}
	listed := set[bookID]{}
	for _, entry := range r.records.getResponse(c).GetOrders().GetBooks() {
		listed.add(getBookID(entry.GetBook()))
	}
	for id, reference := range owner.orders {
		if r.precedes(reference.openTime, c.invokeTime) && r.precedes(c.returnTime, reference.closeTime) && !listed.contains(reference.book) {
			r.reportCall(PromiseRealTimeOrder, c, "the list lacks book %d with the open order %d", reference.book, id)
			return
		}
	}
}
