package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// historyPrefix is the history before the first recorded response. It holds the import of the world, of
// which a run uses a small part. So the imports of the mentioned accounts come from those accounts'
// histories, and the feed skips the rest. The zero value is an empty prefix.
type historyPrefix struct {
	lastTimestamp int64
	// imports is in serial order.
	imports []encodedRecord
}

type encodedRecord struct {
	timestamp     int64
	transactionID uint64
	data          []byte
}

func compareEncodedRecords(left, right encodedRecord) int {
	return cmp.Or(cmp.Compare(left.timestamp, right.timestamp), cmp.Compare(left.transactionID, right.transactionID))
}

func readHistoryPrefix(ctx context.Context, ledger *client.Client, records *recordSet) (historyPrefix, error) {
	firstTimestamp := never
	for index := range records.calls {
		if timestamp := records.calls[index].timestamp; timestamp > 0 {
			firstTimestamp = min(firstTimestamp, timestamp)
		}
	}
	if firstTimestamp == never {
		return historyPrefix{}, nil
	}
	accounts := slices.DeleteFunc(slices.Collect(maps.Keys(records.mentions.accounts)), func(account uint64) bool { return account == 0 })
	lists := make([][]encodedRecord, concurrentReadCount)
	err := runReads(ctx, len(accounts), func(ctx context.Context, workerIndex, index int) error {
		query := &meridianv1.ListHistory{Account: accounts[index], Kind: kindImport, Before: &meridianv1.Position{Timestamp: firstTimestamp}}
		for query.Before != nil {
			response, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}})
			if err != nil {
				return fmt.Errorf("reading the imports of account %d: %w", query.Account, err)
			}
			for _, record := range response.GetHistory().GetRecords() {
				data, err := record.MarshalVT()
				if err != nil {
					return err
				}
				lists[workerIndex] = append(lists[workerIndex], encodedRecord{record.Timestamp, record.TransactionId, data})
			}
			query.Before = response.GetHistory().GetNext()
		}
		return nil
	})
	imports := slices.Concat(lists...)
	slices.SortFunc(imports, compareEncodedRecords)
	return historyPrefix{firstTimestamp - 1, imports}, err
}

// stream passes the prefix to consume in serial order, and releases it.
func (p *historyPrefix) stream(ctx context.Context, feed feedFunction, consume func([]*meridianv1.TransactionRecord) error) error {
	if p.lastTimestamp == 0 {
		return nil
	}
	defer func() { p.imports = nil }()
	err := feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true, SkipImports: true}, func(batch *meridianv1.FeedBatch) error {
		for index, record := range batch.Records {
			if record.Timestamp > p.lastTimestamp {
				return errSliceEnded
			}
			if err := p.streamImports(record.Timestamp, record.TransactionId, consume); err != nil {
				return err
			}
			if err := consume(batch.Records[index : index+1]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSliceEnded) {
		return err
	}
	return p.streamImports(never, 0, consume)
}

// streamImports passes on the imports that come before the given position.
func (p *historyPrefix) streamImports(timestamp int64, transactionID uint64, consume func([]*meridianv1.TransactionRecord) error) error {
	end := encodedRecord{timestamp: timestamp, transactionID: transactionID}
	for ; len(p.imports) > 0 && compareEncodedRecords(p.imports[0], end) < 0; p.imports = p.imports[1:] {
		record := &meridianv1.TransactionRecord{}
		if err := record.UnmarshalVT(p.imports[0].data); err != nil {
			return err
		}
		p.imports[0].data = nil
		if err := consume([]*meridianv1.TransactionRecord{record}); err != nil {
			return err
		}
	}
	return nil
}
