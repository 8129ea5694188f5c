package query

import (
	"context"
	"hash/crc32"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// originalRestoreID stands for any cluster that was never restored. computeOriginalID identifies a single one.
	originalRestoreID = 1
	// MinRestoreID is the lowest Restore.ID.
	MinRestoreID = 2
	// minRestoredTransactionID is below the identifier floor of every restore, and above the IDs of other clusters.
	minRestoredTransactionID = 1 << 58
)

// Restore is a point at which the history continued from a backup, and so diverged from that of the old cluster.
type Restore struct {
	// ID is random, and the same on all shards.
	ID uint32
	// CutTimestamp is the timestamp up to which both histories are equal.
	CutTimestamp int64
	// LastTimestamp is at least that of every transaction in the backup. After CutTimestamp, the old cluster had others among them.
	LastTimestamp int64
	// StartTimestamp is when the restored cluster started.
	StartTimestamp int64
}

// Lineage is the restores that a shard's history has gone through, oldest first.
type Lineage []Restore

// Append appends the encoding of the lineage, which is stored in checkpoints, to buffer.
func (l Lineage) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l)))
	for _, restore := range l {
		buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(restore.ID)), restore.CutTimestamp)
		buffer = codec.AppendInt(codec.AppendInt(buffer, restore.LastTimestamp), restore.StartTimestamp)
	}
	return buffer
}

// ReadLineage decodes what Append wrote.
func ReadLineage(reader *codec.Reader) (lineage Lineage) {
	for range reader.Count() {
		lineage = append(lineage, Restore{uint32(reader.Uint()), reader.Int(), reader.Int(), reader.Int()})
	}
	return lineage
}

func (l Lineage) findIndex(restoreID uint32) int {
	return slices.IndexFunc(l, func(restore Restore) bool { return restore.ID == restoreID })
}

// AddShard returns the lineage of the shards of l and another one together.
func (l Lineage) AddShard(other Lineage) Lineage {
	for _, added := range other {
		index := l.findIndex(added.ID)
		if index < 0 {
			l = append(l, added)
			continue
		}
		known := l[index]
		l[index] = Restore{added.ID, min(known.CutTimestamp, added.CutTimestamp), max(known.LastTimestamp, added.LastTimestamp), min(known.StartTimestamp, added.StartTimestamp)}
	}
	return l
}

func (l Lineage) getCurrentID() uint32 {
	if len(l) == 0 {
		return originalRestoreID
	}
	return l[len(l)-1].ID
}

// getRecordRestoreID returns the restore_id of a record at timestamp: 0, unless an old cluster had the same record
// after other ones.
func (l Lineage) getRecordRestoreID(timestamp int64) uint32 {
	for _, restore := range l {
		if restore.CutTimestamp < timestamp && timestamp <= restore.LastTimestamp {
			return l.findOwnerID(timestamp)
		}
	}
	return 0
}

// findOwnerID returns the ID of the earliest cluster of the lineage whose history up to timestamp is that of this one.
func (l Lineage) findOwnerID(timestamp int64) uint32 {
	for len(l) > 0 && timestamp <= l[len(l)-1].CutTimestamp {
		l = l[:len(l)-1]
	}
	return l.getCurrentID()
}

// SetClusterIDs makes the feed distinguish its positions from those of unrelated clusters. It must precede any call of Feed.
func (s *Service) SetClusterIDs(settings *meridianv1.ClusterSettings) {
	s.clusterIDs = append(slices.Clone(settings.GetRestore().GetAncestorClusterIds()), settings.GetClusterId())
}

// computeOriginalID returns a hash of the ID of the cluster before the first restore of lineage, or originalRestoreID if
// that cluster is not known. Consumers store the result in their positions, so the hash function must not change.
func (s *Service) computeOriginalID(lineage Lineage) uint32 {
	index := len(s.clusterIDs) - 1 - len(lineage)
	if index < 0 {
		return originalRestoreID
	}
	return max(crc32.ChecksumIEEE([]byte(s.clusterIDs[index])), MinRestoreID)
}

// exportFeedPosition returns position with the identity of its history. A position that follows all transactions of its
// timestamp also has it in its transaction ID, which protects a program that stores only that and the timestamp.
func (l Lineage) exportFeedPosition(position history.Position, originalID uint32) *meridianv1.Position {
	exported, ownerID := exportPosition(&position), l.findOwnerID(position.Timestamp)
	if ownerID == originalRestoreID {
		ownerID = originalID
	} else {
		exported.RestoreId = ownerID
	}
	if isEndOfTimestamp(position.TransactionID) {
		exported.TransactionId = math.MaxUint64 - uint64(ownerID)
	}
	return exported
}

func isEndOfTimestamp(transactionID uint64) bool {
	return transactionID >= math.MaxUint64-math.MaxUint32
}

// validatePosition refuses a position before which a consumer may have read other transactions than this cluster has.
func (s *Service) validatePosition(ctx context.Context, lineage Lineage, position *meridianv1.Position) (err error) {
	timestamp, transactionID, restoreID := position.GetTimestamp(), position.GetTransactionId(), position.GetRestoreId()
	if restoreID == 0 && isEndOfTimestamp(transactionID) {
		if restoreID = uint32(math.MaxUint64 - transactionID); restoreID == s.computeOriginalID(lineage) {
			restoreID = originalRestoreID
		}
	}
	ownIndex := lineage.findIndex(restoreID)
	laterRestores := lineage[ownIndex+1:]
	passedCount := slices.IndexFunc(laterRestores, func(restore Restore) bool { return timestamp <= restore.CutTimestamp })
	if passedCount < 0 {
		passedCount = len(laterRestores)
	}
	isOfLineage := ownIndex >= 0 || restoreID == originalRestoreID
	if passedCount == 0 {
		if isOfLineage {
			return nil
		}
		return s.refuseOtherRestore(ctx, lineage, position, restoreID)
	}
	restore, isValid := laterRestores[passedCount-1], false
	switch {
	case isOfLineage:
		// The position is from an ancestor of this cluster, after the cut that ended its share of the history.
		restore = laterRestores[0]
	case restoreID != 0:
		// The position is from another restore, after the last cut that it can have in common with this one.
	case transactionID == 0 || isEndOfTimestamp(transactionID):
		isValid = timestamp >= restore.StartTimestamp
	case timestamp > restore.LastTimestamp:
		var transactionIDs []uint64
		transactionIDs, err = s.listTransactionIDs(ctx, timestamp)
		isValid = slices.Contains(transactionIDs, transactionID)
	}
	if isValid || err != nil {
		return err
	}
	return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "the feed position with timestamp %d and transaction_id %d is beyond the cut of the backup from "+
		"which this cluster was restored: discard the transactions with timestamps above %d (%s), and resume from the last one that remains; "+
		"if they are of an unrelated cluster, keep them and connect to that one",
		timestamp, transactionID, restore.CutTimestamp, time.Unix(0, restore.CutTimestamp).UTC().Format(time.RFC3339Nano))
}

// refuseOtherRestore validates a position that is beyond no cut of lineage, and whose restoreID is 0 or unknown.
// Another restore may have an earlier cut, and transactions of its own before that of this cluster.
func (s *Service) refuseOtherRestore(ctx context.Context, lineage Lineage, position *meridianv1.Position, restoreID uint32) error {
	if transactionID := position.GetTransactionId(); restoreID == 0 {
		if transactionID == 0 || isEndOfTimestamp(transactionID) || position.Timestamp <= 0 {
			return nil
		}
		transactionIDs, err := s.listTransactionIDs(ctx, position.Timestamp)
		if err != nil || slices.Contains(transactionIDs, transactionID) {
			return err
		}
		// A program may compute a position next to that of a record. Without a restore, the timestamp identifies the history.
		if len(transactionIDs) > 0 && len(lineage) == 0 && transactionID < minRestoredTransactionID {
			return nil
		}
	}
	return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "the feed position with timestamp %d and transaction_id %d is not of this cluster's history: "+
		"if it is of an unrelated cluster, connect to that one or start a new feed; if it is of another restored cluster, "+
		"discard the transactions beyond the cut of its backup, and resume from the last one that remains",
		position.GetTimestamp(), position.GetTransactionId())
}

// listTransactionIDs returns the transaction ID of each part that any shard has at timestamp.
func (s *Service) listTransactionIDs(ctx context.Context, timestamp int64) (transactionIDs []uint64, err error) {
	replies, err := s.queryEveryShard(ctx, shardRequest{operation: operationListPositions, minTimestamp: timestamp})
	for _, reply := range replies {
		for _, entry := range reply.entries {
			transactionIDs = append(transactionIDs, entry.TransactionID)
		}
	}
	return transactionIDs, err
}

// describeShards returns a timestamp that is not below that of any acknowledged transaction, and the cluster's lineage.
func (s *Service) describeShards(ctx context.Context) (clock int64, lineage Lineage, err error) {
	replies, err := s.queryEveryShard(ctx, shardRequest{operation: operationGetClock})
	for _, reply := range replies {
		clock, lineage = max(clock, reply.clock), lineage.AddShard(reply.lineage)
	}
	return clock, lineage, err
}

func (s *Service) queryEveryShard(ctx context.Context, request shardRequest) ([]*shardReply, error) {
	return queryAllSlots(ctx, s.listShardSlots(), s.concurrency, func(ctx context.Context, slots command.SlotRange) (*shardReply, command.SlotRange, error) {
		reply, err := s.queryShardWithRetries(ctx, target{slot: slots.First, class: routing.ClassBulk}, request, feedCallTimeout)
		if err != nil {
			return nil, slots, err
		}
		return reply, reply.slots, nil
	})
}
