package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// getRelease returns the module's version, which Go derives from the Git tag or commit, if the build had one.
func getRelease() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(cmp.Or(info, &debug.BuildInfo{}).Main.Version, "(devel)")
}

// formatVersion describes the build.
func formatVersion() string {
	return fmt.Sprintf("%s (%s, log entry version %d, cluster version %d)", getRelease(), runtime.Version(), clusterversion.Latest.Formats().Entry, clusterversion.Latest)
}
