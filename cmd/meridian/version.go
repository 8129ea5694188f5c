package main

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// formatVersion describes the build. Go derives the module's version from the Git tag or commit, if the build had one.
func formatVersion() string {
	info, _ := debug.ReadBuildInfo()
	info = cmp.Or(info, &debug.BuildInfo{})
	return fmt.Sprintf("%s (%s, log entry version %d)", cmp.Or(info.Main.Version, "(devel)"), info.GoVersion, shard.EntryVersion)
}
