//go:build !linux

package eventloop

// LimitUnsentBytes has an effect only on Linux.
func (*Socket) LimitUnsentBytes(int) {}
