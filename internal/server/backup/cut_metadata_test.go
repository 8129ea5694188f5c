package backup_test

import (
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func hasValidCredential(manifest *meridianv1.BackupManifest, name string) bool {
	return slices.ContainsFunc(manifest.Credentials, func(listed *meridianv1.Credential) bool { return listed.Name == name && !listed.Revoked })
}

func (c *testCluster) takeContinuousBackup() (location string) {
	location = c.t.TempDir()
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	follower.stop()
	return location
}

// runRestore returns the replayed manifest and the output of `meridian restore`. It starts no node.
func runRestore(t *testing.T, arguments ...string) (*meridianv1.BackupManifest, string) {
	t.Helper()
	directory := t.TempDir()
	output, err := runCommand(t, append([]string{"restore", "--cluster-dir", directory}, arguments...)...)
	if err != nil {
		t.Fatalf("meridian restore %v: %v: %s", arguments, err, output)
	}
	replayed, err := backup.Open(filepath.Join(directory, "backup"))
	requireNoError(t, err)
	return replayed.Manifest, output
}

// backUpWithPause takes a backup, and calls duringPause before that receives the reply with replyNumber, counted from 1.
func (c *testCluster) backUpWithPause(replyNumber int32, duringPause func()) *meridianv1.BackupManifest {
	credentials, err := c.LoadCredentials("operator")
	requireNoError(c.t, err)
	cluster := backup.NewCluster(credentials)
	defer cluster.Close()
	paused, resumed, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var replyCount atomic.Int32
	requireNoError(c.t, cluster.EditReplies(c.Addresses(), func(*meridianv1.BackupReply) {
		if replyCount.Add(1) == replyNumber {
			close(paused)
			<-resumed
		}
	}))
	directory := c.t.TempDir()
	go func() {
		_, err := cluster.BackUp(c.ctx, backup.Options{Directory: directory})
		results <- err
	}()
	select {
	case <-paused:
	case err := <-results:
		c.t.Fatalf("BackUp returned %v before reply %d", err, replyNumber)
	}
	duringPause()
	close(resumed)
	requireNoError(c.t, <-results)
	written, err := backup.Open(directory)
	requireNoError(c.t, err)
	return written.Manifest
}

func TestBackupHasARevocationDuringItsPrepareStep(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.run("credential", "create", "stolen", "--role=service", "--output", filepath.Join(t.TempDir(), "created.json"))
	manifest := c.backUpWithPause(1, func() {
		c.revokeCredential("stolen")
		c.waitUntilAllNodesListARevocation()
	})
	if hasValidCredential(manifest, "stolen") || len(manifest.Credentials) == 0 {
		t.Fatalf("the credentials are %v, expected stolen to be revoked", manifest.Credentials)
	}
}

func TestRestoreToTheCutOfABaseHasTheCredentialsOfThatTime(t *testing.T) {
	location := startCluster(t, localcluster.Options{ShardCount: 1}).takeContinuousBackup()
	var cutTime int64
	earlier := new(meridianv1.CredentialList)
	requireNoError(t, backup.EditNewestBase(t.Context(), location, func(manifest *meridianv1.BackupManifest) {
		cutTime = manifest.Shards[0].Cut.Time
		newCredential := func(id uint64, name string, createTime, revokeTime int64) *meridianv1.Credential {
			return &meridianv1.Credential{Id: id, Name: name, Role: meridianv1.Role_ROLE_READER, CreateTime: createTime, Revoked: revokeTime > 0, RevokeTime: revokeTime}
		}
		earlier.Credentials = append(slices.Clone(manifest.Credentials), newCredential(1, "revoked-before", cutTime-2, 0))
		manifest.Credentials = append(manifest.Credentials,
			newCredential(1, "revoked-before", cutTime-2, cutTime-1), newCredential(2, "created-before", cutTime-1, 0),
			newCredential(3, "revoked-after", cutTime-1, cutTime+1), newCredential(4, "created-after", cutTime+1, 0))
	}))
	for _, listed := range []*meridianv1.CredentialList{nil, earlier} {
		requireNoError(t, backup.ReplaceIncrements(t.Context(), location, listed))
		manifest, _ := runRestore(t, location, "--old-cluster-dead", formatUntil(cutTime))
		for name, expected := range map[string]bool{"revoked-before": false, "created-before": true, "revoked-after": true, "created-after": false} {
			if actual := hasValidCredential(manifest, name); actual != expected {
				t.Errorf("with an earlier list: %v, %s is valid: %v, expected %v", listed != nil, name, actual, expected)
			}
		}
		if manifest, _ = runRestore(t, location, "--old-cluster-dead"); hasValidCredential(manifest, "revoked-before") {
			t.Errorf("with an earlier list: %v, revoked-before is valid without --until", listed != nil)
		}
	}
}

func TestReplayedCutIgnoresTheClockOfTheBackupMachine(t *testing.T) {
	location := startCluster(t, localcluster.Options{ShardCount: 1}).takeContinuousBackup()
	expected, _ := runRestore(t, location, "--old-cluster-dead")
	requireNoError(t, backup.EditNewestBase(t.Context(), location, func(manifest *meridianv1.BackupManifest) {
		manifest.CompleteTime += int64(time.Hour)
		manifest.EndTime += int64(time.Hour)
	}))
	if actual, _ := runRestore(t, location, "--old-cluster-dead"); actual.CompleteTime != expected.CompleteTime || actual.EndTime != expected.EndTime {
		t.Fatalf("the cut is from %d to %d, expected %d to %d", actual.CompleteTime, actual.EndTime, expected.CompleteTime, expected.EndTime)
	}
}

func TestRestoreWarnsOfASealedContinuousBackupOfAnEarlierRelease(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	unsealed := c.takeContinuousBackup()
	status, err := c.GetStatus(c.ctx)
	requireNoError(t, err)
	c.run("seal", "--cluster-id", status.ClusterId)
	sealed := c.takeContinuousBackup()
	for _, location := range []string{unsealed, sealed} {
		for _, version := range []uint32{2, 1} {
			requireNoError(t, backup.EditNewestBase(c.ctx, location, func(manifest *meridianv1.BackupManifest) { manifest.FormatVersion = version }))
			_, output := runRestore(t, location, "--old-cluster-dead")
			if expected := location == sealed && version == 1; strings.Contains(output, "undecided") != expected {
				t.Errorf("with a base of format version %d, expected a warning: %v, in:\n%s", version, expected, output)
			}
		}
	}
}

func TestBackupHasNoCredentialCreatedAfterItsCut(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	const resumeReplyNumber = 3
	manifest := c.backUpWithPause(resumeReplyNumber, func() {
		c.run("credential", "create", "later", "--role=service", "--output", filepath.Join(t.TempDir(), "created.json"))
	})
	if hasValidCredential(manifest, "later") || len(manifest.Credentials) == 0 {
		t.Fatalf("the credentials are %v, expected only those from before the cut", manifest.Credentials)
	}
}

func TestUntilNamesATimeAfterTheLastListing(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	for _, name := range []string{"kept", "stolen"} {
		c.run("credential", "create", name, "--role=service", "--output", filepath.Join(t.TempDir(), "created.json"))
	}
	follower := c.startFollower(location)
	c.waitUntilRestorable(location)
	listingTime := time.Now().UnixNano()
	c.revokeCredential("stolen")
	untilTime := c.waitUntilRestorable(location)
	follower.stop()
	requireNoError(t, backup.RemoveCredentialLists(c.ctx, location, listingTime))
	manifest, output := runRestore(t, location, "--old-cluster-dead", formatUntil(untilTime))
	if hasValidCredential(manifest, "stolen") || !hasValidCredential(manifest, "kept") || !strings.Contains(output, "could not list the credentials") {
		t.Fatalf("the credentials are %v, expected kept without stolen, and a warning in:\n%s", manifest.Credentials, output)
	}
}
