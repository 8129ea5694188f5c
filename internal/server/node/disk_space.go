package node

import (
	"errors"
	"fmt"
	"time"
)

const (
	diskSpaceRetryInterval = 100 * time.Millisecond
	// diskSpaceLogPeriod is the number of retries for each line in the log.
	diskSpaceLogPeriod = 600
)

var errCloseBlocked = errors.New("a replica cannot close, because its write waits for disk space")

// waitForDiskSpace delays a machine's write that failed with err. A node that is stopping cannot close that
// machine, so it exits without doing so. That loses nothing, like any crash.
func (p *process) waitForDiskSpace(err error) {
	if p.isStopping.Load() {
		p.fail(fmt.Errorf("%w: %w", errCloseBlocked, err))
	} else if p.diskSpaceRetryCount.Add(1)%diskSpaceLogPeriod == 1 {
		p.logger.Warn("a write waits for disk space", "error", err)
	}
	time.Sleep(diskSpaceRetryInterval)
}
