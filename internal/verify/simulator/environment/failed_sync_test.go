package environment

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFailedSyncLeavesCleanPagesThatTheDiskLacks(t *testing.T) {
	for name, lose := range map[string]func(*Node, vfs.File) error{
		"power loss": func(node *Node, _ vfs.File) error { node.PowerOff(); return nil },
		"eviction":   func(_ *Node, opened vfs.File) error { return opened.(*file).EvictCachedPages() },
	} {
		node := New(1).AddNode(1)
		files := node.Start().FS()
		opened, openErr := files.OpenReadWrite("/file", vfs.WriteCategoryUnspecified)
		directory, directoryErr := files.OpenDir("/")
		if err := errors.Join(openErr, directoryErr); err != nil {
			t.Fatal(err)
		}
		writeAndSync := func(value byte, offset int64, length int) error {
			_, err := opened.WriteAt(bytes.Repeat([]byte{value}, length), offset)
			return errors.Join(err, opened.Sync())
		}
		expectPages := func(first, second byte) {
			t.Helper()
			expected := append(bytes.Repeat([]byte{first}, blockBytes), bytes.Repeat([]byte{second}, blockBytes)...)
			if content, err := readWholeFile(node.Disk().Files(), "/file"); err != nil || !bytes.Equal(content, expected) {
				t.Fatalf("%s: error %v or another content, expected pages of %c and %c", name, err, first, second)
			}
		}
		if err := errors.Join(writeAndSync('a', 0, 2*blockBytes), directory.Sync()); err != nil {
			t.Fatal(err)
		}
		node.Disk().FailNextSync(func(string) bool { return true })
		if err := writeAndSync('b', 0, 2*blockBytes); !errors.Is(err, syscall.EIO) {
			t.Fatalf("sync returned %v, expected EIO", err)
		}
		// One byte makes the whole first page dirty again.
		if err := writeAndSync('b', 0, 1); err != nil {
			t.Fatal(err)
		}
		expectPages('b', 'b')
		if err := lose(node, opened); err != nil {
			t.Fatal(err)
		}
		expectPages('b', 'a')
	}
}
