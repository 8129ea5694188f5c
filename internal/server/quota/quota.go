// Package quota keeps a node's mints within the shares of the credentials' quotas that it has leased. See package quotashare.
package quota

import (
	"fmt"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
)

// Table holds the node's account of each credential that has minted under a quota within the last period. It is safe for concurrent use.
type Table struct {
	runtime platform.Runtime
	cluster routing.Submitter

	mutex    sync.Mutex
	accounts map[uint64]*account
	// queue is created with the first account.
	queue platform.Queue
	// suspendedTime is the highest result of suspendReporter.
	suspendedTime time.Duration
}

// suspendReporter is a platform.Runtime whose machine can be suspended.
type suspendReporter interface {
	GetSuspendedTime() time.Duration
}

// getTime returns the monotonic time plus that of all suspends, during which a lease expires on its shard. It is called with mutex held.
func (t *Table) getTime() time.Duration {
	if reporter, isReporter := t.runtime.(suspendReporter); isReporter {
		t.suspendedTime = max(t.suspendedTime, reporter.GetSuspendedTime())
	}
	return t.runtime.MonotonicTime() + t.suspendedTime
}

// Result is that of AwaitCharge. The amounts are charged if Status is routing.StatusAnswered and Failure is nil.
type Result struct {
	Charge Charge
	// Status is that of the request to the quota's shard.
	Status routing.Status
	// Failure has CODE_QUOTA_EXCEEDED, or is that shard's refusal.
	Failure *meridianv1.Error
}

// NewTable returns a table that leases its shares from cluster.
func NewTable(runtime platform.Runtime, cluster routing.Submitter) *Table {
	return &Table{runtime: runtime, cluster: cluster, accounts: map[uint64]*account{}}
}

// Close stops renewing the shares. The calls of AwaitCharge that still wait get no result.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queue != nil {
		t.queue.Close()
	}
}

// Mint identifies an action, which commits at most once, and holds what it mints.
type Mint struct {
	actor, fingerprint uint64
	requestID          command.RequestID
	amounts            quotashare.Amounts
}

// DescribeMint counts only the units that credential has a quota for.
func DescribeMint(credential *meridianv1.Credential, compiled *command.Command) Mint {
	return Mint{compiled.Actor, compiled.Fingerprint, compiled.RequestID, sumMints(credential, compiled)}
}

func sumMints(credential *meridianv1.Credential, compiled *command.Command) (sum quotashare.Amounts) {
	limitsMoney, limitsItems := credential.MoneyQuota != 0 || credential.ForbidMoneyMints, credential.ItemQuota != 0 || credential.ForbidItemMints
	if !limitsMoney && !limitsItems {
		return sum
	}
	for index := range compiled.Operations {
		if operation := &compiled.Operations[index]; limitsMoney && operation.Type.Has(command.MintsMoney) {
			sum = sum.Add(quotashare.Amounts{uint64(operation.Amount), 0})
		} else if limitsItems && operation.Type.Has(command.MintsItems) {
			sum = sum.Add(quotashare.Amounts{0, uint64(operation.Amount)})
		}
	}
	if limitsItems && compiled.Type == command.TypeImport {
		columns := &meridianv1.ItemColumns{}
		_ = columns.UnmarshalVT(compiled.Payload) // The compiler has encoded it.
		for _, quantity := range columns.Quantities {
			sum = sum.Add(quotashare.Amounts{0, uint64(quantity)})
		}
	}
	return sum
}

// IsEmpty reports whether the action mints nothing that has a quota.
func (m Mint) IsEmpty() bool { return m.amounts == quotashare.Amounts{} }

// TryCharge counts mint against the node's share of the quota of credential, if the share has room. The mint must commit within
// GetRemainingTime, which is at most timeout. Whatever its result, it counts until a period after that, or after SettleCharge.
func (t *Table) TryCharge(credential *meridianv1.Credential, mint Mint, timeout time.Duration) (charge Charge, isCharged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := t.accounts[credential.Id]
	if a == nil {
		return Charge{}, false
	}
	if charge, isCharged = a.tryCharge(mint, timeout, t.getTime()); isCharged && a.isShareLow() {
		a.scheduleUpdate()
	}
	return charge, isCharged
}

// AwaitCharge is TryCharge after a request for a larger share. It calls done once, on another goroutine. done must not block.
func (t *Table) AwaitCharge(credential *meridianv1.Credential, mint Mint, timeout time.Duration, done func(Result)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queue == nil {
		t.queue = t.runtime.NewQueue("quota")
	}
	a := t.accounts[credential.Id]
	if a == nil {
		a = newAccount(t, credential)
		t.accounts[credential.Id] = a
	}
	a.waiters = append(a.waiters, waiter{Mint: mint, timeout: timeout, done: done})
	a.scheduleUpdate()
}

// GetRemainingTime returns the time within which the mint of charge must commit.
func (t *Table) GetRemainingTime(charge Charge) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return charge.deadline - t.getTime()
}

// SettleCharge makes the charge of mint count for a period from now. No attempt of mint may commit later. It is called at most
// once for each charge, and ignores an expired one.
func (t *Table) SettleCharge(credential *meridianv1.Credential, mint Mint, charge Charge) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if a := t.accounts[credential.Id]; a != nil {
		a.settleCharge(mint, charge, t.getTime())
	}
}

// runLocked runs step under the mutex, and then the functions that it returns, which may call the Table.
func (t *Table) runLocked(step func(now time.Duration) []func()) {
	t.mutex.Lock()
	effects := step(t.getTime())
	t.mutex.Unlock()
	for _, effect := range effects {
		effect()
	}
}

// newExceededFailure names the unit of amounts that is above available.
func newExceededFailure(credential *meridianv1.Credential, amounts, available quotashare.Amounts) *meridianv1.Error {
	unit, minted, quota := "money", amounts[0], credential.MoneyQuota
	if amounts[0] <= available[0] {
		unit, minted, quota = "item units", amounts[1], credential.ItemQuota
	}
	return &meridianv1.Error{
		Code:    meridianv1.Code_CODE_QUOTA_EXCEEDED,
		Message: fmt.Sprintf("minting %d %s exceeds the quota of credential %q, %d a minute", minted, unit, credential.Name, quota),
	}
}
