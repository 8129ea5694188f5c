package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
)

const (
	// Ports are chosen below Linux's ephemeral range, so that no outgoing connection takes the port
	// of a node that is down.
	firstPort, portCount = 10000, 22000
	maxPortAttemptCount  = 1000
)

// reservations holds, until the process exits, a UDP socket with the number of each TCP port that it has chosen.
// A node's TCP port is free before the node starts and while it is down. Without the UDP socket, another
// cluster on this machine could choose it in that time.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

// tryReserveAddress fails if this or another process has reserved address.
func tryReserveAddress(address string) bool {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	reservations.Lock()
	defer reservations.Unlock()
	reservations.sockets = append(reservations.sockets, socket)
	return true
}

// ReserveFreeAddress returns a loopback address whose TCP port is free. No other call, in any process,
// returns it while this process runs.
func ReserveFreeAddress() (string, error) {
	for range maxPortAttemptCount {
		address := formatLoopbackAddress(firstPort + rand.IntN(portCount))
		if !tryReserveAddress(address) {
			continue
		}
		if isTCPPortFree(address) {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d in %d attempts", firstPort, firstPort+portCount-1, maxPortAttemptCount)
}

// finishPidfdCheck has package os test its support for pidfds. It does that once, in a child that it forks without syscall.ForkLock.
var finishPidfdCheck = sync.OnceFunc(func() {
	if process, err := os.FindProcess(os.Getpid()); err == nil {
		_ = process.Release()
	}
})

func isTCPPortFree(address string) bool {
	finishPidfdCheck()
	// A process that is forked meanwhile would keep the listener until its exec. On other systems, net.Listen may take this lock itself.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

func formatLoopbackAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
