package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// manifestFaultStore injects faults into the writes of manifests and into deletions.
type manifestFaultStore struct {
	archive.Store
	refusesManifest, losesReply, refusesDeletion bool
}

func (s *manifestFaultStore) CreateObject(name string, content []byte) error {
	switch isManifest := strings.HasPrefix(name, "bases/"); {
	case isManifest && s.refusesManifest:
		return syscall.ENOSPC
	case isManifest && s.losesReply:
		return errors.Join(s.Store.CreateObject(name, content), syscall.ECONNRESET)
	}
	return s.Store.CreateObject(name, content)
}

func (s *manifestFaultStore) DeleteObject(name string) error {
	if s.refusesDeletion {
		return syscall.ECONNRESET
	}
	return s.Store.DeleteObject(name)
}

func TestFailedBaseKeepsItsPartsOnlyIfItsManifestExists(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	cluster, store := backup.NewCluster(credentials), new(manifestFaultStore)
	defer cluster.Close()
	directoryStore, err := archive.OpenStore(c.ctx, location)
	requireNoError(t, err)
	takeBase := backup.NewBaseTaker(c.ctx, cluster, store)
	// Each base has one part.
	for _, step := range []struct {
		faults            manifestFaultStore
		expectedPartCount int
	}{
		{manifestFaultStore{refusesManifest: true}, 0},
		{manifestFaultStore{refusesManifest: true, refusesDeletion: true}, 1},
		{manifestFaultStore{}, 1},
		{manifestFaultStore{losesReply: true}, 2},
		{manifestFaultStore{}, 3},
	} {
		*store = step.faults
		store.Store = directoryStore
		isComplete := takeBase()
		if count := len(c.listObjects(location, "base-parts")); count != step.expectedPartCount || isComplete != (step.faults == manifestFaultStore{}) {
			t.Fatalf("%+v: %d parts with isComplete = %t, expected %d", step.faults, count, isComplete, step.expectedPartCount)
		}
	}
}

// lateManifestStore fails the write of the first manifest with a timeout. completeWrite then creates that manifest.
type lateManifestStore struct {
	archive.Store
	completeWrite func() error
}

func (s *lateManifestStore) CreateObject(name string, content []byte) error {
	if s.completeWrite != nil || !strings.HasPrefix(name, "bases/") {
		return s.Store.CreateObject(name, content)
	}
	s.completeWrite = func() error { return s.Store.CreateObject(name, content) }
	return context.DeadlineExceeded
}

func TestBaseKeepsItsPartsIfItsManifestIsCreatedAfterATimeout(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	cluster, store := backup.NewCluster(credentials), new(lateManifestStore)
	defer cluster.Close()
	store.Store, err = archive.OpenStore(c.ctx, location)
	requireNoError(t, err)
	takeBase := backup.NewBaseTaker(c.ctx, cluster, store)
	if isFirstComplete, isSecondComplete := takeBase(), takeBase(); isFirstComplete || !isSecondComplete {
		t.Fatalf("isComplete is %t and %t, expected false and true", isFirstComplete, isSecondComplete)
	}
	requireNoError(t, store.completeWrite())
	if manifests, parts := c.listObjects(location, "bases"), c.listObjects(location, "base-parts"); len(parts) != len(manifests) {
		t.Fatalf("the parts are %v, expected one for each of the manifests %v", parts, manifests)
	}
}

// singlePartStore has space for one part of a base.
type singlePartStore struct{ archive.Store }

func (s singlePartStore) CreateObject(name string, content []byte) error {
	return partQuotaStore{s.Store, 1}.CreateObject(name, content)
}

// partQuotaStore has space for maxPartCount parts of bases.
type partQuotaStore struct {
	archive.Store
	maxPartCount int
}

func (s partQuotaStore) CreateObject(name string, content []byte) error {
	if parts, _ := s.ListObjects("base-parts", ""); len(parts) >= s.maxPartCount && strings.HasPrefix(name, "base-parts/") {
		return syscall.EDQUOT
	}
	return s.Store.CreateObject(name, content)
}

func TestFailedManifestIsRepeatedIfNoLaterBaseFits(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	cluster, store := backup.NewCluster(credentials), &partQuotaStore{maxPartCount: 3}
	defer cluster.Close()
	directoryStore, err := archive.OpenStore(c.ctx, location)
	requireNoError(t, err)
	takeBase := backup.NewPruningBaseTaker(c.ctx, cluster, store)
	// Each base has one part. The manifest of base 3 times out, so base 4 does not fit and must complete base 3.
	for index, expectedSequences := range [][]uint64{{1}, {1, 2}, {1, 2}, {2, 3}, {3, 5}, {5, 6}} {
		hasTimeout := index+1 == 3
		if store.Store = directoryStore; hasTimeout {
			store.Store = &lateManifestStore{Store: directoryStore}
		}
		isComplete := takeBase()
		sequences, err := backup.DownloadBases(c.ctx, directoryStore, t.TempDir)
		if err != nil || isComplete == hasTimeout || !slices.Equal(sequences, expectedSequences) {
			t.Fatalf("base %d: isComplete is %t and the store has the bases %v with error %v, expected %t and %v",
				index+1, isComplete, sequences, err, !hasTimeout, expectedSequences)
		}
	}
}

func TestFailedManifestOfTheFirstBaseIsRepeated(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	cluster, store := backup.NewCluster(credentials), new(lateManifestStore)
	defer cluster.Close()
	store.Store, err = archive.OpenStore(c.ctx, t.TempDir())
	requireNoError(t, err)
	takeBase := backup.NewPruningBaseTaker(c.ctx, cluster, singlePartStore{store})
	// The manifest of base 1 times out, so base 2 does not fit and must complete base 1 at a location without a manifest.
	for index, expectedSequences := range [][]uint64{nil, {1}} {
		isComplete := takeBase()
		sequences, err := backup.DownloadBases(c.ctx, store.Store, t.TempDir)
		if err != nil || isComplete != (index > 0) || !slices.Equal(sequences, expectedSequences) {
			t.Fatalf("base %d: isComplete is %t and the store has the bases %v with error %v, expected %t and %v",
				index+1, isComplete, sequences, err, index > 0, expectedSequences)
		}
	}
}

func TestFailedManifestIsNotRepeatedForATruncatedPart(t *testing.T) {
	c, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	cluster, store := backup.NewCluster(credentials), new(lateManifestStore)
	defer cluster.Close()
	directoryStore, err := archive.OpenStore(c.ctx, location)
	requireNoError(t, err)
	store.Store = &manifestFaultStore{Store: directoryStore, refusesDeletion: true}
	takeBase := backup.NewBaseTaker(c.ctx, cluster, singlePartStore{store})
	takeBase()
	requireNoError(t, os.Truncate(filepath.Join(location, c.listObjects(location, "base-parts")[0].Name), 1))
	if isComplete, manifests := takeBase(), c.listObjects(location, "bases"); isComplete || len(manifests) > 0 {
		t.Fatalf("isComplete is %t with the manifests %v, expected false and none", isComplete, manifests)
	}
}

func TestKnownIssuePartsOfAnEarlierCommandLeaveNoSpaceForLaterBases(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	cluster, store := backup.NewCluster(credentials), new(lateManifestStore)
	defer cluster.Close()
	store.Store, err = archive.OpenStore(c.ctx, t.TempDir())
	requireNoError(t, err)
	if backup.NewBaseTaker(c.ctx, cluster, singlePartStore{store})(); store.completeWrite == nil {
		t.Fatal("the first command did not reach the write of its manifest")
	}
	takeBase := backup.NewBaseTaker(c.ctx, cluster, singlePartStore{store})
	violation := errors.New("a restarted command completes no base, although the store has space for one")
	for range 3 {
		if takeBase() {
			violation = nil
		}
	}
	knownissue.ExpectFailure(t, violation)
}
