package gateway

import (
	"math"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// quotaInterval is the resolution of a quotaWindow. A mint counts for a minute from the end of its interval.
const quotaInterval = 100 * time.Millisecond

type monotonicClock interface{ MonotonicTime() time.Duration }

// quotaTable holds a sliding window for each credential that has a mint quota.
type quotaTable struct {
	mutex   sync.Mutex
	windows map[uint64]*quotaWindow
}

// quotaWindow holds the charges of the last minute, oldest first, and their sums.
type quotaWindow struct {
	charges          []quotaCharge
	money, itemUnits uint64
}

// quotaCharge holds the amounts that were minted in one quotaInterval.
type quotaCharge struct {
	money, itemUnits uint64
	expiryTime       time.Duration
}

func (w *quotaWindow) addCharge(money, itemUnits uint64, now time.Duration) quotaCharge {
	expiryTime := now.Truncate(quotaInterval) + quotaInterval + time.Minute
	if len(w.charges) == 0 || w.charges[len(w.charges)-1].expiryTime < expiryTime {
		w.charges = append(w.charges, quotaCharge{expiryTime: expiryTime})
	}
	last := &w.charges[len(w.charges)-1]
	last.money, last.itemUnits = last.money+money, last.itemUnits+itemUnits
	w.money, w.itemUnits = w.money+money, w.itemUnits+itemUnits
	return quotaCharge{money, itemUnits, expiryTime}
}

func (w *quotaWindow) expireCharges(now time.Duration) {
	for ; len(w.charges) > 0 && w.charges[0].expiryTime <= now; w.charges = w.charges[1:] {
		w.money, w.itemUnits = w.money-w.charges[0].money, w.itemUnits-w.charges[0].itemUnits
	}
}

// addSaturating returns the sum, or math.MaxUint64, which exceeds every quota, if it overflows.
func addSaturating(left, right uint64) uint64 { return left + min(right, math.MaxUint64-left) }

// sumMints returns the money and the item units that compiled mints.
func sumMints(compiled *command.Command) (money, itemUnits uint64) {
	for index := range compiled.Operations {
		if operation := &compiled.Operations[index]; operation.Type.Has(command.MintsMoney) {
			money = addSaturating(money, uint64(operation.Amount))
		} else if operation.Type.Has(command.MintsItems) {
			itemUnits = addSaturating(itemUnits, uint64(operation.Amount))
		}
	}
	if compiled.Type == command.TypeImport {
		columns := &meridianv1.ItemColumns{}
		_ = columns.UnmarshalVT(compiled.Payload) // The compiler has encoded it.
		for _, quantity := range columns.Quantities {
			itemUnits = addSaturating(itemUnits, uint64(quantity))
		}
	}
	return money, itemUnits
}

// chargeMints counts what compiled mints against the quotas of credential, unless that exceeds one.
// Every attempt counts from now, whatever its result and however long it has waited.
func (t *quotaTable) chargeMints(credential *meridianv1.Credential, compiled *command.Command, clock monotonicClock) (quotaCharge, *meridianv1.Error) {
	limitsMoney, limitsItems := credential.MoneyQuota != 0 || credential.ForbidMoneyMints, credential.ItemQuota != 0 || credential.ForbidItemMints
	if !limitsMoney && !limitsItems {
		return quotaCharge{}, nil
	}
	money, itemUnits := sumMints(compiled)
	if !limitsMoney {
		money = 0
	}
	if !limitsItems {
		itemUnits = 0
	}
	if money == 0 && itemUnits == 0 {
		return quotaCharge{}, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := clock.MonotonicTime()
	window := t.refreshWindow(credential, now)
	if addSaturating(window.money, money) > uint64(credential.MoneyQuota) {
		return quotaCharge{}, newQuotaFailure(credential, "money", money, credential.MoneyQuota)
	}
	if addSaturating(window.itemUnits, itemUnits) > uint64(credential.ItemQuota) {
		return quotaCharge{}, newQuotaFailure(credential, "item units", itemUnits, credential.ItemQuota)
	}
	return window.addCharge(money, itemUnits, now), nil
}

// renewCharge makes charge, a result of chargeMints, count from now. It ignores an expired charge, whose call is past its deadline.
func (t *quotaTable) renewCharge(credential *meridianv1.Credential, charge quotaCharge, clock monotonicClock) {
	if charge == (quotaCharge{}) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := clock.MonotonicTime()
	window := t.refreshWindow(credential, now)
	for index := range window.charges {
		if previous := &window.charges[index]; previous.expiryTime == charge.expiryTime {
			previous.money, previous.itemUnits = previous.money-charge.money, previous.itemUnits-charge.itemUnits
			window.money, window.itemUnits = window.money-charge.money, window.itemUnits-charge.itemUnits
			window.addCharge(charge.money, charge.itemUnits, now)
			return
		}
	}
}

func (t *quotaTable) refreshWindow(credential *meridianv1.Credential, now time.Duration) *quotaWindow {
	window := t.windows[credential.Id]
	if window == nil {
		if t.windows == nil {
			t.windows = map[uint64]*quotaWindow{}
		}
		window = &quotaWindow{}
		t.windows[credential.Id] = window
	}
	window.expireCharges(now)
	return window
}

func newQuotaFailure(credential *meridianv1.Credential, unit string, minted uint64, quota int64) *meridianv1.Error {
	return newFailure(meridianv1.Code_CODE_QUOTA_EXCEEDED, "minting %d %s exceeds the quota of credential %q, %d a minute", minted, unit, credential.Name, quota)
}

// quotaLookup is the sink of the query that replaces an action beyond a quota. The action may be a retry,
// which mints nothing and is due its stored response.
type quotaLookup struct {
	sink routing.Sink
	// action has only the fields that identify the request.
	action  command.Command
	failure *meridianv1.Error
}

// newQuotaLookup returns the sink and the payload of the call that replaces the action compiled.
func newQuotaLookup(sink routing.Sink, compiled *command.Command, failure *meridianv1.Error) (*quotaLookup, []byte) {
	lookup := &quotaLookup{sink: sink, failure: failure, action: command.Command{
		Type: compiled.Type, Actor: compiled.Actor, RequestID: compiled.RequestID, Fingerprint: compiled.Fingerprint, Session: compiled.Session,
	}}
	// The barrier waits for an earlier attempt that holds the actor: a handed-off one is answered before it is logged.
	return lookup, query.EncodeRequestLookup(compiled.Actor, compiled.RequestID, compiled.CredentialID, command.BarrierAccount)
}

// DeliverReply implements routing.Sink.
func (l *quotaLookup) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status != routing.StatusAnswered {
		l.sink.DeliverReply(token, status, nil)
		return
	}
	records, err := query.DecodeRequestLookup(payload)
	if err != nil {
		l.sink.DeliverReply(token, routing.StatusUnavailable, nil)
		return
	}
	response := shard.MakeStoredResponse(&l.action, records)
	if response == nil {
		response = &meridianv1.Response{Error: l.failure}
	}
	l.sink.DeliverReply(token, routing.StatusAnswered, codec.AppendProto(nil, response))
}
