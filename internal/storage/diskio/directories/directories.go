// Package directories checks the directories that commands are given.
package directories

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// LostAndFoundName is the entry that a new ext4 volume has in its root. Only root can read it.
const LostAndFoundName = "lost+found"

// RequireEmpty returns an error if path exists and has an entry other than LostAndFoundName and allowedNames.
func RequireEmpty(path string, allowedNames ...string) error {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != LostAndFoundName && !slices.Contains(allowedNames, name) {
			return fmt.Errorf("%s is not empty: it has %q", path, name)
		}
	}
	return nil
}
