package main

import (
	"io"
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
