package platform

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxAlarmDelay is the longest delay of PostAfter for which a millisecond matters.
	maxAlarmDelay = 10 * time.Millisecond
	maxAlarmCount = 16
)

// alarmPool makes short timers punctual. An idle Go process sleeps in epoll_wait, whose timeout is a whole number of milliseconds
// and is extended by the timer slack, so a timer is up to 1.5 ms late. An alarm is a timerfd in the runtime's poller. Nothing
// reads it: its expiry ends the sleep, and the runtime then finds the timer due. It is safe for concurrent use.
type alarmPool struct {
	mutex     sync.Mutex
	all, free []*alarm
	isClosed  bool
}

type alarm struct {
	file       *os.File
	descriptor int
}

// runAfter is time.AfterFunc.
func (p *alarmPool) runAfter(delay time.Duration, task func()) {
	if delay <= 0 || delay > maxAlarmDelay {
		time.AfterFunc(delay, task)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := p.takeAlarm()
	if taken == nil {
		time.AfterFunc(delay, task)
		return
	}
	time.AfterFunc(delay, func() {
		task()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.free = append(p.free, taken)
	})
	// The alarm is set second, so it never expires before the timer. If that fails, the timer is only late.
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(taken.descriptor), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
}

// takeAlarm returns nil if none is available. The caller holds mutex.
func (p *alarmPool) takeAlarm() (taken *alarm) {
	switch last := len(p.free) - 1; {
	case p.isClosed:
	case last >= 0:
		taken, p.free = p.free[last], p.free[:last]
	case len(p.all) < maxAlarmCount:
		if descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
			taken = &alarm{os.NewFile(uintptr(descriptor), "alarm"), descriptor}
			p.all = append(p.all, taken)
		}
	}
	return taken
}

func (p *alarmPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, closed := range p.all {
		_ = closed.file.Close() // Nothing was written.
	}
	p.all, p.isClosed = nil, true
}
