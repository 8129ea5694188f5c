package conformance

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// listenWithoutAccepting returns an address at which Linux drops each attempt to connect, as a machine without power does.
func listenWithoutAccepting(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	raw, err := listener.(*net.TCPListener).SyscallConn()
	requireNoError(t, err)
	controlError := raw.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), 0) })
	requireNoError(t, errors.Join(controlError, err))
	// A backlog of 0 holds one connection.
	socket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return listener.Addr().String()
}

// namedCluster has one host name, whose first IP addresses are unreachable and whose others are those of its nodes.
type namedCluster struct {
	*scriptedCluster
	// tested starts the driver in a mount namespace with a hosts file of its own.
	tested sdk
}

func startNamedCluster(t *testing.T, tested sdk, unreachableCount, nodeCount int) namedCluster {
	const hostName = "ledger.test"
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	// The port is free on every address while this socket, which does not listen, is bound to it on all of them.
	port := reservePort(t)
	c, hosts := startScriptedCluster(t, 0), []string{"127.0.0.1 localhost\n"}
	for index := range unreachableCount + nodeCount {
		// These share equally many bits with their source address, 127.0.0.1, so a resolver does not reorder them.
		ipAddress := fmt.Sprintf("127.128.0.%d", index+1)
		hosts = append(hosts, ipAddress+" "+hostName+"\n")
		if address := fmt.Sprintf("%s:%d", ipAddress, port); index < unreachableCount {
			listenWithoutAccepting(t, address)
		} else {
			listener, err := net.Listen("tcp", address)
			requireNoError(t, err)
			c.addNode(listener)
		}
	}
	c.credentials.Addresses = []string{fmt.Sprintf("%s:%d", hostName, port)}
	requireNoError(t, os.WriteFile(hostsPath, []byte(strings.Join(hosts, "")), 0o600))
	prefix := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount --bind "$0" /etc/hosts && RESOLV_MULTI=on exec "$@"`, hostsPath}
	if output, err := exec.Command(prefix[0], slices.Concat(prefix[1:], []string{"true"})...).CombinedOutput(); err != nil {
		t.Skipf("a process cannot have a hosts file of its own: %v: %s", err, output)
	}
	tested.command = slices.Concat(prefix, tested.command)
	return namedCluster{c, tested}
}

func reservePort(t *testing.T) int {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	syscall.CloseOnExec(descriptor)
	syscall.ForkLock.RUnlock()
	requireNoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(descriptor) })
	requireNoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{}))
	requireNoError(t, syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	bound, err := syscall.Getsockname(descriptor)
	requireNoError(t, err)
	return bound.(*syscall.SockaddrInet4).Port
}

func (c namedCluster) connectByName(failoverTimeoutMs int) *driver {
	return connectDriver(c.t, c.tested, clientOptions{CredentialsPath: saveCredentials(c.t, c.credentials), FailoverTimeoutMs: failoverTimeoutMs})
}

func TestUnreachableAddressesOfAHostNameDelayNoDialBeyondItsTimeout(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		// A client that picks an address at random succeeds in all dials once in 9^6 trials.
		const unreachableCount, dialCount, tcpTimeout = 8, 6, 1500 * time.Millisecond
		runUnlessStalled(t, func(t *testing.T) error {
			c := startNamedCluster(t, tested, unreachableCount, 1)
			d, node := c.connectByName(longTimeoutMs), c.nodes[0]
			for range dialCount {
				c.answerUntilResult(d.submitRequest(newGrant(player)))
				closeTime := time.Now()
				node.closeConnections()
				if delay := node.dialTimes.measureDelay(t, closeTime); delay >= tcpTimeout {
					return fmt.Errorf("the ninth IP address was dialed after %v, expected less than %v", delay, tcpTimeout)
				}
			}
			return nil
		})
	})
}

// A stall lets the attempt for the next IP address start too, which may win.
func TestHostNameLeadsToItsNextAddressAfterARefusalOrASilence(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const nodeCount, refusingCount = 3, 1
		runUnlessStalled(t, func(t *testing.T) error {
			c := startNamedCluster(t, tested, 0, nodeCount)
			for index, node := range c.nodes {
				node.isDown.Store(index < refusingCount)
				node.isSilent.Store(true)
			}
			// The refusals count as an outage, after which the timeout is 16 times as long.
			c.connectByName(50).submitRequest(newGrant(player))
			for _, expectedIndex := range []int{1, 2, 1} {
				if index := slices.Index(c.nodes, c.receiveAttempt().node); index != expectedIndex {
					return fmt.Errorf("the call reached the IP address with index %d, expected %d", index, expectedIndex)
				}
			}
			if count := c.nodes[0].connectionCount.Load(); count != 2 {
				return fmt.Errorf("%d dials of the refusing IP address, expected 2", count)
			}
			return nil
		})
	})
}
