package backup_test

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestBackupRecordsTheClusterVersionAndRefusesEarlierReleases(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 2})
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	takeBackup := func(editReply func(*meridianv1.BackupReply)) (*meridianv1.BackupManifest, error) {
		cluster := backup.NewCluster(credentials)
		defer cluster.Close()
		requireNoError(t, cluster.EditReplies(c.Addresses(), editReply))
		return cluster.BackUp(c.ctx, backup.Options{Directory: t.TempDir()})
	}
	manifest, err := takeBackup(func(*meridianv1.BackupReply) {})
	requireNoError(t, err)
	if manifest.Shards[0].Cut.ClusterVersion != uint32(clusterversion.Latest) || manifest.FormatVersion != clusterversion.Latest.Formats().Backup {
		t.Fatalf("the manifest is %v, expected the formats of cluster version %d", manifest, clusterversion.Latest)
	}
	_, err = takeBackup(func(reply *meridianv1.BackupReply) {
		if reply.Cut.GetShard() == 2 {
			reply.Cut.ClusterVersion = 0
		}
	})
	if err == nil || !strings.Contains(err.Error(), "an earlier release") {
		t.Fatalf("the backup of a node without a cluster version returned %v, expected a refusal", err)
	}
}
