//go:build !linux

package eventloop

// LimitUnsentBytes has an effect only on Linux.
func (*Socket) LimitUnsentBytes(int) {}

// GetSendQueueBytes returns 0 except on Linux.
func (*Socket) GetSendQueueBytes() int { return 0 }
