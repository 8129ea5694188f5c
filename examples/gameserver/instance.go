package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const tickInterval = 50 * time.Millisecond

// instance is one run of a location. Only the goroutine of the game loop changes its fields or writes to output.
type instance struct {
	ledger    *client.Client
	session   *client.Session
	callbacks client.CallbackQueue
	output    io.Writer
	// backOffice and operator may be nil. They stand for other processes.
	backOffice *backOffice
	operator   *operator

	miner, buyer            client.Party
	sortedStackID, hangarID uint64
	// pendingCount counts the actions and tasks without a result.
	pendingCount int
	awaited      map[awaitedNotification]bool
	err          error
}

func (g *instance) run(ctx context.Context, credentials *client.Credentials) (err error) {
	if g.ledger, err = client.Dial(ctx, client.Options{Credentials: credentials, ManualFlush: true}); err != nil {
		return err
	}
	defer g.ledger.Close()
	if err := g.logIn(ctx); err != nil {
		return err
	}
	g.startMining()
	g.startSorting()
	g.startCombat()
	g.startTrading()
	if g.backOffice != nil {
		g.startRepair()
		g.startTask(ctx, g.runExchange)
		g.startTask(ctx, g.runCourierContract)
		g.startTask(ctx, g.runIndustryJob)
		g.awaitNotification(minerAccount, kindGift)
		g.startTask(ctx, g.backOffice.sendGift)
	}
	g.runTicks()

	g.startTask(ctx, g.countDeliveredOre)
	if g.backOffice != nil {
		g.startTask(ctx, g.backOffice.chargeBack)
	}
	if g.operator != nil {
		g.startTask(ctx, g.exceedScope)
		g.awaitNotification(buyerAccount, kindCheckout)
		g.startTask(ctx, func(ctx context.Context) (string, error) {
			return g.operator.containCheat(ctx, buyerAccount, g.sortedStackID)
		})
	}
	g.runTicks()
	// Closing the session ends its leases, which returns the items to their owners.
	return errors.Join(g.err, g.session.Close(ctx))
}

// runTicks is the game loop. It returns once every job that was started has ended.
func (g *instance) runTicks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for g.err == nil && g.pendingCount+len(g.awaited) > 0 {
		g.callbacks.RunCallbacks()
		g.ledger.Flush() // One write for the whole tick. Nothing in the tick blocks.
		<-ticker.C
	}
}

func (g *instance) logIn(ctx context.Context) (err error) {
	g.awaited = map[awaitedNotification]bool{}
	// The callbacks run on the SDK's goroutines, so each only posts to the game loop.
	g.session, err = g.ledger.OpenSession(ctx, client.SessionOptions{
		Location:       location,
		OnNotification: func(n *meridianv1.Notification) { g.callbacks.Post(func() { g.showNotification(n) }) },
		OnGap:          func(gap client.Gap) { g.callbacks.Post(func() { g.reloadPlayers(ctx, gap) }) },
		OnLeaseLost:    func(lease *meridianv1.Lease) { g.callbacks.Post(func() { g.disconnectPlayer(lease.Account) }) },
		OnRevoked:      func(err error) { g.callbacks.Post(func() { g.err = err }) },
	})
	if err != nil {
		return err
	}
	for account, party := range map[uint64]*client.Party{minerAccount: &g.miner, buyerAccount: &g.buyer} {
		lease, err := g.session.Checkout(ctx, account, &meridianv1.Checkout{AllItems: true})
		if err != nil {
			return err
		}
		*party = client.NewParty(lease)
		if _, err = g.session.Call(ctx, client.NewTransaction(*party, "bounty").MintMoney(account, currency, 2000).Request()); err != nil {
			return err
		}
	}
	return nil
}

// submitAction calls onCommit in a later tick, once the action is durable. Only then may the game show it.
func (g *instance) submitAction(request *meridianv1.Request, onCommit func(*meridianv1.ActionResult)) {
	err := g.session.Submit(request, g.callbacks.WrapHandler(func(result client.Result) {
		g.pendingCount--
		switch result.Outcome {
		case client.OutcomeCommitted:
			onCommit(result.Response().Action)
		case client.OutcomeRejected:
			g.err = result.Err() // A real game undoes its prediction instead.
		case client.OutcomeUnknown:
			// The action may have committed. Resolving it gives its result, or ensures that it never commits.
			action := request.GetAction()
			if action != nil {
				request = client.NewResolve(action.Actor, action.RequestId)
			}
			g.submitAction(request, onCommit)
		}
	}))
	if err != nil {
		g.err = err
		return
	}
	g.pendingCount++
}

// startTask runs task, which may block, on its own goroutine, and shows its result in a later tick.
func (g *instance) startTask(ctx context.Context, task func(context.Context) (message string, err error)) {
	g.pendingCount++
	go func() {
		message, err := task(ctx)
		g.callbacks.Post(func() {
			if g.pendingCount--; err != nil {
				g.err = err
				return
			}
			fmt.Fprintln(g.output, message)
		})
	}()
}

// commitTransaction is the blocking form of submitAction, for tasks.
func (g *instance) commitTransaction(ctx context.Context, transaction *client.Transaction) (*meridianv1.ActionResult, error) {
	action := transaction.Request().GetAction()
	response, err := g.session.Call(ctx, transaction.Request())
	if errors.Is(err, client.ErrOutcomeUnknown) {
		response, err = g.ledger.Resolve(ctx, action.Actor, action.RequestId)
	}
	return response.GetAction(), err
}
