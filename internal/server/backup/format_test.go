package backup_test

import (
	"flag"
	"os"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/verify/storeddata"
)

const (
	storedBackupDirectory = "testdata/version1"
	storedExchangesPath   = "testdata/exchanges-version1.gob.gz"
)

var shouldWriteBackup = flag.Bool("write-backup", false, "replace "+storedBackupDirectory+" with a backup by this build")

func (c *testCluster) executeRequest(request *meridianv1.Request) *meridianv1.Response {
	response, err := c.ledger.Call(c.ctx, request)
	if response == nil {
		c.t.Fatalf("request %v: %v", request, err)
	}
	return response
}

func writeStoredBackup(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 2})
	scenario := storeddata.Scenario{Execute: c.executeRequest, Sleep: time.Sleep, Base: 2000}
	scenario.RunServiceActions()
	// The reads after the actions show that a repeated action changes nothing.
	requests := append(append(scenario.ListReads(), scenario.Actions...), scenario.ListReads()...)
	exchanges, err := storeddata.RecordExchanges(c.executeRequest, requests)
	requireNoError(t, err)
	requireNoError(t, storeddata.Save(storedExchangesPath, exchanges))
	requireNoError(t, os.RemoveAll(storedBackupDirectory))
	c.run("backup", storedBackupDirectory)
}

// The stored backup has the formats of the manifest, the shard state, the rows and the history. A change that
// makes this test fail also makes users' backups and data directories unreadable.
func TestBackupOfFormatVersion1IsRestored(t *testing.T) {
	if *shouldWriteBackup {
		writeStoredBackup(t)
	}
	var exchanges []storeddata.Exchange
	requireNoError(t, storeddata.Load(storedExchangesPath, &exchanges))
	c := startCluster(t, localcluster.Options{RestoreArguments: []string{storedBackupDirectory, "--old-cluster-dead"}})
	requireNoError(t, storeddata.CheckExchanges(c.executeRequest, exchanges))
	c.run("audit")
}
