package checker_test

import (
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

const year = 365 * 24 * time.Hour

// shiftRealTime moves the clients' clock, which is the same as moving the ledger's in the other direction.
func (s *scenario) shiftRealTime(offset time.Duration) {
	for _, event := range s.events {
		event.Time += int64(offset)
	}
}

// setExpireTime changes the expire time of the order that the call name placed.
func (s *scenario) setExpireTime(name string, expireTime int64) {
	s.getAction(name).GetPlaceOrder().ExpireTime = expireTime
	s.getEffect(name, meridianv1.EffectType_EFFECT_TYPE_ORDER_RESTED).ExpireTime = expireTime
}

// deleteCall removes the call name, and its transaction if it has one.
func (s *scenario) deleteCall(name string) {
	if s.getAction(name) != nil && s.getResponse(name).Error == nil {
		deleted := s.getRecord(name)
		s.deleteRecords(func(record *meridianv1.TransactionRecord) bool { return record == deleted })
	}
	index := slices.Index(s.names, name)
	s.names, s.events = slices.Delete(slices.Clone(s.names), index, index+1), slices.Delete(s.events, 2*index, 2*index+2)
}

// moveTransaction gives the transaction of the call name another timestamp.
func (s *scenario) moveTransaction(name string, timestamp int64) {
	s.getRecord(name).Timestamp, s.getResponse(name).Timestamp = timestamp, timestamp
	slices.SortStableFunc(s.history, func(left, right *meridianv1.TransactionRecord) int { return int(left.Timestamp - right.Timestamp) })
}

// keepFrozenOrderOpen removes the cancellation of the frozen account's order, and the settlement of its escrow.
func (s *scenario) keepFrozenOrderOpen() {
	s.deleteRecords(func(record *meridianv1.TransactionRecord) bool {
		return record.Kind == ".freeze_cancellation" || record.Kind == ".settlement" && record.Effects[0].Account == frozenBidder
	})
}

// fillAfterFreeze makes the sale into the frozen account's order follow the freeze, in both orders.
func (s *scenario) fillAfterFreeze() {
	s.keepFrozenOrderOpen()
	s.deleteCall("depth before freeze")
	s.deleteCall("unfreeze")
	s.deleteCall("bid after unfreeze")
	s.moveTransaction("freeze", s.getRecord("sale before freeze").Timestamp-1)
	s.delayCall("sale before freeze", "freeze")
}

// burnCargo makes it look as if a service had changed an item inside a checked-out ship.
func (s *scenario) burnCargo() {
	record, action := s.appendCopy(s.getRecord("burn outside ship")), s.getAction("burn cargo")
	record.Actor, record.RequestId, record.Timestamp = pilot, action.RequestId, s.getResponse("burn cargo").Timestamp+1
	effect := record.Effects[0]
	effect.Account, effect.ItemId, effect.Version = pilot, action.GetTransaction().Operations[0].GetBurnItem().ItemId, 3
	_, event := s.getEvents("burn cargo")
	event.Response = &meridianv1.Response{Action: record.Result}
	s.moveTransaction("burn cargo", record.Timestamp)
}

func (s *scenario) getReadItem(name string) *meridianv1.Item {
	return s.getResponse(name).Read.Accounts[0].Items[0]
}

func (s *scenario) setContentsPrecondition(name string, version uint64) {
	s.getAction(name).GetTransaction().Preconditions[0].GetItem().ContentsVersion = &version
}

func (s *scenario) getClosure(name string) *meridianv1.Closure {
	return s.getResponse(name).Error.Closure
}

// copyResponse gives the call name the response of the call source.
func (s *scenario) copyResponse(name, source string) {
	_, event := s.getEvents(name)
	event.Response = s.getResponse(source).CloneVT()
}

var timestampCorruptions = []corruption{
	{name: "timestamps are a year ahead", expected: checker.PromiseTimestamps, isOnlyPromise: true, evidence: "after the response", apply: func(s *scenario) {
		s.shiftRealTime(-year)
	}},
	{name: "timestamps are two seconds ahead", expected: checker.PromiseTimestamps, isOnlyPromise: true, apply: func(s *scenario) {
		s.shiftRealTime(-2*time.Second - s.getDuration())
	}},
	{name: "timestamps are a year behind", expected: checker.PromiseTimestamps, isOnlyPromise: true, evidence: "before the request", apply: func(s *scenario) {
		s.shiftRealTime(year)
	}},
	{name: "a timestamp jumps ahead after an upgrade", mayBeUpgraded: true, expected: checker.PromiseTimestamps, isOnlyPromise: true, apply: func(s *scenario) {
		s.moveTransaction("last", s.getRecord("last").Timestamp+int64(year))
	}},
	{name: "timestamps are ahead within the node clock error", nodeClockError: time.Minute, apply: func(s *scenario) { s.shiftRealTime(-time.Minute) }},
	{name: "the node clock error is the largest duration", nodeClockError: math.MaxInt64, apply: func(s *scenario) { s.shiftRealTime(year) }},
}

func (s *scenario) getDuration() time.Duration {
	return time.Duration(s.events[len(s.events)-1].Time - s.events[0].Time)
}

var expiryCorruptions = []corruption{
	{name: "an order fills at its expire time", expected: checker.PromiseMatching, isOnlyPromise: true, evidence: ".place_order, actor 1,", apply: func(s *scenario) {
		s.setExpireTime("expiring bid", s.getRecord("sale before expiry").Timestamp)
	}},
	{name: "a read shows an expired order", expected: checker.PromiseMatching, isOnlyPromise: true, evidence: "the response at", apply: func(s *scenario) {
		s.deleteCall("expired bid")
		s.getResponse("depth before expiry").Timestamp++
		s.setExpireTime("expiring bid", s.getResponse("depth before expiry").Timestamp)
	}},
	{name: "an order rests after its expire time", expected: checker.PromiseMatching, evidence: "comes to rest after", apply: func(s *scenario) {
		s.setExpireTime("bid after unfreeze", 1)
	}},
}

var freezeCorruptions = []corruption{
	{name: "an order fills after its account's freeze", expected: checker.PromiseFreeze, isOnlyPromise: true, evidence: "it fills order", apply: (*scenario).fillAfterFreeze},
	{name: "a fill after a freeze has an earlier timestamp", expected: checker.PromiseFreeze, evidence: "which filled an order", apply: func(s *scenario) {
		s.delayCall("sale before freeze", "freeze")
	}},
	{name: "a freeze succeeds before its cancellation", expected: checker.PromiseFreeze, isOnlyPromise: true, evidence: "is open for a read", apply: func(s *scenario) {
		s.delayCall("depth before freeze", "freeze")
	}},
	{name: "an order outlasts a freeze", expected: checker.PromiseFreeze, isOnlyPromise: true, evidence: "is unfrozen with 1 open orders", apply: (*scenario).keepFrozenOrderOpen},
	{name: "an order is cancelled without a freeze", expected: checker.PromiseFreeze, isOnlyPromise: true, evidence: "which is not frozen", apply: func(s *scenario) {
		s.deleteCall("freeze")
		s.deleteCall("frozen bid")
	}},
	{name: "an operator places a frozen account's order", expected: checker.PromiseFreeze, isOnlyPromise: true, evidence: "expected CODE_ACCOUNT_FROZEN", apply: func(s *scenario) {
		s.deleteCall("unfreeze")
	}},
	{name: "an order fills before the freeze has succeeded", apply: func(s *scenario) {
		s.fillAfterFreeze()
		s.setCode("freeze", meridianv1.Code_CODE_UNAVAILABLE)
	}},
}

var containerCorruptions = []corruption{
	{name: "a contents version ignores a change at depth 3", expected: checker.PromiseSerialOrder, isOnlyPromise: true, evidence: "contents version from 2 to 2", apply: func(s *scenario) {
		s.getReadItem("box after burn").ContentsVersion = 1
	}},
	{name: "a contents version survives a change of owner", expected: checker.PromiseSerialOrder, isOnlyPromise: true, evidence: "contents version from 1 to 1", apply: func(s *scenario) {
		s.getReadItem("box after trade").ContentsVersion = 2
	}},
	{name: "a trade ignores changed contents", expected: checker.PromiseSerialOrder, isOnlyPromise: true, evidence: "expected CODE_PRECONDITION_FAILED", apply: func(s *scenario) {
		s.setContentsPrecondition("trade", 1)
	}},
	{name: "a trade of unchanged contents is rejected", expected: checker.PromiseSerialOrder, isOnlyPromise: true, evidence: "no guard fails", apply: func(s *scenario) {
		s.setContentsPrecondition("stale trade", 2)
	}},
	{name: "a precondition misses an acknowledged change of contents", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, evidence: "required them unchanged", apply: func(s *scenario) {
		s.delayCall("inspection", "burn in crate")
	}},
	{name: "cargo in a checked-out ship is shown as available", expected: checker.PromiseSerialOrder, isOnlyPromise: true, evidence: "checked_out true", apply: func(s *scenario) {
		s.getReadItem("cargo").CheckedOut = false
	}},
	{name: "a service changes cargo in a checked-out ship", expected: checker.PromiseFencing, isOnlyPromise: true, evidence: "CODE_ITEM_CHECKED_OUT", apply: (*scenario).burnCargo},
}

var closureCorruptions = []corruption{
	{name: "a closure has no credential", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "names no credential", apply: func(s *scenario) {
		s.getResponse("single closure").Error.Closure = nil
	}},
	{name: "a closure names another credential", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "of no caller", apply: func(s *scenario) {
		s.getResponse("single closure").Error.Closure = s.getClosure("closure of service")
	}},
	{name: "an instance's closure applies to every action", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "one credential differently", apply: func(s *scenario) {
		s.getClosure("single closure").SessionsOnly = false
	}},
	{name: "an instance closes a service's action", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "without a session", apply: func(s *scenario) {
		s.copyResponse("overdraft after closure", "closure before rejection")
	}},
	{name: "a service's resolution keeps an instance's closure", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "expected its own", apply: func(s *scenario) {
		s.deleteCall("closed mint")
		s.copyResponse("closure of service", "closure before closure")
	}},
	{name: "an instance's closure outlasts its replacement", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "after the final rejection", apply: func(s *scenario) {
		s.delayCall("closure before closure", "closure of service")
	}},
	{name: "an instance's closure hides a commit", expected: checker.PromiseDurability, isOnlyPromise: true, evidence: "got an instance's closure", apply: func(s *scenario) {
		s.delayCall("closure before commit", "mint after closure")
	}},
	{name: "an action with a session commits after a closure", expected: checker.PromiseAtMostOnce, isOnlyPromise: true, evidence: "was rejected", apply: func(s *scenario) {
		request, _ := s.getEvents("single closure")
		request.Request.GetResolveRequest().Actor, request.Request.GetResolveRequest().RequestId = pilot, s.getAction("load cargo").RequestId
	}},
	{name: "an action commits under a shared ID that a service closed", expected: checker.PromiseAtMostOnce, evidence: "was rejected", apply: func(s *scenario) {
		s.closeSharedID()
	}},
	{name: "an action commits under a shared ID that only a service's closure excludes", expected: checker.PromiseAtMostOnce, evidence: "was rejected", apply: func(s *scenario) {
		s.closeSharedID().WithoutSession = true
		s.setCode("overdraft after closure", meridianv1.Code_CODE_UNAVAILABLE)
	}},
	{name: "an action with a session is rejected after a closure", expected: checker.PromiseAtMostOnce, evidence: "despite the closure", apply: func(s *scenario) {
		s.getAction("overdraft after closure").Session = s.getAction("load cargo").Session
	}},
	{name: "an instance closes an ID of the reserved account", expected: checker.PromiseClosure, isOnlyPromise: true, evidence: "of the reserved account", apply: func(s *scenario) {
		request, _ := s.getEvents("single closure")
		request.Request.GetResolveRequest().Actor = reservedAccount
	}},
	{name: "an instance checks out the reserved account", expected: checker.PromiseClosure, evidence: "named the reserved account", apply: func(s *scenario) {
		s.appendCopy(s.getRecord("checkout ship")).Actor = reservedAccount
	}},
}

var ticketCorruptions = []corruption{
	{name: "a ticket is paid to a second account without a declaration", expected: checker.PromiseTickets, isOnlyPromise: true, evidence: "account 18, which is neither", apply: func(s *scenario) {
		s.deleteCall("ticket_extension")
	}},
	{name: "a ticket is paid twice to one account", expected: checker.PromiseTickets, evidence: "twice", apply: func(s *scenario) {
		s.appendCopy(s.getRecord("compensation after ticket")).RequestId[0]++
	}},
	{name: "a plan corrects an account twice", expected: checker.PromiseTickets, evidence: "corrects account", apply: func(s *scenario) {
		for index := range byte(2) {
			copied := s.appendCopy(s.getRecord("compensation after ticket"))
			copied.Kind, copied.Metadata = "correction", []byte(`{"ticket":"INC-1","plan":"7","last":true}`)
			copied.RequestId[0] += 1 + index
		}
	}},
	{name: "a ticket has two first accounts", expected: checker.PromiseTickets, isOnlyPromise: true, evidence: "second first account", apply: func(s *scenario) {
		s.getRecord("ticket_extension").Kind, s.getAction("ticket_extension").GetTransaction().Kind = "ticket", "ticket"
	}},
}

// setLastIncarnation changes the incarnation that the call "reopen" got.
func (s *scenario) setLastIncarnation(incarnation uint64, isRestored bool) {
	record := s.findRecord(func(record *meridianv1.TransactionRecord) bool {
		return record.Kind == ".open_session" && record.Result.Epoch == 2
	})
	s.getResponse("reopen").Session.Session.Incarnation, record.Result.Epoch = incarnation, incarnation
	if isRestored {
		record.TransactionId += 1 << 60
	}
}

var counterCorruptions = []corruption{
	{name: "an incarnation jumps without a restore", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.setLastIncarnation(1<<44, false)
	}},
	{name: "an incarnation is skipped after a restore", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.setLastIncarnation(3, true)
	}},
	{name: "an incarnation is the first after a restore", apply: func(s *scenario) { s.setLastIncarnation(1<<44, true) }},
}

// upgradeAfter makes the responses up to the call name look like the first release's.
func (s *scenario) upgradeAfter(name string) {
	for _, event := range s.events[:2*slices.Index(s.names, name)+2] {
		items := []*meridianv1.Item{event.Response.GetItem().GetItem()}
		for _, view := range event.Response.GetRead().GetAccounts() {
			items = append(items, view.Items...)
		}
		for _, shown := range slices.DeleteFunc(items, func(shown *meridianv1.Item) bool { return shown == nil }) {
			// Only the cargo is checked out without being listed.
			shown.ContentsVersion, shown.CheckedOut = 0, false
		}
	}
}

// listUpgradeCases returns each behavior of the first release twice. It passes before an upgrade, and fails after one.
func listUpgradeCases() (cases []corruption) {
	for _, behavior := range []corruption{
		{name: "an expired order fills", expected: checker.PromiseMatching, apply: expiryCorruptions[0].apply},
		{name: "an expired order rests", expected: checker.PromiseMatching, apply: expiryCorruptions[2].apply},
		{name: "a frozen account's order fills", expected: checker.PromiseFreeze, apply: (*scenario).fillAfterFreeze},
		{name: "an order outlasts a freeze", expected: checker.PromiseFreeze, apply: (*scenario).keepFrozenOrderOpen},
		{name: "a contents precondition is ignored", expected: checker.PromiseSerialOrder, apply: func(s *scenario) { s.setContentsPrecondition("trade", 7) }},
		{name: "a service changes cargo", expected: checker.PromiseFencing, apply: (*scenario).burnCargo},
		{name: "a closure has no credential", expected: checker.PromiseClosure, apply: closureCorruptions[0].apply},
		{name: "a ticket is paid to two accounts", expected: checker.PromiseTickets, apply: ticketCorruptions[0].apply},
	} {
		cases = append(cases,
			corruption{name: "after an upgrade, " + behavior.name, mayBeUpgraded: true, expected: behavior.expected, apply: behavior.apply},
			corruption{name: "before an upgrade, " + behavior.name, mayBeUpgraded: true, apply: func(s *scenario) {
				s.upgradeAfter("extreme read")
				behavior.apply(s)
			}})
	}
	showVersionAfterUpgrade := func(version uint64) func(*scenario) {
		return func(s *scenario) {
			s.upgradeAfter("burn in crate")
			s.getReadItem("box after burn").ContentsVersion = version
			s.setContentsPrecondition("stale trade", 3-version)
			s.setContentsPrecondition("trade", version)
		}
	}
	return append(cases,
		corruption{name: "the first release counted no change of contents", mayBeUpgraded: true, apply: showVersionAfterUpgrade(1)},
		corruption{name: "a change of contents may have followed the upgrade", mayBeUpgraded: true, apply: showVersionAfterUpgrade(2)},
		corruption{name: "a contents version exceeds all changes", mayBeUpgraded: true, expected: checker.PromiseSerialOrder, evidence: "from 1 to 2", apply: showVersionAfterUpgrade(3)},
		corruption{name: "the first release left timestamps a year ahead", mayBeUpgraded: true, apply: func(s *scenario) {
			s.upgradeAfter("extreme read")
			s.shiftRealTime(-year)
			s.appendUpgradedRead()
		}},
	)
}

// appendUpgradedRead repeats a read twice at the end, with its contents version.
func (s *scenario) appendUpgradedRead() {
	request, response := s.getEvents("box after trade")
	for range 2 {
		last := s.events[len(s.events)-1]
		added := cloneMessages([]*meridianv1.ClientEvent{request, response})
		for index, event := range added {
			event.CallId, event.Time = 1<<40+uint64(len(s.events)), last.Time+1+int64(index)
		}
		added[1].Response.Timestamp, added[1].Response.Read.Accounts[0].Items[0].ContentsVersion = last.Response.Timestamp+1, 1
		s.names, s.events = append(slices.Clone(s.names), "read after upgrade"), append(s.events, added...)
	}
}

// closeSharedID gives a session's rejected transaction and a service's closure the request ID of a committed one. It returns that resolution.
func (s *scenario) closeSharedID() *meridianv1.ResolveRequest {
	for _, name := range []string{"closure before commit", "closed checkout", "lookup of closure"} {
		s.deleteCall(name)
	}
	mint, overdraft := s.getAction("mint after closure"), s.getAction("overdraft after closure")
	overdraft.Actor, overdraft.RequestId, overdraft.Session = mint.Actor, mint.RequestId, s.getAction("load cargo").Session
	request, _ := s.getEvents("closure of service")
	request.Request.GetResolveRequest().Actor, request.Request.GetResolveRequest().RequestId = mint.Actor, mint.RequestId
	return request.Request.GetResolveRequest()
}
