package backup_test

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestBackupOfNodesOfAnEarlierReleaseIsNotLabelledAsVerifiedByThem(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 2})
	c.mintMoney(1, 77)
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	takeBackup := func(editReply func(*meridianv1.BackupReply)) (*meridianv1.BackupManifest, error) {
		cluster := backup.NewCluster(credentials)
		defer cluster.Close()
		requireNoError(t, cluster.EditReplies(c.Addresses(), editReply))
		return cluster.BackUp(c.ctx, backup.Options{Directory: t.TempDir()})
	}
	eraseVersion := func(reply *meridianv1.BackupReply) {
		if reply.Cut.GetShard() == 2 {
			reply.Cut.NodeFormatVersion = 0
		}
	}
	for expected, editReply := range map[uint32]func(*meridianv1.BackupReply){1: eraseVersion, 2: func(*meridianv1.BackupReply) {}} {
		if manifest, err := takeBackup(editReply); err != nil || manifest.FormatVersion != expected {
			t.Fatalf("format version %d with error %v, expected %d", manifest.GetFormatVersion(), err, expected)
		}
	}
	_, err = takeBackup(func(reply *meridianv1.BackupReply) {
		if eraseVersion(reply); strings.HasSuffix(reply.Path, ".sst") && len(reply.Data) > 0 {
			reply.Data[0] ^= 1
		}
	})
	if err == nil || !strings.Contains(err.Error(), "was damaged on the node") {
		t.Fatalf("the backup of a damaged table returned %v, expected an error that names the damage", err)
	}
}
