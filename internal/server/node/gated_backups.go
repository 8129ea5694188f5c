package node

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

// gatedBackups calls checkRevocations before each method of service.
type gatedBackups struct {
	meridianv1.UnimplementedBackupsServer
	service meridianv1.BackupsServer
	agent   *topology.Agent
}

func (b gatedBackups) BackUpShard(stream meridianv1.Backups_BackUpShardServer) error {
	if err := checkRevocations(stream.Context(), b.agent); err != nil {
		return err
	}
	return b.service.BackUpShard(stream)
}

func (b gatedBackups) SealShard(ctx context.Context, request *meridianv1.SealShardRequest) (*meridianv1.SealShardResponse, error) {
	if err := checkRevocations(ctx, b.agent); err != nil {
		return nil, err
	}
	return b.service.SealShard(ctx, request)
}

func (b gatedBackups) GetLogPosition(ctx context.Context, request *meridianv1.GetLogPositionRequest) (*meridianv1.ShardCut, error) {
	if err := checkRevocations(ctx, b.agent); err != nil {
		return nil, err
	}
	return b.service.GetLogPosition(ctx, request)
}

func (b gatedBackups) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest) (*meridianv1.ShardLog, error) {
	if err := checkRevocations(ctx, b.agent); err != nil {
		return nil, err
	}
	return b.service.ReadLog(ctx, request)
}

func (b gatedBackups) RetainLogs(ctx context.Context, request *meridianv1.RetainLogsRequest) (*meridianv1.RetainLogsResponse, error) {
	if err := checkRevocations(ctx, b.agent); err != nil {
		return nil, err
	}
	return b.service.RetainLogs(ctx, request)
}
