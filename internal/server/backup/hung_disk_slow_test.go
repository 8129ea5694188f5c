//go:build slow

package backup_test

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestBackupIsRepeatedAfterAReadOfTheLeaderHangs(t *testing.T) {
	old, directory := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	old.mintMoney(1, 77)
	credentials, err := old.LoadCredentials("operator")
	requireNoError(t, err)
	cluster := backup.NewCluster(credentials)
	defer cluster.Close()
	// The reply after that with the cut follows the export. Opening a FIFO without a writer blocks.
	var hasCut bool
	var replacement sync.Once
	requireNoError(t, cluster.EditReplies(old.Addresses(), func(reply *meridianv1.BackupReply) {
		if hasCut && reply.Cut == nil {
			replacement.Do(func() {
				path := listReplicaFiles(t, old.findFirstLeader(), "backup/rows/*")[0]
				if err := errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)); err != nil {
					t.Error(err)
				}
			})
		}
		hasCut = reply.Cut != nil
	}))
	_, err = cluster.BackUp(old.ctx, backup.Options{Directory: directory})
	requireNoError(t, errors.Join(err, old.Stop()))
	restoreCluster(t, directory).assertBalance(1, 77)
}
