package backup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

func TestMountPointIsAnOutageOfTheLocation(t *testing.T) {
	location := t.TempDir()
	directory, err := archive.OpenStore(t.Context(), location)
	if err != nil {
		t.Fatal(err)
	}
	store, name := mountedLocation{directory, location}, incrementDirectory+"/object"
	_, listError := store.ListObjects(catalogDirectory, "")
	for method, err := range map[string]error{"ListObjects": listError, "CreateObject": store.CreateObject(name, nil), "ReadObject": store.ReadObject(name, 0, 1, io.Discard)} {
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s returned %v, expected an outage", method, err)
		}
	}
	if entries, err := os.ReadDir(location); err != nil || len(entries) > 0 {
		t.Errorf("the mount point has the entries %v and error %v, expected none", entries, err)
	}
	if err := errors.Join(os.Mkdir(filepath.Join(location, catalogDirectory), 0o700), store.CreateObject(name, nil)); err != nil {
		t.Errorf("CreateObject returned %v in the mounted location, expected nil", err)
	}
}

func (s *simulation) swapContents(next map[string][]byte) (previous map[string][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.contents = s.contents, next
	return previous
}

// A mount point in which a command was once started, or a file server's failover, shows another volume for a while.
func TestBasesSurviveAnotherVolumeAtTheLocation(t *testing.T) {
	for _, duration := range []time.Duration{incrementInterval, 4 * incrementInterval, settleTime, 3 * checkInterval, 20 * checkInterval} {
		runSimulation(t, func(s *simulation) {
			s.options.BaseInterval = settleTime
			running := s.runCommand(4*settleTime + incrementInterval/2)
			untilTime, expected := time.Now().Add(-2*settleTime).UnixNano(), s.listNames("bases/")
			share := s.swapContents(map[string][]byte{})
			time.Sleep(duration)
			s.swapContents(share)
			time.Sleep(3 * checkInterval)
			s.stopAndRestore(running)
			if actual := s.listNames("bases/"); len(expected) == 0 || slices.ContainsFunc(expected, func(name string) bool { return !slices.Contains(actual, name) }) {
				s.Fatalf("after %v, the bases are %v, expected also %v", duration, actual, expected)
			}
			_, err := s.restoreTo(s.memoryStore, untilTime, untilTime)
			s.requireNoError(err)
		})
	}
}

func TestCatalogDeletesNoBaseThatItHasNeverListed(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		r, expected := repository{s.memoryStore}, s.listNames("base")
		c, err := r.loadCatalog(ClusterIdentity{})
		s.requireNoError(err)
		c.Bases = nil
		if _, err := r.deleteGarbage(s.Context(), c, true); err == nil || len(expected) == 0 || !slices.Equal(s.listNames("base"), expected) {
			s.Fatalf("deleteGarbage returned %v and left %v, expected an error and %v", err, s.listNames("base"), expected)
		}
	})
}

func TestReplacedCatalogDeletesNoManifest(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		stale := s.readCatalog()
		stale.removeRecords(stale.Bases[0].BaseID)
		s.requireNoError(s.runCommand(settleTime).stop())
		expected := s.listNames("base")
		if _, err := (repository{s.memoryStore}).deleteGarbage(s.Context(), stale, true); !errors.Is(err, errCatalogReplaced) || !slices.Equal(s.listNames("base"), expected) {
			s.Fatalf("deleteGarbage returned %v and left %v, expected errCatalogReplaced and %v", err, s.listNames("base"), expected)
		}
	})
}

func TestRestoreWaitsForAnUnmountedLocation(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		location := filepath.Join(s.TempDir(), "location")
		for name, content := range s.contents {
			s.requireNoError(errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(location, name)), 0o700), os.WriteFile(filepath.Join(location, name), content, 0o600)))
		}
		point, err := FindRestorePoint(s.Context(), location, LatestTime)
		s.requireNoError(errors.Join(err, os.Rename(location, location+"-detached"), os.Mkdir(location, 0o700)))
		results := make(chan error, 1)
		go func() {
			results <- point.readIncrements(func(*meridianv1.BackupIncrement, bool) (bool, error) { return false, nil })
		}()
		time.Sleep(retryTimeout / 2)
		s.requireNoError(errors.Join(os.Remove(location), os.Rename(location+"-detached", location), <-results))
	})
}

// An earlier release, or a first start without the share, has left a backup in the mount point.
func TestRunningCommandDoesNotContinueAnOlderBackupInItsMountPoint(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.Location = "/mnt/backup"
		s.requireNoError(s.runCommand(settleTime).stop())
		expected, mountPoint := s.listNames(""), s.swapContents(map[string][]byte{})
		running := s.runCommand(2*checkInterval + incrementInterval/2)
		share := s.swapContents(mountPoint)
		time.Sleep(3 * checkInterval)
		if actual := s.listNames(""); !slices.Equal(actual, expected) || s.getMetricAge() < 3*checkInterval {
			s.Errorf("the mount point has %d objects and the metric is %v old, expected %d and that it stops", len(actual), s.getMetricAge(), len(expected))
		}
		s.swapContents(share)
		time.Sleep(settleTime)
		s.stopAndRestore(running)
		s.assertOneChain()
	})
}
