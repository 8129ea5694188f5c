package runner

import (
	"context"
	"io"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/importer"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

const importProgressInterval = 5 * time.Second

// importWorld streams this worker's part of the world through several importers, on different nodes.
func (r *run) importWorld(ctx context.Context) error {
	startTime, totals := time.Now(), &importer.Totals{}
	logProgress := func() {
		r.logf("Imported %d accounts and %d items in %.1f s", totals.AccountCount.Load(), totals.ItemCount.Load(), time.Since(startTime).Seconds())
	}
	progressContext, stopProgress := context.WithCancel(ctx)
	defer stopProgress()
	go func() {
		for sleep(progressContext, importProgressInterval) == nil {
			logProgress()
		}
	}()
	importerCount := min(max(2, runtime.NumCPU()/5), 6)
	group, ctx := errgroup.WithContext(ctx)
	for index := range importerCount {
		addresses := r.target.operator.Addresses
		connection := client.Options{Credentials: r.target.operator, PreferredAddress: addresses[(r.workers.index*importerCount+index)%len(addresses)]}
		group.Go(func() error {
			for _, segment := range r.world.ListSegments() {
				source := newWorldSource(r.world, segment, r.workers.index+index*r.workers.count, importerCount*r.workers.count)
				if err := importer.Run(ctx, source, importer.Options{Client: connection, Name: "bench-" + segment.Name, Totals: totals}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	logProgress()
	return nil
}

// newWorldSource returns the accounts of segment at firstIndex, firstIndex + stride, and so on.
func newWorldSource(world *workload.World, segment workload.Segment, firstIndex, stride int) importer.Source {
	generator, index := world.NewGenerator(), firstIndex
	return func() (importer.Account, error) {
		if index >= segment.AccountCount {
			return importer.Account{}, io.EOF
		}
		account := segment.FirstAccount + uint64(index)
		index += stride
		return importer.Account{ID: account, Content: generator.Generate(segment, account)}, nil
	}
}
