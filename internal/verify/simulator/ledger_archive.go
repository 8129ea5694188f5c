package simulator

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	archiveChance = 0.3
	// archiveFailureChance is that of each call of the store, until the verification.
	archiveFailureChance = 0.03
)

var errArchiveFault = errors.New("injected failure of the archive")

// simulatedArchive is the redundant object store of all nodes. A call takes no time, and an upload may be stored although it fails.
type simulatedArchive struct {
	system  *ledgerSystem
	objects map[string][]byte
}

// drawArchive gives some runs an archive, with segments so small that a few seconds include merges of archived runs.
func (l *ledgerSystem) drawArchive() {
	if l.DrawChance(archiveChance) {
		l.archive = &simulatedArchive{system: l, objects: map[string][]byte{}}
		l.historyOptions.SegmentBytes, l.historyOptions.MemtablePostingCount = drawElement[int64](l.random, 2<<10, 4<<10), drawElement(l.random, 16, 64)
	}
}

func (a *simulatedArchive) drawFailure() error {
	if a.system.isVerifying || !a.system.DrawChance(archiveFailureChance) {
		return nil
	}
	a.system.counts["archive: failed call"]++
	return errArchiveFault
}

// PutObject implements history.ObjectStore.
func (a *simulatedArchive) PutObject(name string, content *io.SectionReader) error {
	data, err := io.ReadAll(content)
	if err = errors.Join(err, a.drawFailure()); err != nil {
		return err
	}
	if stored, exists := a.objects[name]; exists && !bytes.Equal(stored, data) {
		a.system.fail("archive object %s is replaced with other content", name)
	} else if !exists && strings.HasSuffix(name, "-0.run") {
		a.system.counts["archive: stored run"]++
	}
	a.objects[name] = data
	return a.drawFailure()
}

// ReadObject implements history.ObjectStore.
func (a *simulatedArchive) ReadObject(name string, offset, length int64, output io.Writer) error {
	object, exists := a.objects[name]
	switch {
	case !exists:
		return fs.ErrNotExist
	case offset+length > int64(len(object)):
		return history.ErrTruncatedObject
	}
	if err := a.drawFailure(); err != nil {
		return err
	}
	_, err := output.Write(object[offset:][:length])
	return err
}

// isInjectedFault reports whether each error that err joins is errArchiveFault, a full disk, or a failed sync that was injected on n.
func isInjectedFault(err error, n *node) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined && strings.Contains(err.Error(), "\n") {
		return !slices.ContainsFunc(joined.Unwrap(), func(cause error) bool { return !isInjectedFault(cause, n) })
	}
	// The error of a read has only the text of its cause.
	return err == nil || strings.Contains(err.Error(), errArchiveFault.Error()) || errors.Is(err, syscall.ENOSPC) ||
		n.hasFailedSync && errors.Is(err, syscall.EIO)
}

// start returns the history.Archive of the present process of n, and advances it. It returns nil if a is nil.
func (a *simulatedArchive) start(n *node) *history.Archive {
	if a == nil {
		return nil
	}
	l, process, waitCount := a.system, n.Process(), 0
	archive := &history.Archive{
		Store: a, IsRedundant: true, LocalSegmentCount: drawElement[uint64](l.random, 0, 1, 2), RunNodeBytes: 1 << 10, RunPartBytes: 4 << 10,
		ListObjectNames: func(prefix string) ([]string, error) {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(a.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
		},
		WaitBeforeRetry: func(err error) bool {
			l.counts["archive: wait of an apply queue"]++
			if waitCount++; waitCount > 1000 {
				l.fail("node %d waits for the archive for ever: %v", n.ID(), err)
			}
			return waitCount <= 1000
		},
	}
	queue := process.NewQueue("archive")
	var advance func()
	advance = func() {
		hasAdvanced, err := archive.Advance()
		if !isInjectedFault(err, n) && process.IsAlive() && !n.hasCorruptFile {
			l.fail("archive of node %d: %v", n.ID(), err)
		}
		maxDelay := 100 * time.Millisecond
		if hasAdvanced {
			maxDelay = 5 * time.Millisecond
		}
		queue.PostAfter(l.DrawDuration(0, maxDelay), advance)
	}
	queue.Post(advance)
	return archive
}
