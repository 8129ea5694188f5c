//go:build !linux

package wire

import (
	"errors"
	"net"
)

// WrapSocket returns connection. Only Linux has a faster path.
func WrapSocket(connection net.Conn) net.Conn { return connection }

// ReceiveFromSocket requires Linux.
func ReceiveFromSocket(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

// SendToSocket requires Linux.
func SendToSocket(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
