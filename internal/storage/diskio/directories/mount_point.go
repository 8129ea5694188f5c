package directories

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// MountTablePath is the file that lists the file systems which the machine is meant to mount.
const MountTablePath = "/etc/fstab"

var mountTableEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

// findExistingAncestor returns path if it exists, or else its nearest ancestor that does, absolute and without symbolic links.
func findExistingAncestor(path string) (string, error) {
	for path, err := filepath.Abs(path); ; path = filepath.Dir(path) {
		if err != nil {
			return "", err
		}
		if resolved, err := filepath.EvalSymlinks(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return resolved, err
		}
	}
}

// resolveExistingPart returns the absolute path without symbolic links in the part of it that exists.
func resolveExistingPart(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return resolved, err
	}
	resolved, err = resolveExistingPart(filepath.Dir(path))
	return filepath.Join(resolved, filepath.Base(path)), err
}

func isAtOrBelow(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

// isBelowLinkedMountPoint is isAtOrBelow for a mountPoint whose parent has symbolic links. A look at another share could hang, so
// it resolves only that parent, and only if the path resolved has an element with the name of mountPoint.
func isBelowLinkedMountPoint(resolved, mountPoint string) bool {
	name := filepath.Base(mountPoint)
	if !strings.Contains(resolved+"/", "/"+name+"/") {
		return false
	}
	parent, err := resolveExistingPart(filepath.Dir(mountPoint))
	return err == nil && isAtOrBelow(resolved, filepath.Join(parent, name))
}

// isBelowLinkTarget is isAtOrBelow for the target of a mountPoint that is itself a symbolic link. The listing of its parent tells that
// without a look at what is mounted there, which could hang. So could the listing below one of shares.
func isBelowLinkTarget(resolved, mountPoint string, shares []string) bool {
	parent := filepath.Dir(mountPoint)
	if slices.ContainsFunc(shares, func(share string) bool { return isAtOrBelow(parent, share) }) {
		return false
	}
	entries, _ := os.ReadDir(parent)
	if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return entry.Name() == filepath.Base(mountPoint) && entry.Type() == fs.ModeSymlink
	}) {
		return false
	}
	target, err := os.Readlink(mountPoint)
	if !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return err == nil && isBelowLinkedMountPoint(resolved, filepath.Clean(target))
}

// RequireMounted returns an error if path, which need not exist, is at or below a mount point of the file at tablePath on
// which nothing is mounted. A table that cannot be read lists none.
func RequireMounted(path, tablePath string) error {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	resolved, err := resolveExistingPart(absolute)
	if err != nil {
		return err
	}
	table, _ := os.ReadFile(tablePath)
	// The table lists a mount point after those above it.
	var shares []string
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) {
			continue
		}
		mountPoint := filepath.Clean(mountTableEscapes.Replace(fields[1]))
		isBelow := isAtOrBelow(absolute, mountPoint) || isAtOrBelow(resolved, mountPoint) || isBelowLinkedMountPoint(resolved, mountPoint) ||
			isBelowLinkTarget(resolved, mountPoint, shares)
		if isBelow && !isMountRoot(mountPoint) {
			return fmt.Errorf("%s lists %s, but nothing is mounted there: mount its share", tablePath, mountPoint)
		}
		if strings.Contains(fields[0], ":") || strings.HasPrefix(fields[0], "//") {
			shares = append(shares, mountPoint)
		}
	}
	return nil
}

// FindPossibleMountPoint returns the directory that path is, or in which it would be created, if that looks like the mount point of
// an unmounted share: it is empty, nothing is mounted on it, and no operator has prepared it with the setgid bit. Otherwise it returns "".
func FindPossibleMountPoint(path string) (string, error) {
	existing, err := findExistingAncestor(path)
	if err != nil {
		return "", err
	}
	directory, err := os.Open(existing)
	if err != nil {
		// The user may be allowed to write to it without a listing.
		return "", nil
	}
	defer directory.Close()
	if info, err := directory.Stat(); err != nil || info.Mode()&fs.ModeSetgid != 0 {
		return "", err
	}
	if _, err := directory.Readdirnames(1); !errors.Is(err, io.EOF) || isMountRoot(existing) {
		return "", nil
	}
	return existing, nil
}
