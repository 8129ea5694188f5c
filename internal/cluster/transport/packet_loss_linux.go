package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// readSegmentCounts returns zeros unless socket is an open TCP connection.
func readSegmentCounts(socket net.Conn) (counts segmentCounts) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return counts
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				counts = segmentCounts{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Bytes_acked}
			}
		})
	}
	return counts
}
