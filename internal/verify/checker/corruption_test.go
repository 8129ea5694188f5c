package checker_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

type corruption struct {
	name  string
	apply func(s *scenario)
	// expected is the promise that must be reported, or "" if the changed scenario is still valid.
	expected checker.Promise
	// isOnlyPromise requires that no other promise is reported.
	isOnlyPromise              bool
	clockError, nodeClockError time.Duration
	// mayBeUpgraded clears Options.NeverUpgraded.
	mayBeUpgraded bool
	// evidence, if set, must be in the evidence of a violation of expected.
	evidence string
}

var durabilityCorruptions = []corruption{
	{name: "an acknowledged action is lost", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		lost := s.getRecord("last")
		s.deleteRecords(func(record *meridianv1.TransactionRecord) bool { return record == lost })
	}},
	{name: "the acknowledged item ID is not the stored one", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("loot").Action.CreatedItemIds[0]++
	}},
	{name: "a retry returns another timestamp", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("payment retry").Timestamp++
	}},
	{name: "an acknowledged session is lost", expected: checker.PromiseDurability, apply: func(s *scenario) {
		s.deleteRecords(func(record *meridianv1.TransactionRecord) bool {
			return record.Kind == ".open_session" && record.Result.Epoch == 2
		})
	}},
	{name: "a request commits twice", expected: checker.PromiseAtMostOnce, apply: func(s *scenario) {
		s.appendCopy(s.getRecord("payment"))
	}},
	{name: "a refused request commits", expected: checker.PromiseAtMostOnce, isOnlyPromise: true, apply: func(s *scenario) {
		s.setCode("last", meridianv1.Code_CODE_QUOTA_EXCEEDED)
	}},
	{name: "a closed request ID commits", expected: checker.PromiseAtMostOnce, isOnlyPromise: true, apply: func(s *scenario) {
		s.setCode("payment retry", meridianv1.Code_CODE_REQUEST_CLOSED)
		s.getResponse("payment retry").Error.Closure = s.getClosure("closure of service")
	}},
	{name: "two bodies are acknowledged under one request ID", expected: checker.PromiseAtMostOnce, apply: func(s *scenario) {
		s.getAction("payment retry").GetTransaction().Operations[0].GetPay().Amount++
	}},
}

var economyCorruptions = []corruption{
	{name: "an item ID is assigned twice", expected: checker.PromiseSingleOwnership, isOnlyPromise: true, apply: func(s *scenario) {
		itemID, loot := s.getResponse("mint").Action.CreatedItemIds[0], s.getRecord("loot")
		loot.Effects[0].ItemId, loot.Result.CreatedItemIds[0], s.getResponse("loot").Action.CreatedItemIds[0] = itemID, itemID, itemID
	}},
	{name: "an item is given away twice", expected: checker.PromiseSingleOwnership, apply: func(s *scenario) {
		s.appendCopy(s.getRecord("move")).RequestId[0]++
	}},
	{name: "GetItem names the previous owner", expected: checker.PromiseSingleOwnership, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("get item").Item.Account = seller
	}},
	{name: "a read shows an item in two accounts", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		views := s.getResponse("inventories").Read.Accounts
		views[0].Items, views[0].ItemCount = views[1].Items, 1
	}},
	{name: "an item arrives without leaving", expected: checker.PromiseConservation, apply: func(s *scenario) {
		move := s.getRecord("move")
		move.Effects = slices.DeleteFunc(move.Effects, func(effect *meridianv1.Effect) bool {
			return effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT
		})
	}},
	{name: "a payment credits more than it debits", expected: checker.PromiseConservation, apply: func(s *scenario) {
		s.getEffect("payment", meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED).Amount++
	}},
	{name: "a payable is settled twice", expected: checker.PromiseConservation, apply: func(s *scenario) {
		s.appendCopy(s.findKind(".settlement"))
	}},
	{name: "a mint differs from its request", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getEffect("last", meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED).Amount++
	}},
	{name: "a commit ignores a precondition", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getAction("last").GetTransaction().Preconditions = []*meridianv1.Precondition{
			{Body: &meridianv1.Precondition_Claim{Claim: &meridianv1.ClaimPrecondition{Account: player, Key: 1, Holder: 7}}},
		}
	}},
	{name: "a read shows a wrong balance", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("wallet after").Read.Accounts[0].Wallets[0].Balance--
	}},
	{name: "a rejection has no cause", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("overdraft").Timestamp = s.getRecord("payment").Timestamp
	}},
	{name: "a draw from an allowed location is rejected", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.deleteCall("draw")
	}},
	{name: "only a later retry gives a rejection its cause", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		first, retry := s.getAction("draw"), s.getAction("draw retry")
		first.Session, retry.Session = retry.Session, first.Session
	}},
	{name: "the history is out of order", expected: checker.PromiseSerialOrder, apply: func(s *scenario) {
		s.history[0], s.history[1] = s.history[1], s.history[0]
	}},
}

var realTimeCorruptions = []corruption{
	{name: "a read misses an acknowledged payment", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.delayCall("wallet before", "payment")
	}},
	{name: "a read misses an unacknowledged payment that an earlier read saw", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.setCode("payment", meridianv1.Code_CODE_DEADLINE_EXCEEDED)
		s.setCode("payment retry", meridianv1.Code_CODE_DEADLINE_EXCEEDED)
		s.delayCall("wallet before", "wallet after")
	}},
	{name: "a rejection misses an acknowledged payment", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.delayCall("overdraft", "payment")
	}},
	{name: "a rejection misses an acknowledged item", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.delayCall("early move", "move")
	}},
	{name: "an order has priority over an earlier one", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.delayCall("first bid", "second bid")
	}},
	{name: "ListOrders lacks an acknowledged order", expected: checker.PromiseRealTimeOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("orders").Orders.Books = nil
	}},
}

var fencingCorruptions = []corruption{
	{name: "a mint commits under a superseded epoch", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.commitLoot("stale loot")
	}},
	{name: "a mint commits under a revoked session", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.commitLoot("revoked loot")
		s.delayCall("reopen", "last") // Only the history then shows that the revocation came first.
	}},
	{name: "OpenSession is acknowledged without a revocation", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.commitLoot("revoked loot")
		s.deleteRecords(func(record *meridianv1.TransactionRecord) bool { return record.Kind == ".revocation" })
	}},
	{name: "a checkout takes a live lease without naming it", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.getAction("handoff").GetCheckout().ReplaceEpoch = 0
	}},
	{name: "a live lease is refused", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getAction("stale loot").Leases[0].Epoch = 2
	}},
}

// splitDelivery makes the settlement of the first bidder's goods split one unit off, into containerID of account.
func (s *scenario) splitDelivery(account, containerID uint64) {
	isDelivery := func(effect *meridianv1.Effect) bool {
		return effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET && effect.Account == firstBidder
	}
	record := s.findRecord(func(record *meridianv1.TransactionRecord) bool {
		return slices.ContainsFunc(record.Effects, isDelivery)
	})
	split := record.Effects[slices.IndexFunc(record.Effects, isDelivery)].CloneVT()
	split.Type, split.Quantity, split.Counterparty, split.RelatedItemId = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, 1, account, split.ItemId+1000
	record.Effects = append(record.Effects, split, &meridianv1.Effect{
		Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED, Account: account, Counterparty: firstBidder, ContainerId: containerID,
		ItemId: split.RelatedItemId, RelatedItemId: split.ItemId, ItemType: split.ItemType, Quantity: 1, Version: 1,
	})
}

var marketAndHistoryCorruptions = []corruption{
	{name: "a fill skips the oldest order", expected: checker.PromiseMatching, apply: func(s *scenario) {
		fill := s.getEffect("sale", meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED)
		fill.Account, fill.OrderId = secondBidder, s.getRecord("second bid").TransactionId
	}},
	{name: "a fill is at the incoming price", expected: checker.PromiseMatching, apply: func(s *scenario) {
		s.getEffect("sale", meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED).Price = 40
	}},
	{name: "a result states a wrong fee", expected: checker.PromiseMatching, isOnlyPromise: true, apply: func(s *scenario) {
		s.getRecord("sale").Result.Order.Fee++
		s.getResponse("sale").Action.Order.Fee++
	}},
	{name: "depth ignores a fill", expected: checker.PromiseSerialOrder, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("depth").Read.Book.Bids[0].Quantity = 20
	}},
	{name: "a history page lacks its newest record", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		page := s.getResponse("history").History
		page.Records = page.Records[1:]
	}},
	{name: "a history page lacks its oldest record", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		page := s.getResponse("history").History
		page.Records = page.Records[:len(page.Records)-1]
	}},
	{name: "a history page has a wrong effect", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("history").History.Records[0].Effects[0].Quantity++
	}},
	{name: "a history page has a wrong credential", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("history").History.Records[0].CredentialId++
	}},
	{name: "the page of a credential lacks a record", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		page := s.getResponse("history of the credential").History
		page.Records = page.Records[1:]
	}},
	{name: "a page ignores its credential", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("history of another credential").History = s.getResponse("history").History
	}},
	{name: "a settlement splits into another account", expected: checker.PromiseMatching, evidence: "outside the account", apply: func(s *scenario) {
		s.splitDelivery(seller, 0)
	}},
	{name: "a settlement splits into another container", expected: checker.PromiseMatching, evidence: "outside the account", apply: func(s *scenario) {
		s.splitDelivery(firstBidder, s.getResponse("mint").Action.CreatedItemIds[0])
	}},
	{name: "no client sent a transaction", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.appendCopy(s.getRecord("last")).RequestId[0]++
	}},
}

var validChanges = []corruption{
	{name: "nothing changes", apply: func(*scenario) {}},
	{name: "an unknown outcome committed", apply: func(s *scenario) { s.setCode("move", meridianv1.Code_CODE_UNAVAILABLE) }},
	{name: "an unknown outcome did not commit", apply: func(s *scenario) { s.setCode("overdraft", meridianv1.Code_CODE_NO_QUORUM) }},
	{name: "the client died before a response", apply: func(s *scenario) { s.events = s.events[:len(s.events)-1] }},
	{name: "deposits commute", apply: func(s *scenario) { s.delayCall("first deposit", "second deposit") }},
	{name: "a stale read is within the clock error", clockError: time.Millisecond, apply: func(s *scenario) {
		s.delayCall("wallet before", "payment")
	}},
}

func TestCheckerCatchesEachCorruption(t *testing.T) {
	recorded := recordScenario(t)
	for _, testCase := range slices.Concat(
		durabilityCorruptions, economyCorruptions, realTimeCorruptions, fencingCorruptions, marketAndHistoryCorruptions, validChanges,
		timestampCorruptions, expiryCorruptions, freezeCorruptions, containerCorruptions, closureCorruptions, ticketCorruptions,
		counterCorruptions, lookupCorruptions, sessionCorruptions, notFoundCorruptions, listUpgradeCases(),
	) {
		t.Run(testCase.name, func(t *testing.T) {
			changed := recorded.clone()
			testCase.apply(changed)
			for _, parallelism := range []int{1, 5} {
				report, err := checker.VerifyEvents(changed.events, changed.history, checker.Options{
					CompleteRecords: true, ClockError: testCase.clockError, NodeClockError: testCase.nodeClockError,
					NeverUpgraded: !testCase.mayBeUpgraded, FindCredential: changed.findCredential, Parallelism: parallelism, MaxUnpackedCount: 1,
				})
				requireNoError(t, err)
				promises := slices.Sorted(maps.Keys(report.CountsByPromise))
				hasEvidence := slices.ContainsFunc(report.Violations, func(violation checker.Violation) bool {
					return violation.Promise == testCase.expected && strings.Contains(violation.Evidence, testCase.evidence)
				})
				if testCase.expected == "" {
					requireNoViolation(t, report)
				} else if !hasEvidence || testCase.isOnlyPromise && len(promises) > 1 {
					t.Fatalf("parallelism %d: promises %v, expected %s with %q; violations %v", parallelism, promises, testCase.expected, testCase.evidence, report.Violations)
				}
			}
		})
	}

	t.Run("the history alone shows a commit under a superseded lease", func(t *testing.T) {
		changed := recorded.clone()
		changed.commitLoot("stale loot")
		report, err := checker.VerifyEvents(nil, changed.history, checker.Options{})
		requireNoError(t, err)
		if report.ViolationCount != 1 || report.Violations[0].Promise != checker.PromiseFencing || report.UnrecordedCount == 0 {
			t.Fatalf("report %+v, expected one violation of fencing and unrecorded transactions", *report)
		}
	})
}
