//go:build s3

package backup_test

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestBucket(t *testing.T) {
	bucket := clustertest.StartBucket(t)
	t.Run("loss of the cluster", func(t *testing.T) { checkLossOfCluster(t, bucket+"/loss") })
	t.Run("deferred history", func(t *testing.T) { checkDeferredHistory(t, bucket+"/deferred") })
	t.Run("archive", func(t *testing.T) { checkArchivedHistory(t, bucket+"/archived", bucket+"/archive") })
	t.Run("retention", func(t *testing.T) { checkRetention(t, bucket+"/retention") })
}
