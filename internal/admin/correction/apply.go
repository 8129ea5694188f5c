package correction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/takeover"
)

const (
	// batchAccountCount accounts share each reading of the feed, and have their leases taken together.
	batchAccountCount = 256
	// concurrentCallCount keeps a correction from crowding out the players' actions.
	concurrentCallCount = 32
	// maxFailureCount is the number of rejections after which an account is left for the next plan.
	maxFailureCount = 5
	// settlementTimeout is how long a batch waits for the books to deliver its faulty units.
	settlementTimeout = 5 * time.Second
)

var errNewOrder = errors.New("its faulty units have entered a book again")

// Result describes one call of Apply.
type Result struct {
	// Each step is counted once, or is in Failures. A step is obsolete if nothing of it is due any more.
	AppliedCount, AppliedEarlierCount, ObsoleteCount int
	CancelledOrderCount, TakenLeaseCount             int
	Failures                                         map[uint64]error
	// Remainder is the plan of what is still due, such as for units that have moved on since the review.
	Remainder *Plan
}

// task is a step in progress.
type task struct {
	account uint64
	planned changes
	// listedQuantities has the quantity that the step lists for each stack and order.
	listedQuantities map[holdingKey]int64
	// After a rejection, the account's lease is taken and its containers are read.
	failureCount int
	lastFailure  error
	// omission says why the ledger cannot accept a part of the step, which stays due while the rest is applied.
	omission error
	// hasCommit is true once this call has committed a part of the step. isFinished ends the task.
	hasCommit, isFinished, hasTakenLease bool
}

type applier struct {
	*trace
	planTimestamp int64
	leases        takeover.Holder
	result        Result
}

// Apply executes plan with an operator's credential. It may be interrupted and repeated, and may run beside another call for the same ticket.
// Of two tickets whose selections overlap, the one that registers second fails before it changes anything.
//
// A step is one transaction unless it is very large. That requires the versions of its stacks, so it commits only in the state
// that the trace has seen. Its request ID follows from the number of the ticket's earlier corrections of the account, so of
// two calls that have seen the same ones, only one commits.
func Apply(ctx context.Context, ledger *client.Client, plan *Plan, reportProgress func(timestamp int64)) (*Result, error) {
	// A service could commit the transactions, but no trace would recognize them.
	if role := ledger.Role(); role != meridianv1.Role_ROLE_OPERATOR {
		return nil, fmt.Errorf("a correction needs an operator's credential, and this one has %v", role)
	}
	t, err := newTrace(ledger, plan.Ticket, plan.Selection)
	if err != nil {
		return nil, err
	}
	a := &applier{trace: t, planTimestamp: plan.Timestamp, leases: takeover.Holder{Ledger: ledger}, result: Result{Failures: map[uint64]error{}}}
	defer a.leases.Close(ctx)
	if err := t.catchUp(ctx, reportProgress); err != nil {
		return nil, err
	}
	var tasks []*task
	for _, step := range plan.Steps {
		if a.isCompleted(uint64(step.Account)) {
			a.result.AppliedEarlierCount++
		} else {
			tasks = append(tasks, &task{account: uint64(step.Account), planned: step.listChanges(), listedQuantities: step.listHoldingQuantities()})
		}
	}
	if len(tasks) > 0 {
		if _, err := t.buildCheckedPlan(ctx); err != nil {
			return nil, err
		}
		if err := a.registerSelection(ctx); err != nil {
			return nil, err
		}
	}
	// The orders go first, because they spread faulty units without any action of their owners.
	if _, err := a.cancelOrders(ctx, tasks); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(tasks, batchAccountCount) {
		for pending := slices.Clone(batch); len(pending) > 0; pending = slices.DeleteFunc(pending, a.countIfFinished) {
			if err := a.runRound(ctx, pending); err != nil {
				return nil, err
			}
		}
	}
	if err = t.catchUp(ctx, reportProgress); err == nil {
		a.result.Remainder, err = t.buildPlan(ctx)
	}
	return &a.result, err
}

func (a *applier) isCompleted(account uint64) bool {
	return a.corrections[account] != nil && a.corrections[account].completedPlans[a.planTimestamp]
}

func (a *applier) countIfFinished(pending *task) bool {
	switch {
	case pending.failureCount == maxFailureCount:
		a.result.Failures[pending.account] = pending.lastFailure
	case !pending.isFinished:
		return false
	case pending.omission != nil:
		a.result.Failures[pending.account] = pending.omission
	case pending.hasCommit:
		a.result.AppliedCount++
	case a.isCompleted(pending.account):
		a.result.AppliedEarlierCount++
	default:
		a.result.ObsoleteCount++
	}
	if pending.hasTakenLease {
		a.result.TakenLeaseCount++
	}
	return true
}

// runConcurrently calls run for each index below count, and returns the first error.
func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrentCallCount)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// runRound sends the step of each of tasks. A lease is taken only after a rejection, since most corrections
// touch nothing that is checked out or in use.
func (a *applier) runRound(ctx context.Context, tasks []*task) (err error) {
	leases := make([]*takeover.Lease, len(tasks))
	defer func() {
		err = errors.Join(err, runConcurrently(len(leases), func(index int) error { return leases[index].Release(ctx) }))
	}()
	err = runConcurrently(len(tasks), func(index int) (err error) {
		if pending := tasks[index]; isConflict(pending.lastFailure) {
			leases[index], _, err = a.leases.TakeLease(ctx, pending.account)
			pending.hasTakenLease = pending.hasTakenLease || leases[index] != nil
		}
		return err
	})
	if err == nil {
		err = a.withdrawFromBooks(ctx, tasks)
	}
	if err != nil {
		return err
	}
	reversed, err := a.computeReversal(ctx)
	if err != nil {
		return err
	}
	holdings := a.listHoldings()
	return runConcurrently(len(tasks), func(index int) error {
		pending := tasks[index]
		err := a.sendCorrection(ctx, pending, buildStep(pending.account, a.limitChanges(pending, reversed.due[pending.account]), holdings))
		if code := client.GetCode(err); code/100 != 4 && code != meridianv1.Code_CODE_LIMIT_EXCEEDED && !errors.Is(err, errNewOrder) {
			return err
		}
		pending.failureCount, pending.lastFailure = pending.failureCount+1, err
		return nil
	})
}

// isConflict reports whether err comes from an instance's use of the account.
func isConflict(err error) bool {
	switch client.GetCode(err) {
	case meridianv1.Code_CODE_ITEM_CHECKED_OUT, meridianv1.Code_CODE_PRECONDITION_FAILED, meridianv1.Code_CODE_ITEM_NOT_OWNED:
		return true
	default:
		return errors.Is(err, errNewOrder)
	}
}

// limitChanges returns, for each change, the lesser of what is due and what is left of the step.
func (a *applier) limitChanges(pending *task, due changes) changes {
	limited := changes{}
	if a.isCompleted(pending.account) {
		return limited
	}
	var applied changes
	if earlier := a.corrections[pending.account]; earlier != nil {
		applied = earlier.byPlan[a.planTimestamp]
	}
	for key, planned := range pending.planned {
		remaining := new(big.Int).Sub(planned, cmp.Or(applied[key], new(big.Int)))
		if dueAmount := due[key]; dueAmount != nil && dueAmount.Sign()*remaining.Sign() > 0 {
			limited[key] = slices.MinFunc([]*big.Int{remaining, dueAmount}, (*big.Int).CmpAbs)
		}
	}
	return limited
}

// withdrawFromBooks cancels the orders of tasks, and brings the trace to the present once their units are in stacks again, or after settlementTimeout.
func (a *applier) withdrawFromBooks(ctx context.Context, tasks []*task) error {
	ignoreProgress := func(int64) {}
	if err := a.catchUp(ctx, ignoreProgress); err != nil {
		return err
	}
	if isInBooks, err := a.cancelOrders(ctx, tasks); err != nil || !isInBooks {
		return err
	}
	err := a.catchUp(ctx, ignoreProgress)
	cancellationTimestamp, deadline := a.position.GetTimestamp(), time.Now().Add(settlementTimeout)
	for err == nil && a.hasPayable(tasks, cancellationTimestamp) && time.Now().Before(deadline) {
		err = a.catchUp(ctx, ignoreProgress)
	}
	return err
}

// hasPayable reports whether faulty units that became payable to one of tasks by timestamp are undelivered.
func (a *applier) hasPayable(tasks []*task, timestamp int64) bool {
	for key, payables := range a.payables {
		if payables[0].timestamp <= timestamp && slices.ContainsFunc(tasks, func(pending *task) bool { return pending.account == key.account }) {
			return true
		}
	}
	return false
}

// listBookHoldings returns the orders and payables from which each of tasks would burn units now.
func (a *applier) listBookHoldings(ctx context.Context, tasks []*task) (selected []Holding, _ error) {
	isInBooks := map[uint64]bool{}
	for _, resting := range a.orders {
		isInBooks[resting.account] = true
	}
	for key := range a.payables {
		isInBooks[key.account] = true
	}
	if tasks = slices.DeleteFunc(slices.Clone(tasks), func(pending *task) bool { return !isInBooks[pending.account] }); len(tasks) == 0 {
		return nil, nil
	}
	reversed, err := a.computeReversal(ctx)
	if err != nil {
		return nil, err
	}
	holdings := a.listHoldings()
	for _, pending := range tasks {
		for _, burn := range buildStep(pending.account, a.limitChanges(pending, reversed.due[pending.account]), holdings).Burns {
			selected = append(selected, slices.DeleteFunc(a.selectFaultyUnits(pending, burn), func(held Holding) bool { return held.ItemID != 0 })...)
		}
	}
	return selected, nil
}

// cancelOrders cancels the sell orders with units that tasks burn, and reports whether an order or a payable had any.
func (a *applier) cancelOrders(ctx context.Context, tasks []*task) (isInBooks bool, _ error) {
	selected, err := a.listBookHoldings(ctx, tasks)
	if err != nil {
		return false, err
	}
	var requests []*meridianv1.Request
	for _, held := range selected {
		if resting := a.orders[uint64(held.OrderID)]; resting != nil {
			market, commodity := resting.book.Split()
			request := client.NewCancelOrders(client.Party{Account: resting.account}, commodity, uint64(held.OrderID))
			request.GetAction().GetCancelOrders().Market = market
			requests = append(requests, request)
		}
	}
	var cancelledCount atomic.Int64
	err = runConcurrently(len(requests), func(index int) error {
		_, err := a.ledger.Call(ctx, requests[index])
		if err == nil {
			cancelledCount.Add(1)
		} else if client.GetCode(err) != meridianv1.Code_CODE_ORDER_NOT_FOUND {
			return fmt.Errorf("cancel an order of account %d: %w", requests[index].GetAction().Actor, err)
		}
		return nil
	})
	a.result.CancelledOrderCount += int(cancelledCount.Load())
	return len(selected) > 0, err
}
