//go:build slow

package main

import (
	"bufio"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

var (
	systemCallPattern = regexp.MustCompile(`^\d+ +(\w+)\((.*)`)
	descriptorPattern = regexp.MustCompile(`^\d+<([^>]*)>`)
	stringPattern     = regexp.MustCompile(`"([^"]*)"`)
)

// fileTrace is the output of strace for a run of meridian.
type fileTrace string

func newTracedCommand(t *testing.T, arguments ...string) (*exec.Cmd, fileTrace) {
	path := filepath.Join(t.TempDir(), "trace")
	options := []string{"-f", "-qq", "-y", "-o", path, "-e", "trace=openat,mkdirat,renameat,renameat2,write,fsync,fdatasync", clustertest.GetBinary(t)}
	return exec.CommandContext(t.Context(), "strace", append(options, arguments...)...), fileTrace(path)
}

// listUnsynced returns the paths whose content, and those whose directory entry, no later sync covers.
func (trace fileTrace) listUnsynced(t *testing.T) (contents, entries map[string]bool) {
	text, err := os.ReadFile(string(trace))
	if err != nil {
		t.Fatal(err)
	}
	contents, entries = map[string]bool{}, map[string]bool{}
	for line := range strings.Lines(string(text)) {
		call := systemCallPattern.FindStringSubmatch(line)
		if call == nil || strings.Contains(line, ") = -1 ") {
			continue
		}
		descriptor, names := descriptorPattern.FindStringSubmatch(call[2]), stringPattern.FindAllStringSubmatch(call[2], -1)
		switch name := call[1]; {
		case name == "mkdirat" || name == "openat" && strings.Contains(line, "O_CREAT"):
			entries[names[0][1]] = true
		case strings.HasPrefix(name, "renameat"):
			contents[names[1][1]], entries[names[1][1]] = contents[names[0][1]], true
		case name == "write" && descriptor != nil:
			contents[descriptor[1]] = true
		case strings.HasSuffix(name, "sync"):
			contents[descriptor[1]] = false
			for path := range entries {
				entries[path] = entries[path] && filepath.Dir(path) != descriptor[1]
			}
		}
	}
	return contents, entries
}

// expectDurable requires that the traced command created root, and that a power loss leaves it and everything below it.
func (trace fileTrace) expectDurable(t *testing.T, root string) {
	contents, entries := trace.listUnsynced(t)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if isUnsynced, isCreated := entries[path]; !isCreated || isUnsynced || contents[path] {
			t.Errorf("%s: created %t, unsynced entry %t, unsynced content %t", path, isCreated, isUnsynced, contents[path])
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func runTraced(t *testing.T, arguments ...string) fileTrace {
	command, trace := newTracedCommand(t, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
	return trace
}

func TestFilesOfInitAreDurable(t *testing.T) {
	clusterDirectory, dataDirectory := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "data")
	trace := runTraced(t, "init", "--cluster-dir", clusterDirectory, "--data-dir", dataDirectory)
	trace.expectDurable(t, clusterDirectory)
	trace.expectDurable(t, dataDirectory)
}

func TestOutputFilesAreDurable(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{ShardCount: 1})
	for _, line := range []string{"credential create analyst --role reader", "export"} {
		path := filepath.Join(t.TempDir(), "output")
		runTraced(t, append(strings.Fields(line), "--cluster-dir", cluster.Directory(), "--output", path)...).expectDurable(t, path)
	}
}

func TestLayoutOfDevIsDurable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	command, trace := newTracedCommand(t, "dev", "--cluster-dir", directory, "--port", "0")
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", command.Process.Pid))
	if processID, err := strconv.Atoi(strings.TrimSpace(string(children))); err == nil {
		_ = syscall.Kill(processID, syscall.SIGTERM)
	}
	if err := command.Wait(); err != nil || !strings.HasPrefix(line, "The cluster is ready") {
		t.Fatalf("dev printed %q and ended with %v", line, err)
	}
	trace.expectDurable(t, filepath.Join(directory, "layout.json"))
	// A second cluster in the directory deletes the position files of the nodes when the test ends.
	clustertest.Start(t, localcluster.Options{Directory: directory})
}
