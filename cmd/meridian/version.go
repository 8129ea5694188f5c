package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/dovetailforge/meridian/internal/base/protocol"
)

// getRelease returns the module's version, which Go derives from the Git tag or commit, if the build had one.
func getRelease() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(cmp.Or(info, &debug.BuildInfo{}).Main.Version, "(devel)")
}

// formatVersion describes the build.
func formatVersion() string {
	return fmt.Sprintf("%s (%s, protocol version %d)", getRelease(), runtime.Version(), protocol.Version)
}
