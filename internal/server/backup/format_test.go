package backup_test

import (
	"errors"
	"flag"
	"os"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/verify/storeddata"
)

// storedBackupDirectory holds the backup of the first release.
const storedBackupDirectory = "testdata/version1"

// storedRelease names what one release wrote. continuousDirectory is empty if it had no continuous backup.
type storedRelease struct{ backupDirectory, continuousDirectory, exchangesPath string }

var storedReleases = []storedRelease{
	{storedBackupDirectory, "", "testdata/exchanges-version1.gob.gz"},
	{"testdata/a3c38c8", "testdata/continuous-a3c38c8", "testdata/exchanges-a3c38c8.gob.gz"},
	{"testdata/6d71639", "testdata/continuous-6d71639", "testdata/exchanges-6d71639.gob.gz"},
	{"testdata/3ff4562", "testdata/continuous-3ff4562", "testdata/exchanges-3ff4562.gob.gz"},
	{"testdata/1093685", "testdata/continuous-1093685", "testdata/exchanges-1093685.gob.gz"},
	{"testdata/57a4dd7e", "testdata/continuous-57a4dd7e", "testdata/exchanges-57a4dd7e.gob.gz"},
}

var shouldWriteBackup = flag.Bool("write-backup", false, "replace the last of storedReleases with backups by this build")

func (c *testCluster) executeRequest(request *meridianv1.Request) *meridianv1.Response {
	response, err := c.ledger.Call(c.ctx, request)
	if response == nil {
		c.t.Fatalf("request %v: %v", request, err)
	}
	return response
}

// writeStoredBackups leaves half of the scenario's accounts in the base of the continuous backup, and half in its increments.
func writeStoredBackups(t *testing.T, release storedRelease) {
	requireNoError(t, errors.Join(os.RemoveAll(release.backupDirectory), os.RemoveAll(release.continuousDirectory)))
	c := startCluster(t, localcluster.Options{ShardCount: 2})
	exchanges := c.recordScenario(2000)
	follower := c.startFollower(release.continuousDirectory)
	c.waitUntilRestorable(release.continuousDirectory)
	exchanges = append(exchanges, c.recordScenario(3000)...)
	c.waitUntilRestorable(release.continuousDirectory)
	follower.stop()
	requireNoError(t, storeddata.Save(release.exchangesPath, exchanges))
	c.run("backup", release.backupDirectory)
}

func (c *testCluster) recordScenario(base uint64) []storeddata.Exchange {
	scenario := storeddata.Scenario{Execute: c.executeRequest, Sleep: time.Sleep, Base: base}
	scenario.RunServiceActions()
	// The reads after the actions show that a repeated action changes nothing.
	requests := append(append(scenario.ListReads(), scenario.Actions...), scenario.ListReads()...)
	exchanges, err := storeddata.RecordExchanges(c.executeRequest, requests)
	requireNoError(c.t, err)
	return exchanges
}

// The stored backup has the formats of the manifest, the shard state, the rows and the history. A change that
// makes this test fail also makes users' backups and data directories unreadable.
func TestBackupsOfEachReleaseAreRestored(t *testing.T) {
	if *shouldWriteBackup {
		writeStoredBackups(t, storedReleases[len(storedReleases)-1])
	}
	for _, release := range storedReleases {
		var exchanges []storeddata.Exchange
		requireNoError(t, storeddata.Load(release.exchangesPath, &exchanges))
		for _, directory := range []string{release.backupDirectory, release.continuousDirectory} {
			if directory == "" {
				continue
			}
			t.Run(directory, func(t *testing.T) {
				c := startCluster(t, localcluster.Options{RestoreArguments: []string{directory, "--old-cluster-dead"}})
				requireNoError(t, storeddata.CheckExchanges(c.executeRequest, exchanges))
				c.run("audit")
			})
		}
	}
}
