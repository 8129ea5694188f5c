// Command gameserver is a small simulation instance. It checks two players out, mines ore for one of
// them in each tick, sells the first stack to the other, and logs both out.
//
//	go run ./examples/gameserver PATH_OF_INSTANCE_CREDENTIALS
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// The game chooses its own identifiers.
const (
	location     = 30000142
	minerAccount = 1001
	buyerAccount = 1002
	oreType      = 34
	currency     = 1

	tickInterval    = 50 * time.Millisecond
	miningTickCount = 5
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: gameserver PATH_OF_INSTANCE_CREDENTIALS")
	}
	if err := runInstance(context.Background(), os.Args[1], os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// instance is used only by the goroutine of the game loop.
type instance struct {
	session      *client.Session
	callbacks    client.CallbackQueue
	output       io.Writer
	miner, buyer client.Party
	pendingCount int
	err          error
}

func runInstance(ctx context.Context, credentialsPath string, output io.Writer) error {
	credentials, err := client.LoadCredentials(credentialsPath)
	if err != nil {
		return err
	}
	ledger, err := client.Dial(ctx, client.Options{Credentials: credentials, ManualFlush: true})
	if err != nil {
		return err
	}
	defer ledger.Close()

	game := &instance{output: output}
	if err := game.logIn(ctx, ledger); err != nil {
		return err
	}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tick := 0; game.err == nil && (tick < miningTickCount || game.pendingCount > 0); tick++ {
		game.callbacks.RunCallbacks()
		if tick < miningTickCount {
			game.mineOre(tick)
		}
		ledger.Flush() // One write for the whole tick. Nothing in the tick blocks.
		<-ticker.C
	}
	// Closing the session ends its leases, which returns the items to their owners.
	return errors.Join(game.err, game.session.Close(ctx))
}

func (g *instance) logIn(ctx context.Context, ledger *client.Client) (err error) {
	stopGame := func(err error) { g.callbacks.Post(func() { g.err = err }) }
	g.session, err = ledger.OpenSession(ctx, client.SessionOptions{
		Location:    location,
		OnLeaseLost: func(lease *meridianv1.Lease) { stopGame(fmt.Errorf("lost the lease of account %d", lease.Account)) },
		OnRevoked:   stopGame,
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
	}
	_, err = g.session.Call(ctx, client.NewTransaction(g.buyer, "bounty").MintMoney(buyerAccount, currency, 500).Request())
	return err
}

func (g *instance) mineOre(tick int) {
	g.submitAction(client.NewLoot(g.miner, client.Stack{Type: oreType, Quantity: 100}).Request(), func(result *meridianv1.ActionResult) {
		fmt.Fprintf(g.output, "tick %d mined item %d\n", tick, result.CreatedItemIds[0])
		if tick == 0 {
			g.sellOre(&meridianv1.Item{Id: result.CreatedItemIds[0], Quantity: 100})
		}
	})
}

func (g *instance) sellOre(ore *meridianv1.Item) {
	trade := client.NewTrade(
		client.Offer{Party: g.miner, Items: []*meridianv1.Item{ore}},
		client.Offer{Party: g.buyer, Currency: currency, Amount: 500})
	g.submitAction(trade.Request(), func(result *meridianv1.ActionResult) {
		fmt.Fprintf(g.output, "sold item %d for 500 in transaction %d\n", ore.Id, result.TransactionId)
	})
}

// submitAction calls onCommit in a later tick, once the action is durable. Only then may the game show it.
func (g *instance) submitAction(request *meridianv1.Request, onCommit func(*meridianv1.ActionResult)) {
	err := g.session.Submit(request, g.callbacks.WrapHandler(func(result client.Result) {
		g.pendingCount--
		switch result.Outcome {
		case client.OutcomeCommitted:
			onCommit(result.Response().Action)
		case client.OutcomeRejected:
			fmt.Fprintln(g.output, result.Err())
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
