//go:build !linux

package eventloop

// LimitUnsentBytes has an effect only on Linux.
func (*Socket) LimitUnsentBytes(int) {}

func (*Socket) getSendQueueBytes() int { return 0 }

func (*Socket) getReceiveQueueBytes() int { return 0 }
