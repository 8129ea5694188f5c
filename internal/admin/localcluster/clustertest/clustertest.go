// Package clustertest starts local clusters for tests.
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const (
	logTailBytes = 6000
	mainPackage  = "github.com/dovetailforge/meridian/cmd/meridian"
	// binaryVariable names an executable to use instead of building one, such as that of another commit.
	binaryVariable = "MERIDIAN_TEST_BINARY"
)

var (
	binaryDirectory string
	buildBinaryOnce = sync.OnceValues(func() (string, error) {
		if path := os.Getenv(binaryVariable); path != "" {
			return filepath.Abs(path)
		}
		return buildBinary("meridian", "")
	})
	buildNextBinaryOnce = sync.OnceValues(func() (string, error) { return buildBinary("meridian-next", "nextversion") })
)

// Main runs the tests of a package that uses this one, and removes the binary. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "meridian-binary-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	os.RemoveAll(binaryDirectory)
	os.Exit(code)
}

// GetBinary returns the path of the meridian executable, which it builds on the first call.
func GetBinary(t testing.TB) string {
	t.Helper()
	return requireBinary(t, buildBinaryOnce)
}

// GetNextBinary is GetBinary for an executable with the synthetic cluster version, to which a cluster can be upgraded.
func GetNextBinary(t testing.TB) string {
	t.Helper()
	return requireBinary(t, buildNextBinaryOnce)
}

func requireBinary(t testing.TB, build func() (string, error)) string {
	t.Helper()
	if binaryDirectory == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// openSourceFiles makes the binary's sources inputs of the test. Go's test cache notes the files that the test process
// itself examines, but not those of a subprocess, and would otherwise repeat a pass after the server has changed.
func openSourceFiles() error {
	const format = `{{if and .Module .Module.Main}}{{.Module.GoMod}}{{"\n"}}{{.Dir}}{{"\n"}}{{range .EmbedFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	output, err := exec.Command("go", "list", "-deps", "-f", format, mainPackage).Output()
	if err != nil {
		return fmt.Errorf("list the sources of %s: %w", mainPackage, err)
	}
	for path := range strings.FieldsFuncSeq(string(output), func(character rune) bool { return character == '\n' }) {
		// An opened directory stands for the size and the modification time of each of its files.
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		file.Close()
	}
	return nil
}

func buildBinary(name, tags string) (string, error) {
	if err := openSourceFiles(); err != nil {
		return "", err
	}
	path := filepath.Join(binaryDirectory, name)
	// With its profile, the binary would share no compiled package with the tests.
	output, err := exec.Command("go", "build", "-pgo=off", "-tags", tags, "-o", path, mainPackage).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the meridian binary: %w: %s", err, output)
	}
	return path, nil
}

// damagedStatePattern matches the log lines of a replica that is outvoted, is disputed, or has a resident row with a wrong checksum.
var damagedStatePattern = regexp.MustCompile(`.*(state in memory is damaged|replicas have different digests).*`)

// damagingTests has the arguments of AllowDamagedMemory as its keys.
var damagingTests sync.Map

// AllowDamagedMemory declares that t damages the memory of its nodes.
func AllowDamagedMemory(t testing.TB) { damagingTests.Store(t, true) }

// Start starts a cluster, by default in a temporary directory, and stops it when the test ends. The test fails if
// a node has reported damaged state in memory, unless it has called AllowDamagedMemory.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = GetBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	cluster, err := localcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
		for _, node := range cluster.Nodes() {
			log, _ := os.ReadFile(node.LogPath)
			if _, isAllowed := damagingTests.Load(t); !isAllowed && damagedStatePattern.Match(log) {
				t.Errorf("%s has reported damaged state: %s", node.Name, damagedStatePattern.Find(log))
			}
			if t.Failed() {
				t.Logf("end of %s:\n%s", node.LogPath, log[max(0, len(log)-logTailBytes):])
			}
			if err := node.DeletePosition(); err != nil {
				t.Error(err)
			}
		}
	})
	return cluster
}
