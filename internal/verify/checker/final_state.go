package checker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	concurrentReadCount = 512
	// The largest pages that the API allows.
	maxItemLimit, maxBookDepth, maxCandleCount = 1000, 100, 240
)

// readFinalState reads every mentioned account and book, and returns the calls as records. They are
// then checked like any other reads, so the ledger need not be idle.
func readFinalState(ctx context.Context, ledger *client.Client, mentioned *mentions) ([]recordFile, error) {
	accounts, commodities := slices.Collect(maps.Keys(mentioned.accounts)), slices.Collect(maps.Keys(mentioned.commodities))
	files := make([]recordFile, concurrentReadCount)
	err := runReads(ctx, len(accounts)+len(commodities), func(ctx context.Context, workerIndex, index int) (err error) {
		file := &files[workerIndex]
		file.name = "the final reads"
		if index < len(accounts) {
			err = file.readAccount(ctx, ledger, accounts[index])
		} else if commodity := uint32(commodities[index-len(accounts)]); commodity != 0 {
			_, err = file.recordRead(ctx, ledger, client.NewRead(&meridianv1.BookQuery{Commodity: commodity, Depth: maxBookDepth, CandleCount: maxCandleCount}))
		}
		return err
	})
	return files, err
}

// runReads is runTasks on concurrentReadCount goroutines. It stops at the first error.
func runReads(ctx context.Context, readCount int, read func(ctx context.Context, workerIndex, readIndex int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	runTasks(concurrentReadCount, readCount, func(workerIndex, readIndex int) {
		if ctx.Err() != nil {
			return
		}
		if err := read(ctx, workerIndex, readIndex); err != nil {
			cancel(err)
		}
	})
	return context.Cause(ctx)
}

func (f *recordFile) readAccount(ctx context.Context, ledger *client.Client, account uint64) error {
	query := &meridianv1.AccountQuery{Account: account, Wallets: true, Status: true, Orders: true, ItemLimit: maxItemLimit}
	for account != 0 {
		result, err := f.recordRead(ctx, ledger, client.NewRead(nil, query))
		if err != nil {
			return err
		}
		views := result.GetAccounts()
		if len(views) != 1 || !views[0].HasMoreItems || len(views[0].Items) == 0 {
			break
		}
		query = &meridianv1.AccountQuery{Account: account, ItemLimit: maxItemLimit, AfterItemId: views[0].Items[len(views[0].Items)-1].Id}
	}
	return nil
}

func (f *recordFile) recordRead(ctx context.Context, ledger *client.Client, request *meridianv1.Request) (*meridianv1.ReadResult, error) {
	callID := uint64(len(f.data))
	if err := f.appendEvent(&meridianv1.ClientEvent{CallId: callID, Time: time.Now().UnixNano(), Request: request}); err != nil {
		return nil, err
	}
	response, err := ledger.Call(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("reading the final state {%v}: %w", request.GetRead(), err)
	}
	return response.GetRead(), f.appendEvent(&meridianv1.ClientEvent{CallId: callID, Time: time.Now().UnixNano(), Response: response})
}
