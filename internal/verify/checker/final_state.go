package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	concurrentReadCount = 512
	finalReadFileCount  = 16
	// The largest pages that the API allows.
	maxItemLimit, maxBookDepth, maxCandleCount = 1000, 100, 240
)

// finalReadFile records some of the final reads, compressed. It is safe for concurrent use.
type finalReadFile struct {
	mutex      sync.Mutex
	writer     blockWriter
	lastCallID atomic.Uint64
}

// readFinalState reads every mentioned account and book, and returns the calls as records. They are
// then checked like any other reads, so the ledger need not be idle. The records are mapped from deleted files in parentDirectory.
func readFinalState(ctx context.Context, ledger *client.Client, mentioned *mentions, parentDirectory string) (_ []recordFile, unmapFiles func(), _ error) {
	directory, err := os.MkdirTemp(parentDirectory, "meridian-final-reads-")
	if err != nil {
		return nil, nil, fmt.Errorf("directory for the final reads: %w", err)
	}
	defer os.RemoveAll(directory)
	files, paths := make([]finalReadFile, finalReadFileCount), make([]string, finalReadFileCount)
	for index := range files {
		paths[index] = filepath.Join(directory, fmt.Sprintf("final-reads-%d", index))
		output, err := os.Create(paths[index])
		if err != nil {
			return nil, nil, err
		}
		defer output.Close() // A lost write leaves the file without its end, which is an error when it is read.
		files[index].writer.output = output
	}
	accounts, books := slices.Collect(maps.Keys(mentioned.accounts)), slices.Collect(maps.Keys(mentioned.books))
	err = runReads(ctx, len(accounts)+len(books), func(ctx context.Context, workerIndex, index int) (err error) {
		if file := &files[workerIndex%len(files)]; index < len(accounts) {
			err = file.readAccount(ctx, ledger, accounts[index])
		} else if id := bookID(books[index-len(accounts)]); id.getCommodity() != 0 {
			query := &meridianv1.BookQuery{Market: id.getMarket(), Commodity: id.getCommodity(), Depth: maxBookDepth, CandleCount: maxCandleCount}
			_, err = file.recordRead(ctx, ledger, client.NewRead(query))
		}
		return err
	})
	for index := 0; err == nil && index < len(files); index++ {
		err = files[index].writer.finish()
	}
	if err != nil {
		return nil, nil, err
	}
	return mapFiles(paths)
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

func (f *finalReadFile) readAccount(ctx context.Context, ledger *client.Client, account uint64) error {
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

func (f *finalReadFile) recordRead(ctx context.Context, ledger *client.Client, request *meridianv1.Request) (*meridianv1.ReadResult, error) {
	callID, invokeTime := f.lastCallID.Add(1), time.Now().UnixNano()
	response, err := ledger.Call(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("reading the final state {%v}: %w", request.GetRead(), err)
	}
	var events recordFile
	if err := errors.Join(
		events.appendEvent(&meridianv1.ClientEvent{CallId: callID, Time: invokeTime, Request: request}),
		events.appendEvent(&meridianv1.ClientEvent{CallId: callID, Time: time.Now().UnixNano(), Response: response}),
	); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return response.GetRead(), events.visitEvents(func(_ int, encoded []byte, _ *shallowMessage) error { return f.writer.writeEvent(encoded) })
}
