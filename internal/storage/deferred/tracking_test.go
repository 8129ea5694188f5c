package deferred

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// testNode is a data directory, the process that fetches its placeholders, and their store.
type testNode struct {
	*testing.T
	*FS
	directory      string
	stopProcess    func()
	availableBytes atomic.Uint64
	// storeFault selects a case of ReadObject.
	storeFault atomic.Int32
}

const (
	faultNone = iota
	faultMissing
	faultTruncated
	faultStalled
	faultWrongContent
	faultCount
)

// makeContent returns the content of the object with name.
func makeContent(name string) []byte { return bytes.Repeat([]byte(name), 2048) }

func (n *testNode) ReadObject(name string, offset, length int64, output io.Writer) error {
	content := makeContent(name)[offset:][:length]
	switch n.storeFault.Load() {
	case faultMissing:
		return fs.ErrNotExist
	case faultTruncated:
		content = content[:length/2]
	case faultStalled:
		time.Sleep(3 * failureInterval)
	case faultWrongContent:
		content = make([]byte, length)
	}
	_, err := output.Write(content)
	return err
}

type limitedFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (l limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: l.availableBytes.Load()}, nil
}

func runTestNode(t *testing.T, run func(n *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := &testNode{T: t, directory: t.TempDir(), stopProcess: func() {}}
		n.availableBytes.Store(minFreeBytes)
		defer func() { n.stopProcess() }()
		run(n)
	})
}

func (n *testNode) restartProcess() {
	n.stopProcess()
	ctx, cancel := context.WithCancel(n.Context())
	ended := make(chan struct{})
	n.FS = NewFS(ctx, limitedFS{vfs.Default, &n.availableBytes}, func(string) (ObjectReader, error) { return n, nil })
	n.FindPlaceholders(n.directory)
	go func(files *FS) {
		defer close(ended)
		files.FetchFiles(n.directory, slog.New(slog.DiscardHandler))
	}(n.FS)
	n.stopProcess = func() {
		cancel()
		<-ended
	}
}

// encodeSegment returns the placeholder of the object with name.
func (n *testNode) encodeSegment(name string) []byte {
	content := makeContent(name)
	source := &Source{SizeBytes: int64(len(content)), SHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Parts: []Part{{name, int64(len(content))}}}
	encoded, err := EncodePlaceholder(name, source, n)
	requireNoError(n.T, err)
	return encoded
}

// copyReplica adds the segments with names to the directory of replica, as a restore does. It calls stall before each step.
func (n *testNode) copyReplica(replica string, stall func(), names ...string) (paths []string) {
	defer n.BeginCopy()()
	finalDirectory := filepath.Join(n.directory, replica)
	requireNoError(n.T, os.MkdirAll(finalDirectory+"-staging", 0o700))
	for _, name := range names {
		stall()
		paths = append(paths, filepath.Join(finalDirectory, name))
		requireNoError(n.T, n.AddPlaceholder(filepath.Join(finalDirectory+"-staging", name), paths[len(paths)-1], n.encodeSegment(name)))
	}
	stall()
	requireNoError(n.T, os.Rename(finalDirectory+"-staging", finalDirectory))
	return paths
}

func (n *testNode) assertFetched(paths ...string) {
	n.Helper()
	for _, path := range paths {
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, makeContent(filepath.Base(path))) {
			n.Fatalf("%s has %d bytes and error %v, expected its content", path, len(actual), err)
		}
	}
}

func (n *testNode) assertRemaining(isExpected bool) {
	n.Helper()
	if actual := n.GetRemainingBytes(); actual > 0 != isExpected {
		n.Fatalf("%d bytes remain, expected some: %t", actual, isExpected)
	}
}

// replaceByLink moves the directory at path to another parent, and returns its new path.
func (n *testNode) replaceByLink(path string) string {
	target := filepath.Join(n.TempDir(), "target")
	requireNoError(n.T, errors.Join(os.Rename(path, target), os.Symlink(target, path)))
	return target
}

func TestPlaceholdersBehindSymbolicLinksAreFoundAtTheStart(t *testing.T) {
	for _, linked := range []string{"", "replica"} {
		runTestNode(t, func(n *testNode) {
			path := filepath.Join(n.directory, "replica", "0.segment")
			requireNoError(n.T, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), WritePlaceholder(path, n.encodeSegment("0.segment"))))
			requireNoError(n.T, os.Symlink(n.directory, filepath.Join(n.directory, "replica", "cycle")))
			n.replaceByLink(filepath.Join(n.directory, linked))
			n.storeFault.Store(faultMissing)
			n.restartProcess()
			n.assertRemaining(true)
			n.storeFault.Store(faultNone)
			time.Sleep(3 * failureInterval)
			n.assertFetched(path)
			n.assertRemaining(false)
		})
	}
}

func TestLinkWithoutATargetDoesNotEndTheFetch(t *testing.T) {
	runTestNode(t, func(n *testNode) {
		n.storeFault.Store(faultMissing)
		n.restartProcess()
		paths := n.copyReplica("replica", func() {}, "0.segment")
		n.stopProcess()
		target := n.replaceByLink(filepath.Dir(paths[0]))
		requireNoError(t, os.Rename(target, target+"-unmounted"))
		n.storeFault.Store(faultNone)
		n.restartProcess()
		time.Sleep(3 * failureInterval)
		n.assertRemaining(true)
		requireNoError(t, os.Rename(target+"-unmounted", target))
		time.Sleep(3 * failureInterval)
		n.assertFetched(paths...)
		n.assertRemaining(false)
	})
}

func TestStalledCopyDoesNotEndTheFetch(t *testing.T) {
	runTestNode(t, func(n *testNode) {
		n.restartProcess()
		paths := n.copyReplica("replica", func() {
			time.Sleep(3 * failureInterval)
			n.assertRemaining(true)
		}, "0.segment", "1.segment")
		time.Sleep(3 * failureInterval)
		n.assertFetched(paths...)
		n.assertRemaining(false)
	})
}

func TestListingDuringAMoveDoesNotEndTheFetch(t *testing.T) {
	runTestNode(t, func(n *testNode) {
		n.storeFault.Store(faultMissing)
		n.restartProcess()
		oldPath, newPath := filepath.Dir(n.copyReplica("replica", func() {}, "0.segment")[0]), filepath.Join(n.directory, "child")
		// The listings miss the directory, as one does that reads the new parent before the move and the old one after it.
		requireNoError(t, n.runMove(func(oldPath, newPath string) error {
			hiddenPath := filepath.Join(t.TempDir(), "hidden")
			err := os.Rename(oldPath, hiddenPath)
			time.Sleep(3 * failureInterval)
			n.assertRemaining(true)
			return errors.Join(err, os.Rename(hiddenPath, newPath))
		}, oldPath, newPath))
		n.storeFault.Store(faultNone)
		time.Sleep(3 * failureInterval)
		n.assertFetched(filepath.Join(newPath, "0.segment"))
	})
}

func TestReplicasShareEqualFiles(t *testing.T) {
	for _, fault := range []int32{faultMissing, faultNone} {
		runTestNode(t, func(n *testNode) {
			n.storeFault.Store(fault)
			n.restartProcess()
			first := n.copyReplica("first", func() {}, "0.segment", "1.segment")
			time.Sleep(3 * failureInterval)
			requireNoError(t, errors.Join(os.Remove(first[1]), os.WriteFile(first[1], makeContent("2.segment"), 0o600)))
			second := n.copyReplica("second", func() {}, "0.segment", "1.segment")
			firstInfo, firstError := os.Stat(first[0])
			secondInfo, secondError := os.Stat(second[0])
			if requireNoError(t, errors.Join(firstError, secondError)); !os.SameFile(firstInfo, secondInfo) {
				t.Errorf("%s is a copy of %s, expected a link", second[0], first[0])
			}
			n.storeFault.Store(faultNone)
			time.Sleep(3 * failureInterval)
			n.assertFetched(second...)
		})
	}
}

func TestFetchLeavesTheReserveOfTheDisk(t *testing.T) {
	runTestNode(t, func(n *testNode) {
		n.availableBytes.Store(minFreeBytes - 1)
		n.restartProcess()
		paths := n.copyReplica("replica", func() {}, "0.segment")
		if time.Sleep(3 * failureInterval); !IsPlaceholder(paths[0]) {
			t.Fatalf("%s was fetched with %d bytes free", paths[0], n.availableBytes.Load())
		}
		n.assertRemaining(true)
		n.availableBytes.Store(minFreeBytes)
		time.Sleep(3 * failureInterval)
		n.assertFetched(paths...)
	})
}

func TestNoRemainingBytesMeanNoPlaceholderUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runTestNode(t, func(n *testNode) {
				random := rand.New(rand.NewPCG(seed, 0))
				var paths []string
				stall := func() {
					n.storeFault.Store(max(faultNone, random.Int32N(2*faultCount)-faultCount))
					time.Sleep(time.Duration(random.Int64N(int64(2 * failureInterval))))
					if synctest.Wait(); n.GetRemainingBytes() == 0 {
						n.assertFetched(paths...)
					}
				}
				if random.IntN(2) == 0 {
					n.replaceByLink(n.directory)
				}
				n.restartProcess()
				for step := range 8 {
					switch replica := fmt.Sprint("replica-", step); random.IntN(4) {
					case 0:
						n.restartProcess()
					case 1:
						// A split links the files of a replica, which may then be removed.
						if len(paths) > 0 {
							childPath := filepath.Join(n.directory, replica, filepath.Base(paths[0]))
							requireNoError(n.T, errors.Join(os.Mkdir(filepath.Dir(childPath), 0o700), n.Link(paths[0], childPath), n.Remove(paths[0])))
							paths[0] = childPath
						}
					default:
						paths = append(paths, n.copyReplica(replica, stall, "0.segment", fmt.Sprint(step+1, ".segment"))...)
					}
					stall()
				}
				n.storeFault.Store(faultNone)
				time.Sleep(10 * failureInterval)
				n.assertFetched(paths...)
				n.assertRemaining(false)
			})
		})
	}
}
