package backup

import (
	"context"
	"os"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
		return result, ctx.Err()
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
	return awaitCallback(ctx, func(done func(*meridianv1.SealShardResponse, error)) {
		server.Seal(request.CheckOnly, func(response *meridianv1.SealShardResponse) { done(response, nil) })
	})
}

// BackUpShard implements meridianv1.BackupsServer.
func (s *Service) BackUpShard(stream meridianv1.Backups_BackUpShardServer) error {
	request, err := receiveStep(stream, meridianv1.BackupStep_BACKUP_STEP_PREPARE)
	if err != nil {
		return err
	}
	server, err := s.findServer(request.Shard)
	if err != nil {
		return err
	}
	backup := server.NewBackup()
	defer backup.Close()
	var directory string
	ctx := stream.Context()
	steps := []func(reply *meridianv1.BackupReply) error{
		func(*meridianv1.BackupReply) error { return awaitError(ctx, backup.Prepare) },
		func(reply *meridianv1.BackupReply) (err error) {
			reply.Cut, err = awaitCallback(ctx, backup.Cut)
			return err
		},
		func(*meridianv1.BackupReply) (err error) {
			if err = awaitError(ctx, backup.Resume); err == nil {
				directory, err = s.exportCheckpoint(ctx, backup)
			}
			return err
		},
	}
	for _, step := range steps {
		reply := new(meridianv1.BackupReply)
		err := step(reply)
		if err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
		if request, err = receiveStep(stream, request.Step+1); err != nil {
			return err
		}
	}
	return sendFiles(stream, directory)
}

// exportCheckpoint lets one of the node's shards write its checkpoint at a time. All of them at once take
// the processors from the players.
func (s *Service) exportCheckpoint(ctx context.Context, backup *shardserver.Backup) (directory string, err error) {
	s.exportMutex.Lock()
	defer s.exportMutex.Unlock()
	return awaitCallback(ctx, backup.Export)
}

func receiveStep(stream meridianv1.Backups_BackUpShardServer, expected meridianv1.BackupStep) (*meridianv1.BackupRequest, error) {
	request, err := stream.Recv()
	if err == nil && request.Step != expected {
		err = status.Errorf(codes.InvalidArgument, "step is %v, expected %v", request.Step, expected)
	}
	return request, err
}

func sendFiles(stream meridianv1.Backups_BackUpShardServer, directory string) error {
	err := readFiles(directory, func(path string, data []byte) error {
		return stream.Send(&meridianv1.BackupReply{Path: path, Data: data})
	})
	if err == nil {
		// If the replica was removed meanwhile, a directory may have been listed after its files were gone.
		_, err = os.Stat(directory)
	}
	return err
}
