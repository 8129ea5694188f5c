package gateway

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/internal/base/handshakes"
)

// growDescriptorTable gives the kernel's table of the process's file descriptors its final size, at 8 bytes for each.
//
// The kernel doubles that table on demand, and then blocks every thread that needs a new descriptor for an RCU grace period.
// An event loop that took over a connection stalled for up to 50 ms in that way. A failure leaves only that risk.
func growDescriptorTable() {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	lastDescriptor := min(handshakes.GetDescriptorLimit(), maxConnectionCount+maxReservedDescriptorCount) - 1
	if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, lastDescriptor); err == nil {
		_ = unix.Close(duplicate)
	}
}
