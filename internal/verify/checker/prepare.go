package checker

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

type subjectKind uint8

const (
	subjectAccount subjectKind = iota
	subjectBook
	// subjectRelatedAccount only indexes a transaction for ListHistory.
	subjectRelatedAccount
	// subjectSessions goes to every partition.
	subjectSessions
)

// task is the part of a step that concerns one account or book.
type task struct {
	step    *step
	kind    subjectKind
	subject uint64
	// effects holds the effects on the subject, the arrivals that it sent, and those on its orders.
	effects []*meridianv1.Effect
}

// route assigns a subject, and optionally one effect, to the step being prepared.
type route struct {
	kind    subjectKind
	subject uint64
	effect  *meridianv1.Effect
}

// preparer makes the checks of a step that need no state, and divides it into tasks.
type preparer struct {
	*verification
	routes                  []route
	effectBuffer            []*meridianv1.Effect
	itemIDs, transactionIDs identifierSet
	// creationTimes holds, for the subjects of GetItem calls, when their creation was acknowledged.
	creationTimes map[uint64]int64
	// ticketSteps holds copies, which do not keep their batches in memory.
	ticketSteps []*step
}

func newPreparer(v *verification) *preparer {
	return &preparer{
		verification:   v,
		itemIDs:        make(identifierSet, v.parallelism),
		transactionIDs: make(identifierSet, v.parallelism),
		creationTimes:  map[uint64]int64{},
	}
}

func (p *preparer) prepareBatch(b *batch) {
	b.tasks = make([][]task, p.parallelism)
	for index := range b.tasks {
		b.tasks[index] = make([]task, 0, 2*len(b.steps)/p.parallelism)
	}
	b.accesses = make([]access, 0, b.effectCount+2*len(b.steps))
	p.effectBuffer = make([]*meridianv1.Effect, 0, 3*b.effectCount/2)
	var readCount, rejectionCount, beforeUpgradeCount int64
	for index := range b.steps {
		s := &b.steps[index]
		p.routes = p.routes[:0]
		switch {
		case s.record != nil:
			p.prepareTransaction(s, b)
			if !s.isAfterUpgrade && s.record.Kind != kindImport {
				beforeUpgradeCount++
			}
		case s.call.kind == callAction:
			rejectionCount++
			p.prepareRejection(s)
		default:
			readCount++
			p.prepareRead(s)
		}
		p.dropSupersededCatalogs(s)
		p.appendTasks(s, b)
		b.accesses = appendAccesses(b.accesses, s, int32(index))
	}
	p.readCount.Add(readCount)
	p.beforeUpgradeCount.Add(beforeUpgradeCount)
	p.rejectionCount.Add(rejectionCount)
}

func (p *preparer) addRoute(kind subjectKind, subject uint64, effect *meridianv1.Effect) {
	if subject != 0 {
		p.routes = append(p.routes, route{kind, subject, effect})
	}
}

func (p *preparer) routeAction(action *meridianv1.Action) {
	var previous uint64
	visitAccounts(action, func(account uint64) {
		if account != previous {
			p.addRoute(subjectAccount, account, nil)
		}
		previous = account
	})
	p.addRoute(subjectBook, uint64(getActionBook(action)), nil)
}

func (p *preparer) prepareTransaction(s *step, b *batch) {
	record := s.record
	p.transactionIDs.addRange(record.TransactionId, 1)
	p.checkConservation(s)
	switch record.Kind {
	case kindOpenSession, kindCloseSession, kindRevocation:
		for index := range b.tasks {
			b.tasks[index] = append(b.tasks[index], task{step: s, kind: subjectSessions, subject: uint64(index)})
		}
		p.checkEffectTypes(s)
	case kindSettlement, kindExpiry, kindFreezeCancellation, kindEnforceCatalog:
		p.checkEffectTypes(s)
	default:
		p.matchRequest(s)
	}
	p.matchTransactionLookups(s)
	s.isAfterUpgrade = p.isAfterUpgrade(s.timestamp, s.invokeTime)
	p.checkTransactionTimestamp(s, b.readTime)
	p.checkReservedAccount(s)
	if isTicketTransaction(record) {
		p.ticketSteps = append(p.ticketSteps, &step{timestamp: s.timestamp, record: record.CloneVT(), call: s.call, isAfterUpgrade: s.isAfterUpgrade})
	}
	p.collectCreatedItems(s)
	if session := newSessionID(record.Session); session.location != 0 {
		p.checkSessionCommit(s, session)
	}
	if s.action != nil {
		p.routeAction(s.action)
	}
	p.routeRecord(record)
	// A recorded action keeps all its routes, so that an effect on an account that it does not name is found.
	if s.action == nil && p.skipsOtherAccounts {
		p.routes = slices.DeleteFunc(p.routes, func(r route) bool {
			return r.kind == subjectAccount && !p.records.mentions.accounts.contains(r.subject)
		})
	}
}

func (p *preparer) routeRecord(record *meridianv1.TransactionRecord) {
	p.addRoute(subjectAccount, record.Actor, nil)
	for _, lease := range record.Leases {
		p.addRoute(subjectAccount, lease.Account, nil)
	}
	for _, account := range record.RelatedAccounts {
		if p.records.mentions.histories[historySubject{subjectRelatedAccount, account}] != nil {
			p.addRoute(subjectRelatedAccount, account, nil)
		}
	}
	for _, effect := range record.Effects {
		if isBookEffect(effect) || isReport(effect) {
			p.addRoute(subjectBook, uint64(getBookID(effect)), effect)
		}
		if !isBookEffect(effect) || isOrderEffect(effect) || isDelivery(effect) {
			p.addRoute(subjectAccount, effect.Account, effect)
		}
		if author := getAuthor(effect); author != effect.Account {
			p.addRoute(subjectAccount, author, effect)
		}
	}
}

func (p *preparer) collectCreatedItems(s *step) {
	for _, effect := range s.record.Effects {
		switch effect.Type {
		case itemsImported:
			p.itemIDs.addRange(effect.ItemId, uint64(len(effect.Items.GetTypes())))
		case itemMinted, itemSplitCreated, itemFromMarket:
			p.itemIDs.addRange(effect.ItemId, 1)
			if p.records.mentions.items.contains(effect.ItemId) {
				p.creationTimes[effect.ItemId] = s.returnTime
			}
		}
	}
}

func (p *preparer) decodeCall(s *step) {
	s.request, s.response = p.records.getRequest(s.call), p.records.getResponse(s.call)
	s.invokeTime, s.returnTime = s.call.invokeTime, s.call.returnTime
}

func (p *preparer) prepareRejection(s *step) {
	p.decodeCall(s)
	// A retry returns the stored rejection of an earlier call, or joins its pending attempt.
	s.invokeTime = p.requests.findEarliestAction(p.requests.findFirstIndex(s.call.key)).invokeTime
	s.action, s.isAfterUpgrade = s.request.GetAction(), p.isAfterUpgrade(s.timestamp, s.invokeTime)
	s.attempts = p.listAttempts(s)
	s.isOperatorRejection = s.response.GetError().GetCode() == meridianv1.Code_CODE_NOT_TRANSFERABLE && p.isSentOnlyByOperators(s.call)
	p.routeAction(s.action)
}

// isSentOnlyByOperators reports whether every action with the request ID of rejected has the operator's role.
func (p *preparer) isSentOnlyByOperators(rejected *call) bool {
	for c := range p.requests.iterateChain(p.requests.findFirstIndex(rejected.key)) {
		// classifyCall has decoded it before.
		if event, _ := p.records.decodeEvent(c.request); c.kind == callAction && event.GetRole() != meridianv1.Role_ROLE_OPERATOR {
			return false
		}
	}
	return true
}

// listAttempts returns the requests that can have caused the response of s. A stored rejection also answers
// a retry under another session or other leases, on which the guards depend.
func (p *preparer) listAttempts(s *step) (attempts []*meridianv1.Action) {
	if s.call.isRejected() {
		chain, firstAnswer := p.requests.iterateChain(p.requests.findFirstIndex(s.call.key)), s.call
		isAnswer := func(c *call) bool { return c.code == s.call.code && c.timestamp == s.call.timestamp }
		for c := range chain {
			if isAnswer(c) {
				firstAnswer = selectFirstReturn(firstAnswer, c)
			}
		}
		for c := range chain {
			switch {
			case c.kind != callAction || !isAnswer(c) && !c.isUnknown() || p.precedes(firstAnswer.returnTime, c.invokeTime):
			case c == s.call:
				attempts = append(attempts, s.action)
			default:
				if action := p.records.getRequest(c).GetAction(); haveEqualBodies(action, s.action) {
					attempts = append(attempts, action)
				}
			}
		}
	}
	// A fence is not stored, and incomplete records can lack the first attempt.
	if len(attempts) == 0 {
		attempts = append(attempts, s.action)
	}
	return attempts
}

func (p *preparer) prepareRead(s *step) {
	p.decodeCall(s)
	s.isAfterUpgrade = p.isAfterUpgrade(s.timestamp, s.invokeTime)
	switch s.call.kind {
	case callGetItem:
		if s.response.GetItem().GetAccount() == 0 {
			p.reportStep(PromiseSingleOwnership, s, "the response names no owner")
		}
		p.addRoute(subjectAccount, s.response.GetItem().GetAccount(), nil)
	case callListOrders:
		p.addRoute(subjectBook, uint64(getBookID(s.response.GetOrders().GetBooks()[s.bookIndex].GetBook())), nil)
	default:
		read, views := s.request.GetRead(), s.response.GetRead().GetAccounts()
		if len(views) != len(read.GetAccounts()) {
			p.reportStep(PromiseSerialOrder, s, "the response has %d accounts, expected %d", len(views), len(read.GetAccounts()))
			return
		}
		for _, query := range read.GetAccounts() {
			p.addRoute(subjectAccount, query.Account, nil)
		}
		p.addRoute(subjectBook, uint64(getBookID(read.GetBook())), nil)
	}
}

// appendTasks turns the routes of s into one task for each subject.
func (p *preparer) appendTasks(s *step, b *batch) {
	slices.SortStableFunc(p.routes, func(left, right route) int {
		return cmp.Or(cmp.Compare(left.kind, right.kind), cmp.Compare(left.subject, right.subject))
	})
	var subjectCount int32
	for routes := p.routes; len(routes) > 0; subjectCount++ {
		first, start := routes[0], len(p.effectBuffer)
		for ; len(routes) > 0 && routes[0].kind == first.kind && routes[0].subject == first.subject; routes = routes[1:] {
			if routes[0].effect != nil {
				p.effectBuffer = append(p.effectBuffer, routes[0].effect)
			}
		}
		list := &b.tasks[getPartitionIndex(getPartitionKey(first.kind, first.subject), len(b.tasks))]
		*list = append(*list, task{s, first.kind, first.subject, p.effectBuffer[start:]})
	}
	s.pendingSubjectCount.Store(subjectCount)
}
