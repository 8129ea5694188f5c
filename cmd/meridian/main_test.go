package main

import (
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			flagCount++
			if err := flag.Value.Set("0100"); err != nil || flag.Value.String() != "100" || flag.Value.Set("0x10") == nil {
				t.Errorf("%s --%s: value %s and error %v, expected 100 and no hexadecimal", commands[0].Name(), flag.Name, flag.Value, err)
			}
		})
	}
	if flagCount < 20 {
		t.Errorf("%d integer flags, expected at least 20", flagCount)
	}
}
