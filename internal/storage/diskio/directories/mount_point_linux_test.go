package directories

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// makeTree returns a directory with the empty directories "my share" and "my share2", and a link to the first.
func makeTree(t *testing.T) string {
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err = errors.Join(err, os.Mkdir(root+"/my share", 0o700), os.Mkdir(root+"/my share2", 0o700), os.Symlink("my share", root+"/link")); err != nil {
		t.Fatal(err)
	}
	return root
}

func TestPathBelowAListedMountPointNeedsItsMount(t *testing.T) {
	root := makeTree(t)
	table := "# a " + root + "\r\n\r\n/dev/sda1 / ext4\r\nproc /proc proc\nswap none swap\nserver:/export\t" + root + `/my\040share/ nfs nofail 0 0`
	if err := errors.Join(os.WriteFile(root+"/fstab", []byte(table), 0o600), os.Mkdir(root+"/my share/earlier", 0o700)); err != nil {
		t.Fatal(err)
	}
	for path, isRefused := range map[string]bool{
		root + "/my share": true, root + "/my share/earlier": true, root + "/my share/new/backup": true, root + "/link/new": true,
		root + "/my share2": false, root + "/new": false, "/proc/new": false,
	} {
		if err := RequireMounted(path, root+"/fstab"); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "mount its share") {
			t.Errorf("%s: the error is %v, expected a refusal: %t", path, err, isRefused)
		}
		if err := RequireMounted(path, root+"/missing"); err != nil {
			t.Errorf("%s: the error without a table is %v", path, err)
		}
	}
}

func TestMissingOrLinkedMountPointNeedsItsMount(t *testing.T) {
	root := makeTree(t)
	table := "a:/a " + root + "/missing nfs\na:/b " + root + "/link/inner nfs\nproc " + root + "/mounted proc\n"
	if err := errors.Join(os.WriteFile(root+"/fstab", []byte(table), 0o600), os.Mkdir(root+"/my share/inner", 0o700), os.Symlink("/proc", root+"/mounted")); err != nil {
		t.Fatal(err)
	}
	for path, isRefused := range map[string]bool{
		root + "/missing": true, root + "/missing/new": true, root + "/link/inner/new": true, root + "/my share/inner/new": true,
		root + "/missing2": false, root + "/link/new": false, root + "/my share2/inner": false, root + "/mounted/new": false,
	} {
		if err := RequireMounted(path, root+"/fstab"); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "mount its share") {
			t.Errorf("%s: the error is %v, expected a refusal: %t", path, err, isRefused)
		}
	}
}

func TestTargetOfALinkThatIsAMountPointNeedsItsMount(t *testing.T) {
	root := makeTree(t)
	table := "a:/a " + root + "/link nfs\na:/b " + root + "/relative nfs\nproc " + root + "/mounted proc\n"
	if err := errors.Join(os.WriteFile(root+"/fstab", []byte(table), 0o600), os.Symlink("missing", root+"/relative"), os.Symlink("/proc", root+"/mounted")); err != nil {
		t.Fatal(err)
	}
	for path, isRefused := range map[string]bool{root + "/my share/new": true, root + "/missing/new": true, root + "/my share2": false, "/proc/new": false} {
		if err := RequireMounted(path, root+"/fstab"); (err != nil) != isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", path, err, isRefused)
		}
	}
}

func TestKnownIssueTargetOfAChainOfLinksNeedsNoMount(t *testing.T) {
	root := makeTree(t)
	if err := errors.Join(os.WriteFile(root+"/fstab", []byte("a:/a "+root+"/first nfs\n"), 0o600), os.Symlink("link", root+"/first")); err != nil {
		t.Fatal(err)
	}
	var violation error
	if RequireMounted(root+"/my share/new", root+"/fstab") == nil {
		violation = errors.New("a path below the last target of an unmounted mount point is accepted")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestOnlyAnEmptyDirectoryIsAPossibleMountPoint(t *testing.T) {
	root := makeTree(t)
	share, prepared := root+"/my share", root+"/my share2"
	if err := os.Chmod(prepared, 0o750|os.ModeSetgid); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]string{share: share, share + "/new/backup": share, root + "/link": share, root: "", root + "/new": "", prepared + "/new": ""} {
		if found, err := FindPossibleMountPoint(path); err != nil || found != expected {
			t.Errorf("%s: found %q with error %v, expected %q", path, found, err, expected)
		}
	}
}
