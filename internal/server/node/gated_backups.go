package node

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

// gatedBackups calls checkRevocations before each method of service. For the exception, see log_grants.go.
type gatedBackups struct {
	meridianv1.UnimplementedBackupsServer
	service meridianv1.BackupsServer
	agent   *topology.Agent
	grants  *logGrants
}

func newGatedBackups(core *Core) gatedBackups {
	isCurrent := func() bool { return core.Agent().GetFreshness() == topology.FreshnessCurrent }
	return gatedBackups{
		service: &backup.Service{ListServers: core.Servers, Host: core.Host(), FS: core.options.FS, DataDirectory: core.options.Directory, NodeID: core.options.NodeID},
		agent:   core.Agent(), grants: &logGrants{getStatus: core.Host().Status, isCurrent: isCurrent},
	}
}

// checkLogAccess returns the error of checkRevocations and, with an error, the caller's grant if it has one.
func (b gatedBackups) checkLogAccess(ctx context.Context) (*logGrant, error) {
	refusal := checkRevocations(ctx, b.agent)
	if refusal == nil {
		b.grants.addGrant(getLogCaller(ctx))
	} else if ctx.Err() == nil {
		return b.grants.findGrant(getLogCaller(ctx)), refusal
	}
	return nil, refusal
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

func (b gatedBackups) FindBackupDirectory(ctx context.Context, request *meridianv1.FindBackupDirectoryRequest) (*meridianv1.FindBackupDirectoryResponse, error) {
	if err := checkRevocations(ctx, b.agent); err != nil {
		return nil, err
	}
	return b.service.FindBackupDirectory(ctx, request)
}

func (b gatedBackups) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest) (*meridianv1.ShardLog, error) {
	grant, refusal := b.checkLogAccess(ctx)
	if refusal != nil && grant == nil {
		return nil, refusal
	}
	log, err := b.service.ReadLog(ctx, request)
	if err == nil && grant != nil && !grant.truncateLog(log) {
		return nil, refusal
	}
	return log, err
}

func (b gatedBackups) RetainLogs(ctx context.Context, request *meridianv1.RetainLogsRequest) (*meridianv1.RetainLogsResponse, error) {
	if grant, refusal := b.checkLogAccess(ctx); refusal != nil && grant == nil {
		return nil, refusal
	}
	return b.service.RetainLogs(ctx, request)
}
