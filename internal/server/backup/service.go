package backup

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const transferChunkBytes = 256 << 10

// Service implements the Backups service of a node.
type Service struct {
	meridianv1.UnimplementedBackupsServer
	// ListServers returns the node's open replicas.
	ListServers func() map[command.ShardID]*shardserver.Server
	Host        *replica.Host
	// FS has the files of the replicas.
	FS            vfs.FS
	DataDirectory string
	NodeID        platform.NodeID

	exportMutex sync.Mutex
}

func (s *Service) findServer(shard uint32) (*shardserver.Server, error) {
	if server := s.ListServers()[command.ShardID(shard)]; server != nil {
		return server, nil
	}
	return nil, status.Errorf(codes.Unavailable, "this node has no replica of shard %d", shard)
}

// awaitCallback calls start and waits for its callback, which a replica that stops never calls.
func awaitCallback[Result any](ctx context.Context, start func(done func(Result, error))) (result Result, err error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	start(func(result Result, err error) { outcomes <- outcome{result, err} })
	select {
	case finished := <-outcomes:
		return finished.result, finished.err
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

// awaitError is awaitCallback for a callback without a result.
func awaitError(ctx context.Context, start func(done func(error))) error {
	_, err := awaitCallback(ctx, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// SealShard implements meridianv1.BackupsServer.
func (s *Service) SealShard(ctx context.Context, request *meridianv1.SealShardRequest) (*meridianv1.SealShardResponse, error) {
	server, err := s.findServer(request.Shard)
	if err != nil {
		return nil, err
	}
	ctx, cancel := server.BindContext(ctx)
	defer cancel()
	return awaitCallback(ctx, func(done func(*meridianv1.SealShardResponse, error)) {
		server.Seal(request.CheckOnly, func(response *meridianv1.SealShardResponse) { done(response, nil) })
	})
}
