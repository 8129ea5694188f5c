package main

import (
	"io"
	"runtime"
	"strings"
	"testing"
)

func TestUnknownSubcommandIsAnError(t *testing.T) {
	for _, line := range []string{"wallet", "inspect wallet", "credential wallet", "node wallet"} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(strings.Fields(line))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), `unknown command "wallet"`) {
			t.Errorf("%s: error %v, expected an unknown command", line, err)
		}
	}
}

func TestVersionFlagDescribesTheBuild(t *testing.T) {
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs([]string{"--version"})
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.HasPrefix(output.String(), "meridian version ") || !strings.Contains(output.String(), runtime.Version()) {
		t.Errorf("output %q, error %v, expected the versions of meridian and Go", output.String(), err)
	}
}
