// Package importer bulk-loads accounts into the ledger as ImportAccount actions.
//
// An import keeps no state of its own. The request ID of each action is a function of the import's
// name, the account and the action's index in it, and the ledger applies an (account, request ID) at
// most once. So running an interrupted import again resumes it exactly, also from another machine or
// after lines of the input were corrected, added or reordered.
package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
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
	Content *pb.ImportAccount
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
	Name   string
	Totals *Totals
}

// pipeline is the state of one Run.
type pipeline struct {
	Options
	ledger *client.Client
	slots  chan struct{}
	fail   context.CancelCauseFunc
}

// Run imports every account of source and waits for the acknowledgements. After an error in source,
// it still completes the accounts before it.
func Run(ctx context.Context, source Source, options Options) error {
	options.Client.RequestTimeout, options.Client.FailoverTimeout = requestTimeout, failoverTimeout
	ledger, err := client.Dial(ctx, options.Client)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p := &pipeline{Options: options, ledger: ledger, slots: make(chan struct{}, slotCount), fail: fail}
	for err == nil {
		var account Account
		if account, err = source(); err == nil {
			err = p.submitAccount(ctx, account)
		}
	}
	if waitError := p.acquireSlots(ctx, slotCount); waitError != nil || errors.Is(err, io.EOF) {
		return waitError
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

func (p *pipeline) submitAccount(ctx context.Context, account Account) error {
	parts, err := splitContent(account.Content)
	if err != nil {
		return account.describeError(err)
	}
	for index, part := range parts {
		usedSlotCount := 1 + estimateBytes(part.Items)/slotBytes
		if err := p.acquireSlots(ctx, usedSlotCount); err != nil {
			return err
		}
		walletCount, itemCount := len(part.Wallets), len(part.Items.GetTypes())
		action := &pb.Action{Actor: account.ID, RequestId: makeRequestID(p.Name, account.ID, index), Body: &pb.Action_ImportAccount{ImportAccount: part}}
		err := p.ledger.Submit(&pb.Request{Body: &pb.Request_Action{Action: action}}, client.HandlerFunc(func(result client.Result) {
			if result.Outcome != client.OutcomeCommitted {
				p.fail(account.describeError(p.explainResult(result)))
				return
			}
			if index == 0 {
				p.Totals.AccountCount.Add(1)
			}
			p.Totals.WalletCount.Add(int64(walletCount))
			p.Totals.ItemCount.Add(int64(itemCount))
			for range usedSlotCount {
				<-p.slots
			}
		}))
		if err != nil {
			p.fail(account.describeError(err))
		}
	}
	return nil
}

func (p *pipeline) explainResult(result client.Result) error {
	if result.Code == pb.Code_CODE_REQUEST_ID_CONFLICT {
		return fmt.Errorf("already imported with other content under the name %q; use another name to add to it", p.Name)
	}
	return result.Err()
}

func (a Account) describeError(err error) error {
	if a.Line == 0 {
		return fmt.Errorf("account %d: %w", a.ID, err)
	}
	return fmt.Errorf("line %d: account %d: %w", a.Line, a.ID, err)
}

// makeRequestID returns a UUIDv7 whose timestamp is the low 40 bits of account, which is before 2005
// and so far from those of live requests. Input in account order then has ascending IDs, for which
// the ledger's duplicate check reads no disk. The other bits are a hash of name and partIndex.
func makeRequestID(name string, account uint64, partIndex int) []byte {
	id := xxh3.HashString128Seed(name, uint64(partIndex)).Bytes()
	binary.BigEndian.PutUint64(id[:], account%(1<<40)<<16|0x7000|uint64(id[7]))
	id[8] = id[8]&0x3f | 0x80
	return id[:]
}
