package backup

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// logPartBytes is the size at which a reply to ReadLog takes no further entry.
const logPartBytes = 1 << 20

// GetLogPosition implements meridianv1.BackupsServer.
func (s *Service) GetLogPosition(ctx context.Context, request *meridianv1.GetLogPositionRequest) (*meridianv1.ShardCut, error) {
	server, err := s.findServer(request.Shard)
	if err != nil {
		return nil, err
	}
	cut, err := awaitCallback(ctx, server.GetLogPosition)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return cut, nil
}

// ReadLog implements meridianv1.BackupsServer.
func (s *Service) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest) (*meridianv1.ShardLog, error) {
	if _, err := s.findServer(request.Shard); err != nil {
		return nil, err
	}
	found, err := awaitCallback(ctx, func(done func(*replica.EntryRange, error)) {
		s.Host.FindEntries(replica.GroupID(request.Shard), request.AfterIndex, request.LastIndex, logPartBytes, done)
	})
	var entries []replica.Entry
	if err == nil {
		entries, err = found.Read()
	}
	if errors.Is(err, replica.ErrEntriesReleased) {
		return nil, status.Error(codes.OutOfRange, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	log := &meridianv1.ShardLog{Shard: request.Shard, AfterIndex: found.AfterIndex, LastIndex: found.LastIndex, Entries: make([]*meridianv1.LogEntry, len(entries))}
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
	return &meridianv1.RetainLogsResponse{}, nil
}
