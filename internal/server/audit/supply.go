package audit

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/tally"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// maxSupplyInterval bounds the history that one call reads, and so the wait of the calls behind it.
	maxSupplyInterval    = time.Hour
	maxCachedSupplyCount = 1024
	maxCachedSupplyBytes = 32 << 20
)

// interval has the timestamps above after and at most limit.
type interval struct{ after, limit int64 }

// cachedSupply has the encoded changes of an interval up to the timestamp through. No shard can commit at or below that any more.
type cachedSupply struct {
	through int64
	encoded []byte
}

// supplyReader reads each part of a cached interval once: a call for an interval that had not ended continues the last one.
type supplyReader struct {
	queries *query.Service
	// lock admits one call at a time, and guards the fields below.
	lock        *fairLock
	cache       *simplelru.LRU[interval, cachedSupply]
	cachedBytes int
}

func newSupplyReader(queries *query.Service) *supplyReader {
	reader := &supplyReader{queries: queries, lock: newFairLock()}
	// NewLRU fails only for a size below 1.
	reader.cache, _ = simplelru.NewLRU(maxCachedSupplyCount, func(_ interval, evicted cachedSupply) { reader.cachedBytes -= len(evicted.encoded) })
	return reader
}

func (r *supplyReader) readChanges(ctx context.Context, key interval) (changes tally.SupplyChanges, through int64, err error) {
	releaseLock, err := r.lock.acquireLock(ctx, auth.GetCredential(ctx).GetId())
	if err != nil {
		return nil, 0, err
	}
	defer releaseLock()
	changes, through = tally.SupplyChanges{}, key.after
	if cached, isCached := r.cache.Get(key); isCached {
		if through, err = cached.through, changes.AddEncoded(cached.encoded); err != nil || through == key.limit {
			return changes, through, err
		}
	}
	if through, err = r.queries.AddSupplyChanges(ctx, changes, through, key.limit); err != nil {
		return nil, 0, err
	}
	encoded, err := changes.Encode()
	if err != nil {
		return nil, 0, err
	}
	r.cache.Remove(key)
	r.cache.Add(key, cachedSupply{through, encoded})
	for r.cachedBytes += len(encoded); r.cachedBytes > maxCachedSupplyBytes; {
		r.cache.RemoveOldest()
	}
	return changes, through, nil
}

// GetSupplyChanges implements the Auditor service.
func (s *Server) GetSupplyChanges(ctx context.Context, request *meridianv1.GetSupplyChangesRequest) (*meridianv1.SupplyChanges, error) {
	start, end := request.StartTimestamp, request.EndTimestamp
	if start <= 0 || end <= start || end-start > int64(maxSupplyInterval) {
		return nil, status.Errorf(codes.InvalidArgument, "start_timestamp is %d and end_timestamp is %d, expected positive Unix nanoseconds in ascending order, at most %v apart",
			start, end, maxSupplyInterval)
	}
	changes, through, err := s.supply.readChanges(ctx, interval{start - 1, end - 1})
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "the supply changes were not read: %v", err)
	}
	response := &meridianv1.SupplyChanges{EndTimestamp: through + 1}
	for _, key := range slices.SortedFunc(maps.Keys(changes), compareSupplyKeys) {
		response.Changes = append(response.Changes, &meridianv1.SupplyChange{
			Currency: key.Currency, ItemType: key.ItemType, Kind: key.Kind, Reason: key.Reason,
			Minted: changes[key].Minted.String(), Burned: changes[key].Burned.String(),
		})
	}
	return response, nil
}

func compareSupplyKeys(left, right tally.SupplyKey) int {
	return cmp.Or(cmp.Compare(left.ItemType, right.ItemType), cmp.Compare(left.Currency, right.Currency), cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Reason, right.Reason))
}
