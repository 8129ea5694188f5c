package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
)

const (
	// keepaliveInterval is the time between two messages that only show that their sender runs.
	keepaliveInterval = 2 * time.Second
	// streamIdleTimeout ends the backup of a client that sends nothing. It is below retryTimeout, so that the next
	// backup outlasts a paused one.
	streamIdleTimeout = 20 * time.Second
	// A verification has hung if it takes stepTimeout longer than its files do at minVerifiedBytesPerSecond.
	minVerifiedBytesPerSecond = 1 << 20
)

// shardStream is the node's end of a BackUpShard call.
type shardStream struct {
	stream meridianv1.Backups_BackUpShardServer
	// ctx ends with the call, with the caller's credential, and after the idle timeout.
	ctx context.Context
	// requests has no keepalives.
	requests chan *meridianv1.BackupRequest
}

// BackUpShard implements meridianv1.BackupsServer.
func (s *Service) BackUpShard(stream meridianv1.Backups_BackUpShardServer) error {
	return serveShardStream(stream, streamIdleTimeout, s.runBackupSteps)
}

// serveShardStream returns when run does, or when the stream's context ends. Only that return interrupts a Send or a Recv.
func serveShardStream(stream meridianv1.Backups_BackUpShardServer, idleTimeout time.Duration, run func(*shardStream) error) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	// A client may send all steps without waiting for their replies.
	opened := &shardStream{stream, ctx, make(chan *meridianv1.BackupRequest, meridianv1.BackupStep_BACKUP_STEP_TRANSFER)}
	timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("the client of the backup has sent nothing for %v", idleTimeout)) })
	defer timer.Stop()
	go opened.receiveRequests(func() { timer.Reset(idleTimeout) })
	results := make(chan error, 1)
	go func() { results <- run(opened) }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return opened.getEndError()
	}
}

func (s *shardStream) getEndError() error {
	return status.Error(codes.Aborted, context.Cause(s.ctx).Error())
}

func (s *shardStream) receiveRequests(onMessage func()) {
	defer close(s.requests)
	for request, err := s.stream.Recv(); err == nil; request, err = s.stream.Recv() {
		if onMessage(); request.Step == meridianv1.BackupStep_BACKUP_STEP_KEEPALIVE {
			continue
		}
		select {
		case s.requests <- request:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *shardStream) receiveStep(expected meridianv1.BackupStep) (*meridianv1.BackupRequest, error) {
	select {
	case request := <-s.requests:
		if request.GetStep() != expected {
			return nil, status.Errorf(codes.InvalidArgument, "step is %v, expected %v", request.GetStep(), expected)
		}
		return request, nil
	case <-s.ctx.Done():
		return nil, s.getEndError()
	}
}

func (s *shardStream) sendReply(reply *meridianv1.BackupReply) error {
	if s.ctx.Err() != nil {
		return s.getEndError()
	}
	return s.stream.Send(reply)
}

func (s *Service) runBackupSteps(stream *shardStream) error {
	request, err := stream.receiveStep(meridianv1.BackupStep_BACKUP_STEP_PREPARE)
	if err != nil {
		return err
	}
	server, err := s.findServer(request.Shard)
	if err != nil {
		return err
	}
	ctx, cancel := server.BindContext(stream.ctx)
	defer cancel()
	backup := server.NewBackup()
	defer backup.Close()
	// A read that hangs delays the return, and must not block the next backup.
	defer context.AfterFunc(ctx, backup.Close)()
	var exported shardserver.ExportedFiles
	steps := []func(reply *meridianv1.BackupReply) error{
		func(*meridianv1.BackupReply) error { return awaitError(ctx, backup.Prepare) },
		func(reply *meridianv1.BackupReply) (err error) {
			reply.Cut, err = awaitCallback(ctx, backup.Cut)
			return err
		},
		func(reply *meridianv1.BackupReply) (err error) {
			if err = awaitError(ctx, backup.Resume); err == nil {
				exported, err = s.exportCheckpoint(ctx, backup)
			}
			if err == nil && request.ListsFiles {
				reply.Files, err = s.listFiles(exported)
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
		if err := stream.sendReply(reply); err != nil {
			return err
		}
		if request, err = stream.receiveStep(request.Step + 1); err != nil {
			return err
		}
	}
	return s.transferFiles(stream, backup, exported, request.OmittedIndexes)
}

// transferFiles sends and verifies the files of exported, apart from those at omittedIndexes.
func (s *Service) transferFiles(stream *shardStream, backup *shardserver.Backup, exported shardserver.ExportedFiles, omittedIndexes []uint32) error {
	isOmitted := map[string]bool{}
	for _, index := range omittedIndexes {
		if int(index) >= len(exported.Files) {
			return status.Errorf(codes.InvalidArgument, "omitted_indexes has %d, expected less than %d", index, len(exported.Files))
		}
		isOmitted[exported.Files[index].Name] = true
	}
	exported.Files = slices.DeleteFunc(slices.Clone(exported.Files), func(file shardserver.ExportedFile) bool { return isOmitted[file.Name] })
	if err := s.sendFiles(exported, stream.sendReply); err != nil {
		return err
	}
	var sizeBytes int64
	for _, file := range exported.Files {
		sizeBytes += file.SizeBytes
	}
	// This follows the transfer, so that it also finds damage that occurred during it.
	return stream.awaitVerification(func() error { return backup.Verify(func(name string) bool { return isOmitted[name] }) }, sizeBytes)
}

// exportCheckpoint lets one of the node's shards write its checkpoint at a time. All of them at once take
// the processors from the players.
func (s *Service) exportCheckpoint(ctx context.Context, backup *shardserver.Backup) (shardserver.ExportedFiles, error) {
	s.exportMutex.Lock()
	defer s.exportMutex.Unlock()
	return awaitCallback(ctx, backup.Export)
}

// sendFiles fails if a file of exported is missing or shorter than listed.
func (s *Service) sendFiles(exported shardserver.ExportedFiles, send func(*meridianv1.BackupReply) error) error {
	for _, listed := range exported.Files {
		var sentBytes int64
		err := readFileParts(s.FS, filepath.Join(exported.Directory, listed.Name), func(data []byte) error {
			sentBytes += int64(len(data))
			return send(&meridianv1.BackupReply{Path: listed.Name, Data: data})
		})
		if err != nil {
			return err
		}
		if sentBytes < listed.SizeBytes {
			return fmt.Errorf("%s has %d bytes, expected %d: the replica was removed", listed.Name, sentBytes, listed.SizeBytes)
		}
	}
	return nil
}

// awaitVerification sends empty replies while verify reads sizeBytes. They keep the client from timing out, so the timeout is here.
func (s *shardStream) awaitVerification(verify func() error, sizeBytes int64) error {
	results := make(chan error, 1)
	go func() { results <- verify() }()
	timeout := stepTimeout + time.Duration(sizeBytes/minVerifiedBytesPerSecond)*time.Second
	for expiry := time.After(timeout); ; {
		select {
		case <-expiry:
			return status.Errorf(codes.DeadlineExceeded, "the verification of %d bytes did not end within %v", sizeBytes, timeout)
		case err := <-results:
			if errors.Is(err, platform.ErrCorrupt) {
				return status.Error(codes.DataLoss, err.Error())
			}
			return err
		case <-time.After(keepaliveInterval):
			if err := s.sendReply(&meridianv1.BackupReply{}); err != nil {
				return err
			}
		}
	}
}
