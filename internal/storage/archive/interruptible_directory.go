package archive

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// maxBlockedReadCount bounds the reads in progress, each of which may hold a thread for as long as its share hangs.
const maxBlockedReadCount = 2048

// interruptibleDirectory is a mountedDirectory whose reads end with ctx or at a timeout, as those of a bucket do. A system call on a hung
// share cannot be interrupted, and a replica waits for its queries before it closes.
type interruptibleDirectory struct {
	*mountedDirectory
	ctx context.Context
	// readTimeout is the time without progress after which a read fails.
	readTimeout time.Duration
	readCount   atomic.Int32
}

// ReadObject implements history.ObjectStore. Only the caller's goroutine writes to output.
func (d *interruptibleDirectory) ReadObject(name string, offset, length int64, output io.Writer) error {
	if d.readCount.Add(1) > maxBlockedReadCount {
		d.readCount.Add(-1)
		return d.newUnavailableError(fmt.Errorf("%d reads have not returned", maxBlockedReadCount))
	}
	ctx, noteProgress, cancel := newTransferContext(d.ctx, d.readTimeout, length)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(d.newUnavailableError(context.Cause(ctx))) })()
	go func() {
		defer d.readCount.Add(-1)
		writer.CloseWithError(d.mountedDirectory.ReadObject(name, offset, length, writer))
	}()
	_, err := io.Copy(progressWriter{output, noteProgress}, reader)
	return err
}
