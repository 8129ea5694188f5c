//go:build !linux

package transport

import "net"

// readSegmentCounts requires Linux. Elsewhere no link counts as lossy.
func readSegmentCounts(net.Conn) segmentCounts { return segmentCounts{} }
