// Package importer bulk-loads accounts into the ledger as ImportAccount actions.
//
// An import keeps no state of its own. The request ID of each action is a function of the import's
// name, the account and the action's index in it, and the ledger applies an (account, request ID) at
// most once. So running an interrupted import again resumes it exactly, also from another machine or
// after rejected lines were corrected, or lines were added or reordered.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
)

const (
	// The actions in flight are bounded by slots. One slot stands for slotBytes of requests.
	slotCount = 2048
	slotBytes = 4096
	// requestTimeout outlasts elections and a ledger that is refusing bulk work.
	requestTimeout = 5 * time.Minute
	// failoverTimeout allows for the queueing delay of bulk work.
	failoverTimeout = 10 * time.Second
)

// Account is the content of one account. Each container in Content is directly followed by its contents.
type Account struct {
	ID      uint64
	Content *meridianv1.ImportAccount
	// Line is the account's line in the input, or 0.
	Line int
}

// Source returns the next account, which is valid until the next call, or io.EOF.
type Source func() (Account, error)

// Totals counts what the ledger has acknowledged, in this or an earlier run. It may be read, and
// shared by several imports, while they run.
type Totals struct{ AccountCount, WalletCount, ItemCount atomic.Int64 }

// Options configures an import.
type Options struct {
	// Client's credentials need the right to import. Run sets its timeouts.
	Client client.Options
	// Name identifies the import. An account can be imported once under each name.
	Name string
	// ResumesFirstRelease completes the accounts whose start the first release imported. Its records do not tell an
	// interrupted import from a whole one of a shorter line, so such accounts are otherwise an error. Set it only to repeat
	// such an import with the same input (journal/bugs/first-release-tickets-and-imports.md).
	ResumesFirstRelease bool
	Totals              *Totals
}

// pipeline is the state of one Run.
type pipeline struct {
	Options
	ledger *client.Client
	slots  chan struct{}
	// getRules reads the catalog once, for the first account that has several parts.
	getRules func() (*catalog.Rules, error)
	// submittedCount numbers the accounts.
	submittedCount int
	// failure is that of the earliest account that was submitted and failed.
	failure atomic.Pointer[accountFailure]
}

type accountFailure struct {
	accountIndex int
	err          error
}

// Run imports every account of source and waits for the acknowledgements. After an error, it
// still completes the accounts before the one that failed.
func Run(ctx context.Context, source Source, options Options) error {
	options.Client.RequestTimeout, options.Client.FailoverTimeout = requestTimeout, failoverTimeout
	ledger, err := client.Dial(ctx, options.Client)
	if err != nil {
		return err
	}
	defer ledger.Close()
	p := &pipeline{Options: options, ledger: ledger, slots: make(chan struct{}, slotCount)}
	p.getRules = sync.OnceValues(func() (*catalog.Rules, error) { return fetchRules(ctx, ledger) })
	for err == nil && p.failure.Load() == nil {
		var account Account
		if account, err = source(); err == nil {
			err = p.submitAccount(ctx, account)
		}
	}
	if waitError := p.acquireSlots(ctx, slotCount); waitError != nil {
		return waitError
	}
	if failure := p.failure.Load(); failure != nil {
		return failure.err
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (p *pipeline) acquireSlots(ctx context.Context, count int) error {
	for range count {
		select {
		case p.slots <- struct{}{}:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// submitAccount starts the import of account. If that has one part and has never had an item, no later part can
// have committed. It is then sent without a lookup, which follows only if its first request ID holds something else.
func (p *pipeline) submitAccount(ctx context.Context, account Account) error {
	account.Content = account.Content.CloneVT() // The source may reuse it.
	parts, err := splitContent(account.Content)
	if err != nil {
		return account.describeError(err)
	}
	pending, err := newAccountImport(p.Name, account.ID, parts)
	if err != nil {
		return account.describeError(err)
	}
	usedSlotCount := min(slotCount, 1+estimateBytes(account.Content.Items)/slotBytes)
	if err := p.acquireSlots(ctx, usedSlotCount); err != nil {
		return err
	}
	pending.resumesFirstRelease, pending.getRules = p.ResumesFirstRelease, p.getRules
	accountIndex := p.submittedCount
	p.submittedCount++
	finish := func(err error) {
		if err != nil {
			p.recordFailure(&accountFailure{accountIndex, account.describeError(err)})
		} else if len(parts) > 0 {
			p.Totals.addContent(account.Content)
		}
		for range usedSlotCount {
			<-p.slots
		}
	}
	reconcile := func() { finish(pending.sendMissingParts(ctx, p.ledger)) }
	if len(parts) != 1 {
		go reconcile()
		return nil
	}
	submit := func(request *meridianv1.Request, handler client.HandlerFunc) {
		if err := p.ledger.Submit(request, handler); err != nil {
			finish(err)
		}
	}
	finishPart := func(result client.Result) {
		if result.Code == meridianv1.Code_CODE_REQUEST_ID_CONFLICT || result.Code >= meridianv1.Code_CODE_REQUEST_CLOSED {
			go reconcile()
		} else {
			finish(result.Err())
		}
	}
	submit(client.NewRead(nil, &meridianv1.AccountQuery{Account: account.ID, ItemLimit: 1}), func(result client.Result) {
		if views := result.Response().GetRead().GetAccounts(); len(views) == 1 && views[0].Version == 0 {
			submit(pending.newRequest(parts[0], pending.makeRequestID(0, 0)), finishPart)
		} else {
			go reconcile()
		}
	})
	return nil
}

func (p *pipeline) recordFailure(failure *accountFailure) {
	for earlier := p.failure.Load(); earlier == nil || earlier.accountIndex > failure.accountIndex; earlier = p.failure.Load() {
		p.failure.CompareAndSwap(earlier, failure)
	}
}

func (t *Totals) addContent(content *meridianv1.ImportAccount) {
	t.AccountCount.Add(1)
	t.WalletCount.Add(int64(len(content.Wallets)))
	t.ItemCount.Add(int64(len(content.Items.GetTypes())))
}

func (a Account) describeError(err error) error {
	if a.Line == 0 {
		return fmt.Errorf("account %d: %w", a.ID, err)
	}
	return fmt.Errorf("line %d: account %d: %w", a.Line, a.ID, err)
}
