package backup_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func (c *testCluster) mintMoney(account uint64, amount int64) {
	c.t.Helper()
	_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: account}, "fund").MintMoney(account, 1, amount).Request())
	requireNoError(c.t, err)
}

func (c *testCluster) assertBalance(account uint64, expected int64) {
	c.t.Helper()
	if balance, err := c.ledger.GetBalance(c.ctx, account, 1); err != nil || balance != expected {
		c.t.Fatalf("account %d has balance %d with error %v, expected %d", account, balance, err, expected)
	}
}

// findFirstLeader returns the node that leads the first shard once the cluster has settled.
func (c *testCluster) findFirstLeader() *localcluster.Node {
	status, err := c.WaitUntilSettled(c.ctx)
	requireNoError(c.t, err)
	return c.FindNode(status, status.Shards[0].Leader)
}

// listReplicaFiles returns the paths that match pattern in the replica of shard 1 on node.
func listReplicaFiles(t *testing.T, node *localcluster.Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no file %s: %v", node.Name, pattern, err)
	}
	return paths
}

// flipBit damages the first block of the file at path in place.
func flipBit(t *testing.T, path string) {
	const offset = 20
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(t, err)
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	requireNoError(t, err)
	value[0] ^= 1
	_, err = file.WriteAt(value, offset)
	requireNoError(t, errors.Join(err, file.Close()))
}

func TestBackupCopiesNoDamagedFile(t *testing.T) {
	for name, pattern := range map[string]string{"table": "rows/*.sst", "history": "history/*.seg*"} {
		t.Run(name, func(t *testing.T) {
			old := startCluster(t, localcluster.Options{ShardCount: 1})
			leader := old.findFirstLeader()
			for range 77 {
				_, err := old.ledger.Call(old.ctx, client.NewTransaction(client.Party{Account: 1}, "fund").SetMetadata(make([]byte, 800)).MintMoney(1, 1, 1).Request())
				requireNoError(t, err)
			}
			// A backup makes the leader write its files.
			old.takeBackup()
			flipBit(t, listReplicaFiles(t, leader, pattern)[0])
			directory := filepath.Join(t.TempDir(), "backup")
			// On a busy machine, the command may give up before another replica leads.
			old.waitUntil(func() error {
				_, err := runCommand(t, "backup", directory, "--cluster-dir", old.Directory())
				if err != nil {
					requireNoError(t, os.RemoveAll(directory))
				}
				return err
			})
			requireNoError(t, old.Stop())
			restored := restoreCluster(t, directory)
			restored.assertBalance(1, 77)
			restored.run("audit")
		})
	}
}

// exportFirstShard takes the steps before the transfer on leader, with credentials.
func (c *testCluster) exportFirstShard(leader *localcluster.Node, credentials *client.Credentials) meridianv1.Backups_BackUpShardClient {
	connection, err := credentials.DialGRPC(c.Addresses()[slices.Index(c.Nodes(), leader)])
	requireNoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	stream, err := meridianv1.NewBackupsClient(connection).BackUpShard(c.ctx)
	requireNoError(c.t, err)
	for step := meridianv1.BackupStep_BACKUP_STEP_PREPARE; step < meridianv1.BackupStep_BACKUP_STEP_TRANSFER; step++ {
		requireNoError(c.t, stream.Send(&meridianv1.BackupRequest{Shard: 1, Step: step}))
		_, err := stream.Recv()
		requireNoError(c.t, err)
	}
	return stream
}

func TestTransferFailsIfItsFilesAreDeleted(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	leader := c.findFirstLeader()
	stream := c.exportFirstShard(leader, credentials)
	// The removal of a replica deletes all files before any directory.
	for _, path := range listReplicaFiles(t, leader, "backup/rows/*") {
		requireNoError(t, os.Remove(path))
	}
	for err = stream.Send(&meridianv1.BackupRequest{Shard: 1, Step: meridianv1.BackupStep_BACKUP_STEP_TRANSFER}); err == nil; {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		t.Fatal("the transfer succeeded without the rows")
	}
}

func TestRevocationEndsABackupStream(t *testing.T) {
	c, path := startCluster(t, localcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "stolen.json")
	c.run("credential", "create", "stolen", "--role=operator", "--output", path)
	credentials, err := client.LoadCredentials(path)
	requireNoError(t, err)
	stream := c.exportFirstShard(c.findFirstLeader(), credentials)
	c.revokeCredential("stolen")
	c.waitUntil(func() error {
		for _, address := range c.Addresses() {
			if _, err := runCommand(t, "credential", "list", "--credentials", path, "--address", address); err == nil {
				return fmt.Errorf("%s accepts the credential", address)
			}
		}
		return nil
	})
	// Recv reports the failure of a Send.
	_ = stream.Send(&meridianv1.BackupRequest{Shard: 1, Step: meridianv1.BackupStep_BACKUP_STEP_TRANSFER})
	if reply, err := stream.Recv(); err == nil {
		t.Fatalf("a revoked credential received the file %s", reply.Path)
	}
}

// editStoredBackup returns a copy of the first release's backup, after change has altered its second shard.
func editStoredBackup(t *testing.T, change func(shardDirectory string, shard *meridianv1.ShardBackup)) string {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(storedBackupDirectory)))
	opened, err := backup.Open(directory)
	requireNoError(t, err)
	change(filepath.Join(directory, "shard-2"), opened.Manifest.Shards[1])
	encoded, err := protojson.Marshal(opened.Manifest)
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "manifest.json"), encoded, 0o600)))
	return directory
}

func TestRestoreRefusesABackupWithoutRows(t *testing.T) {
	directory := editStoredBackup(t, func(_ string, shard *meridianv1.ShardBackup) {
		shard.Files = slices.DeleteFunc(shard.Files, func(file *meridianv1.BackupFile) bool { return strings.HasPrefix(file.Path, "rows/") })
	})
	assertCommandFails(t, "no rows of shard 2", "restore", directory, "--old-cluster-dead", "--cluster-dir", t.TempDir())
}

func TestRestoreRefusesAnOldBackupOfDamagedFiles(t *testing.T) {
	for _, suffix := range []string{".sst", ".segment"} {
		directory := editStoredBackup(t, func(shardDirectory string, shard *meridianv1.ShardBackup) {
			file := shard.Files[slices.IndexFunc(shard.Files, func(file *meridianv1.BackupFile) bool { return strings.HasSuffix(file.Path, suffix) })]
			flipBit(t, filepath.Join(shardDirectory, file.Path))
			content, err := os.ReadFile(filepath.Join(shardDirectory, file.Path))
			requireNoError(t, err)
			file.Sha256 = fmt.Sprintf("%x", sha256.Sum256(content))
		})
		assertCommandFails(t, "shard-2 was damaged", "restore", directory, "--old-cluster-dead", "--cluster-dir", t.TempDir())
	}
}

func TestIsolatedNodeStopsNoBackup(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1, EnableProxies: true}), t.TempDir()
	leader := c.findFirstLeader()
	index := slices.IndexFunc(c.Nodes(), func(node *localcluster.Node) bool { return node != leader })
	requireNoError(t, c.Nodes()[index].Isolate())
	addressArgument := "--address=" + c.Addresses()[index]
	if output, err := runCommand(t, "backup", t.TempDir(), "--cluster-dir", c.Directory(), addressArgument); err != nil {
		t.Fatalf("a backup through an isolated node failed: %v: %s", err, output)
	}
	follower := c.startFollower(location, addressArgument)
	c.waitUntilRestorable(location)
	follower.stop()
}

func TestRestoredReplicaIsRebuiltWithoutTheBackup(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(storedBackupDirectory)))
	c := restoreCluster(t, directory)
	c.mintMoney(1, 77)
	leader := c.findFirstLeader()
	requireNoError(t, errors.Join(os.RemoveAll(directory), leader.Stop()))
	requireNoError(t, os.RemoveAll(listReplicaFiles(t, leader, "")[0]))
	requireNoError(t, leader.Restart())
	_, err := c.WaitUntilSettled(c.ctx)
	requireNoError(t, err)
	c.assertBalance(1, 77)
}
