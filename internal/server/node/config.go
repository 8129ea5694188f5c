package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
)

// Config configures a node's process.
type Config struct {
	// Release is the version of the build, for the status.
	Release       string
	DataDirectory string
	// ListenAddress is the client port. PeerListenAddress defaults to the next port.
	ListenAddress, PeerListenAddress string
	// The advertised addresses default to the listeners', with the host name in place of a wildcard.
	AdvertisedAddress, AdvertisedPeerAddress string
	// CertificateHosts are further names and IP addresses for which the certificate is valid.
	CertificateHosts []string
	// Machine defaults to the host name, and Rack to Machine. They are fixed at the node's first start.
	Machine, Rack string
	// Site defaults to the one that the node last declared.
	Site string
	// Seeds holds client addresses of the cluster. The node joins there if the data directory is empty, which
	// needs ReadJoinToken. Otherwise it asks them for its peers' addresses if it finds no topology leader.
	Seeds         []string
	ReadJoinToken func() (string, error)
	// MemoryLimitBytes is the memory that the process aims to stay within.
	MemoryLimitBytes int64
	// MemoryCeilingBytes, if it is larger, replaces MemoryLimitBytes as far as the accounts of online players need it.
	MemoryCeilingBytes int64
	// DeadNodeTimeout is that of topology.Tuning. It applies while this node leads the topology group.
	DeadNodeTimeout time.Duration
	// RoundInterval is round.Tuning.LoadedInterval.
	RoundInterval time.Duration
	Archive       archive.Config
	Scrub         scrub.Options
	// AcceptsClockSteps is clusterclock.Options.AcceptsSteps.
	AcceptsClockSteps bool
	// AllowsTLS12 lets clients without TLS 1.3, such as Mono and Unity, connect. It is off because TLS 1.2 sends the node's certificate
	// in clear text, and costs a connection one more round trip. It never applies between nodes. See journal/design/engine-sdks.md.
	AllowsTLS12 bool
	// ProfileAddress, if not empty, is a loopback address at which pprof is served.
	ProfileAddress string
	Logger         *slog.Logger
	// isSandbox is set by RunSandbox.
	isSandbox bool
}

// resolve validates the configuration, fills in PeerListenAddress, and returns the location that the
// node declares.
func (c *Config) resolve() (*meridianv1.NodeLocation, error) {
	if c.MemoryLimitBytes < MinMemoryLimitBytes {
		return nil, fmt.Errorf("--memory-limit of %d bytes: expected at least %d MiB", c.MemoryLimitBytes, MinMemoryLimitBytes>>20)
	}
	if c.RoundInterval != 0 && (c.RoundInterval < time.Millisecond || c.RoundInterval > round.MaxInterval) {
		return nil, fmt.Errorf("--round-interval %v: expected 1ms to %v, or 0 for the default", c.RoundInterval, round.MaxInterval)
	}
	if c.ProfileAddress != "" && !isLoopback(c.ProfileAddress) {
		return nil, fmt.Errorf("--pprof-listen %q: expected a loopback HOST:PORT, because pprof has no authentication", c.ProfileAddress)
	}
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	host, port, err := splitAddress("--listen", c.ListenAddress)
	if err != nil {
		return nil, err
	}
	c.PeerListenAddress = cmp.Or(c.PeerListenAddress, net.JoinHostPort(host, strconv.Itoa(port+1)))
	peerHost, peerPort, err := splitAddress("--peer-listen", c.PeerListenAddress)
	if err != nil {
		return nil, err
	}
	location := &meridianv1.NodeLocation{ClientAddress: cmp.Or(c.AdvertisedAddress, buildAdvertisedAddress(host, port, hostName))}
	advertisedHost, _, err := splitAddress("--advertise", location.ClientAddress)
	if err != nil {
		return nil, err
	}
	location.PeerAddress = cmp.Or(c.AdvertisedPeerAddress, buildAdvertisedAddress(peerHost, peerPort, advertisedHost))
	if err := errors.Join(validateAdvertised("--advertise", location.ClientAddress), validateAdvertised("--peer-advertise", location.PeerAddress)); err != nil {
		return nil, err
	}
	if location.ClientAddress == location.PeerAddress {
		return nil, fmt.Errorf("--advertise and --peer-advertise are both %s: expected the addresses of two ports", location.PeerAddress)
	}
	location.Machine = cmp.Or(c.Machine, hostName)
	location.Rack, location.Site = cmp.Or(c.Rack, location.Machine), c.Site
	return location, topology.ValidateLocation(location)
}

// keepDeclaredLocation gives location the machine and rack that the topology has for the node, if any, and the site unless it has one.
func (c *Config) keepDeclaredLocation(location, declared *meridianv1.NodeLocation) error {
	if declared == nil {
		return nil
	}
	if cmp.Or(c.Machine, declared.Machine) != declared.Machine || cmp.Or(c.Rack, declared.Rack) != declared.Rack {
		return fmt.Errorf("--machine %q --rack %q: this node has declared machine %q and rack %q; to move it, join again at the same peer address with an empty data directory",
			c.Machine, c.Rack, declared.Machine, declared.Rack)
	}
	location.Machine, location.Rack, location.Site = declared.Machine, declared.Rack, cmp.Or(c.Site, declared.Site)
	return nil
}

func splitAddress(flagName, address string) (host string, port int, err error) {
	host, portText, err := net.SplitHostPort(address)
	parsed, portError := strconv.ParseUint(portText, 10, 16)
	if err != nil || portError != nil || parsed == 0 {
		return "", 0, fmt.Errorf("%s %q: expected HOST:PORT with a port from 1 to 65535", flagName, address)
	}
	return host, int(parsed), nil
}

// validateAdvertised refuses an address that names no single host.
func validateAdvertised(flagName, address string) error {
	host, _, err := splitAddress(flagName, address)
	if parsed, parseError := netip.ParseAddr(host); err == nil && (host == "" || parseError == nil && (parsed.IsUnspecified() || parsed.IsMulticast())) {
		return fmt.Errorf("%s %q: expected a host at which others can reach this node", flagName, address)
	}
	return err
}

func buildAdvertisedAddress(host string, port int, defaultHost string) string {
	if address, err := netip.ParseAddr(host); host == "" || err == nil && address.IsUnspecified() {
		host = defaultHost
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	parsed, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && parsed.IsLoopback()
}
