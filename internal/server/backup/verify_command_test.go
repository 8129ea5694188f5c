package backup_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestVerifyCommandNamesEachDamagedObject(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	directory, location := c.takeBackup(), c.takeContinuousBackup()
	assertVerified := func(verified string) {
		t.Helper()
		if output, err := runCommand(t, "backup", "verify", verified); err != nil || !strings.Contains(output, "has every action") {
			t.Fatalf("the verification of %s returned %v: %s", verified, err, output)
		}
	}
	assertVerified(directory)
	assertVerified(location)
	for objectDirectory, expected := range map[string]string{"base-parts": "is damaged", "increments": "the object is damaged"} {
		path := filepath.Join(location, c.listObjects(location, objectDirectory)[0].Name)
		flipBit(t, path)
		assertCommandFails(t, expected, "backup", "verify", location)
		flipBit(t, path)
		assertVerified(location)
	}
	tables, err := filepath.Glob(filepath.Join(directory, "shard-1/rows/*.sst"))
	requireNoError(t, err)
	flipBit(t, tables[0])
	assertCommandFails(t, tables[0]+" is damaged", "backup", "verify", directory)
	assertCommandFails(t, "not a complete backup", "backup", "verify", t.TempDir())
}
