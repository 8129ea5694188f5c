package backup_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestRestoreRecreatesCredentials(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	create := func(arguments ...string) {
		old.run(append([]string{"credential", "create", "--output", filepath.Join(t.TempDir(), "created.json")}, arguments...)...)
	}
	create("zone", "--role=instance", "--locations=10-19", "--money-quota=0", "--item-quota=50", "--lifetime=100h", "--accounts=100-199", "--mint-item-types=5")
	old.run("credential", "create", "stolen", "--role=operator", "--output", filepath.Join(old.Directory(), "stolen.json"))
	create("expired", "--role=reader", "--lifetime=1ms")
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	create("zone", "--role=instance", "--locations=20-29")
	scopes := old.listCredentials()
	old.run("credential", "revoke", fmt.Sprint(scopes[slices.IndexFunc(scopes, func(scope *meridianv1.Credential) bool { return scope.Name == "stolen" })].Id))
	old.waitUntilAllNodesListARevocation()
	follower.stop()
	expected := describeScopes(old.listCredentials())

	for _, source := range []string{location, old.takeBackup()} {
		restored := restoreCluster(t, source)
		if actual := describeScopes(restored.listCredentials()); !slices.Equal(actual, expected) {
			t.Fatalf("the credentials are %q, expected %q", actual, expected)
		}
		paths, _ := filepath.Glob(filepath.Join(restored.Directory(), "restored-credentials", "*"))
		if len(paths) != 2 || !strings.HasPrefix(filepath.Base(paths[0]), "zone+") || filepath.Base(paths[1]) != "zone.json" {
			t.Fatalf("the restore wrote %v, expected only the two of zone", paths)
		}
		credentials, err := client.LoadCredentials(filepath.Join(restored.Directory(), "restored-credentials", "zone.json"))
		requireNoError(t, err)
		credentials.Addresses = restored.Addresses()
		instance, err := client.Dial(restored.ctx, client.Options{Credentials: credentials})
		requireNoError(t, err)
		_, err = instance.OpenSession(restored.ctx, client.SessionOptions{Location: 15, Timeout: time.Minute})
		requireNoError(t, err)
		if _, err := instance.OpenSession(restored.ctx, client.SessionOptions{Location: 25, Timeout: time.Minute}); client.GetCode(err) != meridianv1.Code_CODE_PERMISSION_DENIED {
			t.Fatalf("a session outside the credential's locations returned %v, expected CODE_PERMISSION_DENIED", err)
		}
		if _, err := instance.Resolve(restored.ctx, 200, client.NewRequestID()); client.GetCode(err) != meridianv1.Code_CODE_PERMISSION_DENIED {
			t.Fatalf("a request outside the credential's accounts returned %v, expected CODE_PERMISSION_DENIED", err)
		}
		instance.Close()
		for _, name := range []string{"service.json", "stolen.json"} {
			oldCredentials, err := client.LoadCredentials(filepath.Join(old.Directory(), name))
			requireNoError(t, err)
			credentials.Token = oldCredentials.Token
			if _, err := client.Dial(restored.ctx, client.Options{Credentials: credentials}); client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
				t.Fatalf("the old token of %s returned %v, expected CODE_UNAUTHENTICATED", name, err)
			}
		}
		requireNoError(t, restored.Stop())
	}
}

func (c *testCluster) listCredentials() []*meridianv1.Credential {
	list := new(meridianv1.CredentialList)
	requireNoError(c.t, protojson.Unmarshal([]byte(c.run("credential", "list", "--json")), list))
	return list.Credentials
}

func describeScopes(credentials []*meridianv1.Credential) (scopes []string) {
	for _, credential := range credentials {
		scope := credential.CloneVT()
		if scope.Role == meridianv1.Role_ROLE_JOIN {
			scope.Id, scope.CreateTime = 0, 0
		}
		scopes = append(scopes, scope.String())
	}
	slices.Sort(scopes)
	return scopes
}

func (c *testCluster) waitUntilAllNodesListARevocation() {
	c.waitUntil(func() error {
		for _, address := range c.Addresses() {
			if output, _ := runCommand(c.t, "credential", "list", "--cluster-dir", c.Directory(), "--address", address); !strings.Contains(output, "revoked") {
				return fmt.Errorf("%s lists %s", address, output)
			}
		}
		return nil
	})
}

func TestRestoredClusterReleasesTheQuotaSharesOfTheOldNodes(t *testing.T) {
	mintMoney := func(c *testCluster, credentialPath string) error {
		credentials, err := client.LoadCredentials(filepath.Join(c.Directory(), credentialPath))
		requireNoError(t, err)
		credentials.Addresses = c.Addresses()
		shop, err := client.Dial(c.ctx, client.Options{Credentials: credentials})
		requireNoError(t, err)
		defer shop.Close()
		_, err = shop.Call(c.ctx, client.NewTransaction(client.Party{Account: 1}, "sale").MintMoney(1, 1, 900).Request())
		return err
	}
	old := startCluster(t, localcluster.Options{ShardCount: 2})
	old.run("credential", "create", "shop", "--role=service", "--money-quota=1000", "--output", filepath.Join(old.Directory(), "shop.json"))
	requireNoError(t, mintMoney(old, "shop.json"))
	directory := old.takeBackup()
	requireNoError(t, old.Stop())
	restored := restoreCluster(t, directory)
	// After the audit every shard has a leader and has committed an entry, so the mint needs no retry.
	restored.run("audit")
	requireNoError(t, mintMoney(restored, "restored-credentials/shop.json"))
	if err := mintMoney(restored, "restored-credentials/shop.json"); client.GetCode(err) != meridianv1.Code_CODE_QUOTA_EXCEEDED {
		t.Fatalf("a second mint of 900 under a quota of 1000 returned %v, expected CODE_QUOTA_EXCEEDED", err)
	}
}
