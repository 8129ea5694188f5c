package backup

import (
	"context"
	"crypto/sha256"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// logPartBytes is the size at which a reply to ReadLog takes no further entry.
const logPartBytes = 1 << 20

// ErrRevocationCheckUnavailable is a node's refusal of an operator's call while it may lack a revocation.
// A continuous backup recognizes it by its code and message, so neither may change.
var ErrRevocationCheckUnavailable = status.Error(codes.Unavailable, "this node cannot check the credential for a revocation until it reaches another node")

// GetLogPosition implements meridianv1.BackupsServer.
func (s *Service) GetLogPosition(ctx context.Context, request *meridianv1.GetLogPositionRequest) (*meridianv1.ShardCut, error) {
	server, err := s.findServer(request.Shard)
	if err != nil {
		return nil, err
	}
	ctx, cancel := server.BindContext(ctx)
	defer cancel()
	cut, err := awaitCallback(ctx, server.GetLogPosition)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return cut, nil
}

// ReadLog implements meridianv1.BackupsServer.
func (s *Service) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest) (*meridianv1.ShardLog, error) {
	if replica.GroupID(request.Shard) == replica.TopologyGroupID {
		return nil, status.Errorf(codes.InvalidArgument, "group %d is not a shard", request.Shard)
	}
	if expected := request.ExpectedEntry; expected != nil {
		log, err := s.readEntries(ctx, request.Shard, expected.Index-1, expected.Index)
		if err != nil {
			return nil, err
		}
		if len(log.Entries) != 1 || !digestEntry(log.Entries[0]).EqualVT(expected) {
			return nil, status.Errorf(codes.FailedPrecondition, "entry %d is not the expected one: the nodes were started from an earlier copy", expected.Index)
		}
	}
	return s.readEntries(ctx, request.Shard, request.AfterIndex, request.LastIndex)
}

// digestEntry identifies the log up to entry, whose data has its leader's period and wall time.
func digestEntry(entry *meridianv1.LogEntry) *meridianv1.EntryDigest {
	digest := sha256.Sum256(entry.Data)
	return &meridianv1.EntryDigest{Index: entry.Index, Sha256: digest[:]}
}

func (s *Service) readEntries(ctx context.Context, shard uint32, afterIndex, lastIndex uint64) (*meridianv1.ShardLog, error) {
	found, err := awaitCallback(ctx, func(done func(*replica.EntryRange, error)) {
		s.Host.FindEntries(replica.GroupID(shard), afterIndex, lastIndex, logPartBytes, done)
	})
	var entries []replica.Entry
	if err == nil {
		if entries, err = found.Read(); err != nil && !errors.Is(err, replica.ErrEntriesReleased) {
			return nil, status.Error(codes.DataLoss, err.Error())
		}
	}
	if errors.Is(err, replica.ErrEntriesReleased) {
		return nil, status.Error(codes.OutOfRange, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	log := &meridianv1.ShardLog{Shard: shard, AfterIndex: found.AfterIndex, LastIndex: found.LastIndex, Entries: make([]*meridianv1.LogEntry, len(entries))}
	for index, entry := range entries {
		log.Entries[index] = &meridianv1.LogEntry{Index: entry.Index, Data: entry.Data}
	}
	return log, nil
}

// RetainLogs implements meridianv1.BackupsServer.
func (s *Service) RetainLogs(_ context.Context, request *meridianv1.RetainLogsRequest) (*meridianv1.RetainLogsResponse, error) {
	indexes := make(map[replica.GroupID]uint64, len(request.Indexes))
	for shard, index := range request.Indexes {
		indexes[replica.GroupID(shard)] = index
	}
	s.Host.RetainEntries(request.ReaderId, indexes)
	if request.Directory != "" {
		if err := s.recordDirectory(request.Directory); err != nil {
			return nil, status.Errorf(codes.Internal, "record the backup's directory: %v", err)
		}
	}
	return &meridianv1.RetainLogsResponse{}, nil
}
