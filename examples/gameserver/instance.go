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
	ledger       *client.Client
	session      *client.Session
	callbacks    client.CallbackQueue
	output       io.Writer
	miner, buyer client.Party
	// pendingCount counts the actions and tasks without a result.
	pendingCount int
	// isSaleDue keeps this example running until hasSeenSale, which a notification or a gap sets. A real game waits for neither.
	isSaleDue, hasSeenSale bool
	err                    error
}

func runInstance(ctx context.Context, credentialsPath string, hasSharedAccounts bool, output io.Writer) error {
	ledger, err := dialLedger(ctx, credentialsPath, client.Options{ManualFlush: true})
	if err != nil {
		return err
	}
	defer ledger.Close()

	game := &instance{ledger: ledger, output: output}
	if err := game.logIn(ctx); err != nil {
		return err
	}
	game.startMining()
	game.startMarketSale(ctx)
	game.startCombat()
	if hasSharedAccounts {
		game.startRepair()
		game.startTask(ctx, game.runExchange)
		game.startTask(ctx, game.runCourierContract)
		game.startTask(ctx, game.runIndustryJob)
	}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for game.err == nil && (game.pendingCount > 0 || game.isSaleDue && !game.hasSeenSale) {
		game.callbacks.RunCallbacks()
		ledger.Flush() // One write for the whole tick. Nothing in the tick blocks.
		<-ticker.C
	}
	// Closing the session ends its leases, which returns the items to their owners.
	return errors.Join(game.err, game.session.Close(ctx))
}

func (g *instance) logIn(ctx context.Context) (err error) {
	stopGame := func(err error) { g.callbacks.Post(func() { g.err = err }) }
	g.session, err = g.ledger.OpenSession(ctx, client.SessionOptions{
		Location:    location,
		OnLeaseLost: func(lease *meridianv1.Lease) { stopGame(fmt.Errorf("lost the lease of account %d", lease.Account)) },
		OnRevoked:   stopGame,
		OnNotification: func(notification *meridianv1.Notification) {
			g.callbacks.Post(func() { g.showNotification(notification) })
		},
		OnGap: func(gap client.Gap) { g.callbacks.Post(func() { g.reloadPlayers(ctx, gap) }) },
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
		if _, err = g.session.Call(ctx, client.NewTransaction(*party, "bounty").MintMoney(account, currency, 1000).Request()); err != nil {
			return err
		}
	}
	return g.showEarlierSales(ctx, minerAccount)
}

// submitAction calls onCommit in a later tick, once the action is durable. Only then may the game show it.
func (g *instance) submitAction(request *meridianv1.Request, onCommit func(*meridianv1.ActionResult)) {
	err := g.session.Submit(request, g.callbacks.WrapHandler(func(result client.Result) {
		g.pendingCount--
		switch {
		case result.Outcome == client.OutcomeCommitted:
			onCommit(result.Response().Action)
		case result.Outcome == client.OutcomeRejected || result.Code == meridianv1.Code_CODE_REQUEST_CLOSED:
			fmt.Fprintln(g.output, result.Err())
		default:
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
