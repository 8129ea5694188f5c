package conformance

import (
	"context"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

func runProgram(t *testing.T, path string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, path, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", path, err, output)
	}
	return string(output)
}

// testCppPrograms runs the tests of what only the C++ SDK has, and its example.
func (c *realCluster) testCppPrograms(t *testing.T) {
	t.Parallel()
	if len(listCppBuilds()) == 0 {
		t.Skip("MERIDIAN_CPP_BUILDS is empty")
	}
	for index, directory := range listCppBuilds() {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			output := runProgram(t, filepath.Join(directory, "example", "meridian-gameserver"), c.CredentialPath("instance"))
			for _, text := range []string{"mined item", "sold ore for 495", "traded 100 units at 5", "destroyed ship", "closed the session: committed"} {
				if strings.Count(output, text) != 1 {
					t.Errorf("output %q, expected %q once", output, text)
				}
			}
			// The examples share their accounts, but each run of the tests has its own.
			t.Parallel()
			runProgram(t, filepath.Join(directory, "meridian-client-test"), c.Directory(), strconv.Itoa(2_000_000+1000*index))
		})
	}
}
