//go:build !linux

package wire

import "net"

// WrapSocket returns connection. Only Linux has a faster path.
func WrapSocket(connection net.Conn) net.Conn { return connection }
