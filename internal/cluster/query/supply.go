package query

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/internal/cluster/query/tally"
)

// AddSupplyChanges adds to changes the transactions whose timestamps are above after and at most limit, or at most
// the present if that is earlier. It returns the last timestamp that it covered, which is at least after.
func (s *Service) AddSupplyChanges(ctx context.Context, changes tally.SupplyChanges, after, limit int64) (through int64, err error) {
	// A barrier at a later timestamp would advance the shards' clocks to it.
	clock, _, err := s.describeShards(ctx)
	if err != nil {
		return 0, err
	}
	through = max(after, min(limit, clock))
	var mutex sync.Mutex
	addEncoded := func(encoded []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		return changes.AddEncoded(encoded)
	}
	ranges := s.listShardSlots()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.getScanConcurrency(len(ranges)))
	for _, slots := range ranges {
		group.Go(func() error { return s.tallyInterval(ctx, operationTallySupply, slots, after, through, addEncoded) })
	}
	return through, group.Wait()
}

func (s *Source) tallySupply(request *shardRequest, reply *shardReply) error {
	changes := tally.SupplyChanges{}
	return s.tallyRange(request, reply, changes.AddRecord, changes.Encode)
}
