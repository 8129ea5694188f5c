// Package diskio classifies the errors of file operations, and applies the policy for them.
package diskio

import (
	"errors"
	"syscall"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// ErrSourceUnavailable is wrapped by the error of a read of a restored file that is still in its backup, if that cannot be read.
var ErrSourceUnavailable = errors.New("the restored history is still being fetched, and its backup is unavailable")

// DeferredFile is a restored file whose reads may go to its backup.
type DeferredFile interface {
	// SetSourceVerifier is not concurrent with reads. One whose content comes from the backup, and fails verify, then returns
	// ErrSourceUnavailable: all replicas share that object, so its damage is not that of a replica.
	SetSourceVerifier(verify func(content []byte, offset int64) error)
}

// IsDamage reports whether readError shows wrong content, a missing file or an unreadable sector.
func IsDamage(readError error) bool {
	return errors.Is(readError, platform.ErrCorrupt) || errors.Is(readError, syscall.EIO)
}

// IsTransient reports whether err is a lack of disk space, descriptors or memory, or ErrSourceUnavailable, which says nothing about the files.
// The operation may succeed if it is repeated from its start.
func IsTransient(err error) bool {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if errors.Is(err, errno) {
			return true
		}
	}
	return errors.Is(err, ErrSourceUnavailable)
}
