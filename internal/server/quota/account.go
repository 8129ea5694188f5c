package quota

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
)

const (
	// reserveDivisor sets the reserve: the part of a quota that a node leases beyond its use, so that a mint seldom waits. It asks
	// for more at half a reserve, and returns what exceeds two.
	reserveDivisor  = 256
	renewalInterval = quotashare.LeaseDuration / 2
	// minTimerDelay is the least time between two requests that no mint has caused.
	minTimerDelay  = time.Second
	requestTimeout = 2 * minTimerDelay
)

type waiter struct {
	Mint
	timeout time.Duration
	done    func(Result)
	// isRequested is set once a request for a share includes amounts.
	isRequested bool
}

// account is the node's use and lease of one credential's quota. Table.mutex protects it. It has at most one request in flight.
type account struct {
	window
	table          *Table
	credential     *meridianv1.Credential
	quota, reserve quotashare.Amounts
	waiters        []waiter
	// largeCharges has the charges above the reserve, so that the retries of one large mint do not use up the quota.
	largeCharges map[Mint]Charge

	// share is at most what the shard counts for this holder, whatever has become of the requests. It is valid until leaseEndTime.
	share                     quotashare.Amounts
	leaseEndTime, renewalTime time.Duration
	// request is the latest, which was sent at requestTime.
	request                       quotashare.Request
	requestTime                   time.Duration
	isInFlight, isUpdateScheduled bool
	// isLimited is set if the latest request was not granted in full. Only a waiter or a renewal then causes the next.
	isLimited bool
}

func newAccount(table *Table, credential *meridianv1.Credential) *account {
	quota := quotashare.Amounts{uint64(credential.MoneyQuota), uint64(credential.ItemQuota)}
	a := &account{
		table: table, credential: credential, quota: quota, reserve: quotashare.Amounts{quota[0] / reserveDivisor, quota[1] / reserveDivisor},
		largeCharges: map[Mint]Charge{}, request: quotashare.Request{Holder: table.runtime.Random(), Quota: quota},
	}
	a.startTimer(minTimerDelay)
	return a
}

func (a *account) tryCharge(mint Mint, timeout, now time.Duration) (Charge, bool) {
	if a.expireCharges(now); now >= a.leaseEndTime {
		return Charge{}, false
	}
	// The shard keeps a lease that is not renewed for one period after its end.
	charge := Charge{mint.amounts, min(now+timeout, a.leaseEndTime)}
	if previous, isRetry := a.largeCharges[mint]; isRetry && a.removeCharge(previous) {
		a.largeCharges[mint] = Charge{mint.amounts, max(charge.deadline, previous.deadline)}
		a.addCharge(a.largeCharges[mint])
		return charge, true
	}
	if a.sum.Add(mint.amounts).Exceeds(a.share) {
		return Charge{}, false
	}
	if a.addCharge(charge); mint.amounts.Exceeds(a.reserve) {
		a.largeCharges[mint] = charge
	}
	return charge, true
}

func (a *account) settleCharge(mint Mint, charge Charge, now time.Duration) {
	isLarge := mint.amounts.Exceeds(a.reserve)
	if isLarge {
		charge = a.largeCharges[mint] // All attempts share it.
	}
	if a.expireCharges(now); !a.removeCharge(charge) {
		return
	}
	charge.deadline = now
	if a.addCharge(charge); isLarge {
		a.largeCharges[mint] = charge
	}
}

func (a *account) isShareLow() bool {
	return !a.isLimited && a.sum.Add(quotashare.Amounts{a.reserve[0] / 2, a.reserve[1] / 2}).Min(a.quota).Exceeds(a.share)
}

func (a *account) scheduleUpdate() {
	if !a.isUpdateScheduled && !a.isInFlight {
		a.isUpdateScheduled = true
		a.table.queue.Post(func() { a.table.runLocked(a.update) })
	}
}

func (a *account) startTimer(delay time.Duration) {
	a.table.queue.PostAfter(delay, func() { a.table.runLocked(a.runTimer) })
}

// runTimer runs when a charge expires or the lease is due. It ends the account once that has no charge.
func (a *account) runTimer(now time.Duration) []func() {
	if a.expireCharges(now); len(a.charges)+len(a.waiters) == 0 && !a.isInFlight && !a.isUpdateScheduled {
		if delete(a.table.accounts, a.credential.Id); a.request.Sequence == 0 {
			return nil
		}
		return []func(){a.sendRequest(quotashare.Amounts{}, now)}
	}
	maps.DeleteFunc(a.largeCharges, func(_ Mint, charge Charge) bool { return charge.getExpiryTime() <= now })
	dueTime := now
	if len(a.charges) > 0 {
		dueTime = min(a.renewalTime, a.charges[0].expiryTime)
	}
	a.startTimer(max(minTimerDelay, dueTime-now))
	return a.update(now)
}

// update answers the waiters that need no further request, and sends one if the share should change or is due.
func (a *account) update(now time.Duration) (effects []func()) {
	if a.isUpdateScheduled = false; a.isInFlight {
		return nil
	}
	a.expireCharges(now)
	a.waiters = slices.DeleteFunc(a.waiters, func(w waiter) bool {
		charge, isCharged := a.tryCharge(w.Mint, w.timeout, now)
		var failure *meridianv1.Error
		switch {
		case isCharged:
		case a.sum.Add(w.amounts).Exceeds(a.quota):
			failure = newExceededFailure(a.credential, w.amounts, a.quota.Subtract(a.sum))
		case w.isRequested && a.isLimited && now < a.leaseEndTime:
			failure = newExceededFailure(a.credential, w.amounts, a.share.Subtract(a.sum))
		default:
			return false
		}
		effects = append(effects, func() { w.done(Result{Charge: charge, Failure: failure}) })
		return true
	})
	share := a.sum.Add(a.reserve)
	isDue := len(a.charges) > 0 && (now >= a.renewalTime || a.isShareLow()) || a.share.Exceeds(share.Add(a.reserve))
	for index := range a.waiters {
		share, a.waiters[index].isRequested = share.Add(a.waiters[index].amounts), true
	}
	// A share of 0 would release the lease, whose sequence number must outlast the account.
	if share != (quotashare.Amounts{}) && (isDue || len(a.waiters) > 0) {
		effects = append(effects, a.sendRequest(share.Min(a.quota), now))
	}
	return effects
}

// sendRequest gives up at once what exceeds share, since the request may take effect without a reply.
func (a *account) sendRequest(share quotashare.Amounts, now time.Duration) (submit func()) {
	a.share, a.isInFlight, a.requestTime = a.share.Min(share), true, now
	a.request.Share, a.request.Sequence = share, a.request.Sequence+1
	id := a.credential.Id
	logged := command.Command{Type: command.TypeSetQuotaShare, Slot: command.AccountSlot(id), Actor: id, CredentialID: id, Payload: a.request.Append(nil)}
	call := routing.Call{
		Slot: logged.Slot, Class: routing.ClassInteractive, Caller: routing.MakeCaller(id), Payload: logged.Append(nil), Sink: a,
		Deadline: now - a.table.suspendedTime + requestTimeout,
	}
	return func() { a.table.cluster.Submit([]routing.Call{call}) }
}

// DeliverReply implements routing.Sink.
func (a *account) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	response := &meridianv1.Response{}
	if status == routing.StatusAnswered && (response.UnmarshalVT(payload) != nil || response.Error == nil && len(response.QuotaShare) != len(quotashare.Amounts{})) {
		status = routing.StatusUnavailable
	}
	a.table.queue.Post(func() {
		a.table.runLocked(func(now time.Duration) []func() { return a.applyReply(status, response, now) })
	})
}

func (a *account) applyReply(status routing.Status, response *meridianv1.Response, now time.Duration) (effects []func()) {
	if a.isInFlight = false; a.request.Share == (quotashare.Amounts{}) {
		return nil
	}
	if status != routing.StatusAnswered || response.Error != nil {
		// The timer repeats the request.
		a.isLimited, a.renewalTime = true, now
		for _, w := range a.waiters {
			effects = append(effects, func() { w.done(Result{Status: status, Failure: response.Error}) })
		}
		a.waiters = nil
		return effects
	}
	a.share = quotashare.Amounts(response.QuotaShare)
	a.isLimited, a.leaseEndTime, a.renewalTime = a.share != a.request.Share, a.requestTime+quotashare.LeaseDuration, a.requestTime+renewalInterval
	return a.update(now)
}
