//go:build !linux

package eventloop

import (
	"errors"
	"syscall"
	"time"
)

// poller exists only on Linux. Elsewhere New fails, so none of its methods is called.
type poller struct{}

func newPoller() (*poller, error)                      { return nil, errors.ErrUnsupported }
func (*poller) close() error                           { return errors.ErrUnsupported }
func (*poller) addSocket(syscall.RawConn) (int, error) { return 0, errors.ErrUnsupported }
func (*poller) closeSocket(int)                        {}
func (*poller) setInterest(int, bool, bool)            {}
func (*poller) appendEvents(events []event) []event    { return events }
func (*poller) setDeadline(time.Time)                  {}
func (*poller) waitUntilReady() bool                   { return false }
