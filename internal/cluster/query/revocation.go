package query

import (
	"context"
	"fmt"
	"slices"
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func isCredentialRefused(err error) bool {
	return convertError(err).Code == meridianv1.Code_CODE_UNAUTHENTICATED
}

// RevokeCredential returns nil once every shard has logged the revocation of credentialID and has decided its transactions.
// It tries each shard until ctx ends, which must have a deadline, and then names the shards that did not confirm.
func (s *Service) RevokeCredential(ctx context.Context, credentialID uint64) error {
	var mutex sync.Mutex
	var unconfirmed []command.SlotRange
	// An error would cancel the calls to the other shards.
	_, err := queryAllSlots(ctx, s.listShardSlots(), s.concurrency, func(ctx context.Context, slots command.SlotRange) (struct{}, command.SlotRange, error) {
		to := target{slot: slots.First, class: routing.ClassSession, barrier: command.BarrierRevoked, revokedID: credentialID}
		reply, err := s.queryShardWithRetries(ctx, to, shardRequest{operation: operationGetClock}, defaultCallTimeout)
		if err == nil {
			return struct{}{}, reply.slots, nil
		} else if isCredentialRefused(err) {
			return struct{}{}, slots, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		unconfirmed = append(unconfirmed, slots)
		return struct{}{}, slots, nil
	})
	if err != nil || len(unconfirmed) == 0 {
		return err
	}
	var shards []command.ShardID
	for _, slots := range unconfirmed {
		shards = append(shards, s.cluster.GetSlotMap().FindShard(slots.First))
	}
	return fmt.Errorf("the shards %v have not confirmed it", slices.Sorted(slices.Values(shards)))
}
