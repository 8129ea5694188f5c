package digest

import (
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"

	"github.com/zeebo/xxh3"
)

// ComputeBuildID identifies the source of the running program: by its commit and build tags if it was built from an unmodified
// one, and otherwise by its executable file. If that cannot be read, the result is random, and so equals no other.
func ComputeBuildID() uint64 {
	settings := map[string]string{}
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		for _, setting := range info.Settings {
			settings[setting.Key] = setting.Value
		}
	}
	if settings["vcs.modified"] == "false" {
		return xxh3.HashString(settings["vcs.revision"] + " " + settings["-tags"])
	}
	hash, err := hashExecutable()
	if err != nil {
		return rand.Uint64()
	}
	return hash
}

func hashExecutable() (uint64, error) {
	path, err := os.Executable()
	if err != nil {
		return 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hasher := xxh3.New()
	_, err = io.Copy(hasher, file)
	return hasher.Sum64(), err
}
