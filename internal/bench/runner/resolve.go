package runner

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/bench/bot"
)

const maxResolveCount = 2048

// requestKey identifies an action.
type requestKey struct {
	actor uint64
	id    [16]byte
}

// resolveUnknownActions asks the ledger for the outcome of every action whose bot was killed or got
// no final reply, and adds those calls to the record. It returns the number that remain unknown.
// Without records it can resolve none.
func (r *run) resolveUnknownActions(ctx context.Context) (unknownCount int64, err error) {
	var keys []requestKey
	for _, process := range r.listBots() {
		if process.recordPath == "" {
			unknownCount += process.status.UnknownCount
		} else if process.isKilled.Load() || process.status.UnknownCount > 0 {
			if keys, err = appendUnknownActions(keys, process.recordPath); err != nil {
				return 0, fmt.Errorf("read %s: %w", process.recordPath, err)
			}
		}
	}
	if len(keys) == 0 {
		return unknownCount, nil
	}
	r.logf("Resolving %d actions whose outcome their bots did not learn", len(keys))
	record, err := bot.CreateMappedFile(filepath.Join(r.directories.records, fmt.Sprintf("resolver-%d%s", r.workers.index, recordSuffix)))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	resolver, err := client.Dial(ctx, client.Options{Credentials: r.target.operator, Recorder: client.NewRecorder(record)})
	if err != nil {
		return 0, err
	}
	defer resolver.Close()
	var failedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxResolveCount)
	for _, key := range keys {
		group.Go(func() error {
			// After that many failures the ledger has not recovered, and each further call would only time out.
			if failedCount.Load() >= maxResolveCount {
				failedCount.Add(1)
			} else if _, err := resolver.ResolveWithSession(ctx, key.actor, key.id[:]); err != nil && !errors.Is(err, client.ErrRejected) {
				failedCount.Add(1)
			}
			return context.Cause(ctx)
		})
	}
	err = group.Wait()
	return failedCount.Load(), err
}

// appendUnknownActions appends the actions of a record file that have no response, or one with a 2xx
// code, or one with a 3xx code after several attempts.
func appendUnknownActions(keys []requestKey, path string) ([]requestKey, error) {
	open := map[uint64]requestKey{}
	err := readEvents(path, func(event *meridianv1.ClientEvent) {
		codeClass := event.GetResponse().GetError().GetCode() / 100
		if action := event.GetRequest().GetAction(); action != nil {
			open[event.CallId] = requestKey{action.Actor, [16]byte(action.RequestId)}
		} else if codeClass != 2 && (codeClass != 3 || event.AttemptCount == 1) {
			delete(open, event.CallId)
		}
	})
	return slices.AppendSeq(keys, maps.Values(open)), err
}

// readEvents calls visit for each event of a record file, which may still be growing.
func readEvents(path string, visit func(*meridianv1.ClientEvent)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 1<<20)
	var encoded []byte
	for {
		length, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) || (err == nil && length == 0) {
			return nil
		} else if err != nil {
			return err
		}
		encoded = slices.Grow(encoded[:0], int(length))[:length]
		event := &meridianv1.ClientEvent{}
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return err
		}
		if err := event.UnmarshalVT(encoded); err != nil {
			return err
		}
		visit(event)
	}
}
