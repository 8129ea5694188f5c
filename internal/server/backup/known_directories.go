package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/durable"
)

// A command cannot tell a new directory from the mount point of an unmounted share, so the nodes record the paths that have had a
// continuous backup of their cluster. See journal/bugs/backup-started-on-unmounted-share.md.

// knownDirectoriesName is a directory in a node's data directory, with an empty file for each such path.
const knownDirectoriesName = "backup-directories"

func (s *Service) getKnownDirectoryPath(directory string) string {
	return filepath.Join(s.DataDirectory, knownDirectoriesName, fmt.Sprintf("%x", sha256.Sum256([]byte(directory))))
}

func (s *Service) recordDirectory(directory string) error {
	path := s.getKnownDirectoryPath(directory)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, nil)
}

// FindBackupDirectory implements meridianv1.BackupsServer.
func (s *Service) FindBackupDirectory(_ context.Context, request *meridianv1.FindBackupDirectoryRequest) (*meridianv1.FindBackupDirectoryResponse, error) {
	_, err := os.Stat(s.getKnownDirectoryPath(request.Directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &meridianv1.FindBackupDirectoryResponse{IsKnown: err == nil}, nil
}

// verifyDirectoryIsNew returns nil if most of nodes answer, and none knows the absolute path directory, which has no backup.
func verifyDirectoryIsNew(ctx context.Context, nodes []node, directory string) error {
	err := retryAttempt(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, positionTimeout)
		defer cancel()
		var calls sync.WaitGroup
		var isKnown atomic.Bool
		var answerCount atomic.Int64
		callErrors := make([]error, len(nodes))
		for index, asked := range nodes {
			calls.Go(func() {
				response, err := asked.client.FindBackupDirectory(ctx, &meridianv1.FindBackupDirectoryRequest{Directory: directory})
				// An earlier release has recorded nothing.
				if err != nil && status.Code(err) != codes.Unimplemented {
					callErrors[index] = err
					return
				}
				answerCount.Add(1)
				isKnown.CompareAndSwap(false, response.GetIsKnown())
			})
		}
		switch calls.Wait(); {
		case isKnown.Load():
			return permanentError{errors.New("the cluster has had a continuous backup at that path: mount its share")}
		case 2*answerCount.Load() <= int64(len(nodes)):
			return fmt.Errorf("only %d of %d nodes say whether it is new or an unmounted share: %w", answerCount.Load(), len(nodes), cmp.Or(callErrors...))
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%s has no backup, and %w; to start a new backup there, create the directory %s", directory, err, filepath.Join(directory, catalogDirectory))
	}
	return nil
}
