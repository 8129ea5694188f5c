package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func (c *testCluster) waitForObjects(location, directory string, minCount int) {
	c.t.Helper()
	c.waitUntil(func() error {
		if count := len(c.listObjects(location, directory)); count < minCount {
			return fmt.Errorf("%s has %d objects, expected %d", directory, count, minCount)
		}
		return nil
	})
}

func restoreLocation(t *testing.T, location string, arguments ...string) *testCluster {
	return startCluster(t, localcluster.Options{RestoreArguments: append([]string{location, "--old-cluster-dead"}, arguments...)})
}

func (c *testCluster) revokeCredential(name string) {
	credentials := c.listCredentials()
	c.run("credential", "revoke", fmt.Sprint(credentials[slices.IndexFunc(credentials, func(listed *meridianv1.Credential) bool { return listed.Name == name })].Id))
}

func TestFollowerNeverWritesToTheMountPointOfItsLocation(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "continuous")
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	requireNoError(t, errors.Join(os.Rename(location, location+"-detached"), os.Mkdir(location, 0o700)))
	old.mintMoney(1, 77)
	// The follower makes several attempts meanwhile.
	time.Sleep(3 * time.Second)
	// The removal fails if the mount point has a file.
	requireNoError(t, errors.Join(os.Remove(location), os.Rename(location+"-detached", location)))
	old.waitUntilRestorable(location)
	follower.stop()
	restoreLocation(t, location).assertBalance(1, 77)

	// The location may be the mount point, or a directory of the share.
	old.restartNodes()
	requireNoError(t, errors.Join(os.RemoveAll(location), os.Mkdir(location, 0o700)))
	for _, exists := range []bool{true, false} {
		assertCommandFails(t, "mount its share", "backup", "--follow", location, "--cluster-dir", old.Directory())
		if err := os.Remove(location); (err == nil) != exists {
			t.Fatalf("the removal of the location returned %v, expected an empty directory: %t", err, exists)
		}
	}

	requireNoError(t, os.MkdirAll(filepath.Join(location, "catalog"), 0o700))
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.stop()
	restoreLocation(t, location).assertBalance(1, 77)
}

func TestFirstFollowerDoesNotWriteToAnEmptyMountPoint(t *testing.T) {
	c, mountPoint := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	location := filepath.Join(mountPoint, "ledger/continuous")
	for _, refused := range []string{mountPoint, location} {
		assertCommandFails(t, "create the directory "+filepath.Join(refused, "catalog"), "backup", "--follow", refused, "--cluster-dir", c.Directory())
	}
	if entries, err := os.ReadDir(mountPoint); err != nil || len(entries) > 0 {
		t.Fatalf("the mount point has %v with error %v, expected nothing", entries, err)
	}
	requireNoError(t, os.MkdirAll(filepath.Join(location, "catalog"), 0o700))
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	follower.stop()
}

// No table lists this mount point, and nothing else tells it from any other directory.
func TestKnownIssueFirstFollowerWritesToAMountPointWithFiles(t *testing.T) {
	c, mountPoint := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	location := filepath.Join(mountPoint, "continuous")
	requireNoError(t, os.WriteFile(filepath.Join(mountPoint, "stray"), nil, 0o600))
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	follower.stop()
	// The mount of the empty share hides the files of the mount point.
	requireNoError(t, errors.Join(os.Rename(mountPoint, filepath.Join(t.TempDir(), "hidden")), os.Mkdir(mountPoint, 0o700)))
	var violation error
	if output, err := runCommand(t, "backup", "verify", "--checksums-only", location); err != nil {
		violation = fmt.Errorf("the command succeeded before its share was mounted, and the share has no backup: %s", output)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestFollowerReportsNoSuccessWithoutItsObjects(t *testing.T) {
	old := startCluster(t, localcluster.Options{ShardCount: 1})
	for _, directory := range []string{"bases", "base-parts", "increments"} {
		location := t.TempDir()
		follower := old.startFollower(location)
		old.waitUntilRestorable(location)
		// The first increment precedes the base.
		objects := old.listObjects(location, directory)
		requireNoError(t, os.Remove(filepath.Join(location, objects[min(1, len(objects)-1)].Name)))
		requireNoError(t, follower.Process.Signal(syscall.SIGTERM))
		if follower.Wait() == nil {
			if output, err := runCommand(t, "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir()); err != nil {
				t.Errorf("the follower succeeded without an object of %s, and the restore failed: %s", directory, output)
			}
		}
	}
}

func TestFollowerTakesBasesWithoutItsConfiguredNode(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	c.startFollower(location, "--base-interval=1s", "--address", c.Addresses()[2])
	c.waitUntilRestorable(location)
	requireNoError(t, c.Nodes()[2].Kill())
	c.waitForObjects(location, "bases", len(c.listObjects(location, "bases"))+2)
}

func TestEachLocationHasItsOwnReaderID(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "continuous")
	runFollower := func() uint64 {
		follower := c.startFollower(location)
		c.waitUntilRestorable(location)
		follower.stop()
		readerID, err := backup.ReadReaderID(c.ctx, location)
		requireNoError(t, err)
		return readerID
	}
	firstID, resumedID := runFollower(), runFollower()
	requireNoError(t, errors.Join(os.RemoveAll(location), os.MkdirAll(filepath.Join(location, "catalog"), 0o700)))
	if otherID := runFollower(); resumedID != firstID || otherID == firstID {
		t.Fatalf("the reader IDs are %d, then %d, and %d for another backup at the same path", firstID, resumedID, otherID)
	}
}

func TestFollowersStartTogetherOnAnEmptyLocation(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	var followers []*followerProcess
	for range 6 {
		followers = append(followers, c.startFollower(location))
	}
	c.waitUntilRestorable(location)
	for _, follower := range followers {
		follower.stop()
	}
}

func TestRestoreUsesTheIntactBases(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	old.mintMoney(1, 70)
	follower := old.startFollower(location, "--base-interval=1s")
	old.waitForObjects(location, "bases", 4)
	old.mintMoney(1, 7)
	follower.stop()
	requireNoError(t, old.Stop())

	bases := old.listObjects(location, "bases")
	getFirstPart := func(index int) string {
		// The names of a base's own parts have its ID.
		paths, err := filepath.Glob(filepath.Join(location, "base-parts", "shared-"+strings.TrimSuffix(filepath.Base(bases[index].Name), "json")+"*"))
		requireNoError(t, err)
		return paths[0]
	}
	flipBit(t, getFirstPart(1))
	requireNoError(t, errors.Join(os.Remove(getFirstPart(2)), os.WriteFile(filepath.Join(location, "bases/Thumbs.db"), nil, 0o600)))
	for _, object := range bases[3:] {
		requireNoError(t, os.Truncate(filepath.Join(location, object.Name), 100))
	}
	restoreLocation(t, location).assertBalance(1, 77)

	// The first base is named after the increment before it.
	var chain, sequence int
	_, err := fmt.Sscanf(bases[0].Name, "bases/%06d-%012d", &chain, &sequence)
	requireNoError(t, errors.Join(err, os.Remove(filepath.Join(location, fmt.Sprintf("increments/%06d-%012d", chain, sequence+1)))))
	output, _ := runCommand(t, "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir())
	advice := regexp.MustCompile(`--until \S+Z`).FindString(output)
	if advice == "" {
		t.Fatalf("the restore printed %q, expected a time for --until", output)
	}
	restoreLocation(t, location, strings.Fields(advice)...).assertBalance(1, 70)
}

func TestRestoreToATimeHasTheCredentialsOfThatTime(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	create := func(name string) {
		old.run("credential", "create", name, "--role=service", "--output", filepath.Join(t.TempDir(), "created.json"))
	}
	create("revoked-before")
	create("revoked-after")
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.stop()
	old.revokeCredential("revoked-before")
	create("created-before")
	untilTime := time.Now().UnixNano()
	old.revokeCredential("revoked-after")
	create("created-after")
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.stop()

	paths, err := filepath.Glob(filepath.Join(restoreLocation(t, location, formatUntil(untilTime)).Directory(), "restored-credentials/*"))
	for index, path := range paths {
		paths[index] = filepath.Base(path)
	}
	if expected := []string{"created-before.json", "revoked-after.json"}; err != nil || !slices.Equal(paths, expected) {
		t.Fatalf("the restored credentials are %v with error %v, expected %v", paths, err, expected)
	}
}

func TestFeedRefusesPositionsOfAnAbandonedRestore(t *testing.T) {
	original := startCluster(t, localcluster.Options{ShardCount: 1})
	kept := original.commitAndListPositions()
	abandoned := restoreCluster(t, original.takeBackup())
	// The last two positions are times alone.
	lost := abandoned.commitAndListPositions()[:3]
	requireNoError(t, abandoned.Stop())
	original.assertPositions(kept, lost)
	restoreCluster(t, original.takeBackup()).assertPositions(kept, lost)
}

func TestRestoreOmitsTheEntriesThatDependOnAMissingShard(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 3}), t.TempDir()
	stopLoad := old.startLoad()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	outageTime := time.Now().UnixNano()
	old.waitUntilRestorable(location)
	old.waitUntilRestorable(location)
	follower.stop()
	actions := stopLoad()
	requireNoError(t, old.Stop())

	requireNoError(t, backup.RemoveShardEntries(t.Context(), location, 2, outageTime))
	restored, manifest := restoreContinuous(t, location, "--old-cluster-dead")
	restored.assertCut(manifest, actions)
}
