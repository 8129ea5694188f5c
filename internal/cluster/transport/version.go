package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// The preamble, the TLS handshake and the greeting that follows it never change, so any two releases can tell each other
// their versions. All that comes afterwards has the protocol of the dialer's greeting.

const (
	greetingBytes = 3
	// versionErrorInterval is the least time between two log records about peers with an incompatible version.
	versionErrorInterval = 10 * time.Second
	// syntheticMarker ends a greeting in the protocol of the synthetic version, which a binary that misread the version would not expect.
	syntheticMarker = "next"
)

// errVersion is wrapped by the errors for a peer that cannot run beside this node.
var errVersion = errors.New("incompatible version")

// greeting is each side's first message.
type greeting struct {
	// version selects the protocol of the connection. It is the dialer's active version.
	version clusterversion.Version
	// latest is that of the sender's binary, and required what the sender knows the cluster to require.
	latest, required clusterversion.Version
}

func (o *Options) makeGreeting(version clusterversion.Version) greeting {
	return greeting{version: version, latest: clusterversion.Latest, required: o.getGate().Required()}
}

func (o *Options) getGate() *clusterversion.Gate {
	if o.ClusterVersion == nil {
		return new(clusterversion.Gate)
	}
	return o.ClusterVersion
}

func (g greeting) encode() []byte {
	encoded := []byte{byte(g.version), byte(g.latest), byte(g.required)}
	if g.version.IsSynthetic() {
		return append(encoded, syntheticMarker...)
	}
	return encoded
}

func readGreeting(source io.Reader) (greeting, error) {
	var encoded [greetingBytes]byte
	_, err := io.ReadFull(source, encoded[:])
	g := greeting{clusterversion.Version(encoded[0]), clusterversion.Version(encoded[1]), clusterversion.Version(encoded[2])}
	if err == nil && g.version.IsSynthetic() {
		_, err = io.CopyN(io.Discard, source, int64(len(syntheticMarker)))
	}
	return g, err
}

// admitVersions reads the greeting of the process at address, and returns an error if the two cannot run together.
// Only a version that the cluster requires makes this node exit: one binary that is too new must not stop all others.
func (t *Transport) admitVersions(connection *connection, address string) error {
	peer, err := readGreeting(connection.reader.source)
	if err != nil {
		return err
	}
	if err := clusterversion.Supported.VerifyRequired(peer.required); err != nil {
		if t.options.OnOutdated != nil {
			t.options.OnOutdated(err)
		}
		return fmt.Errorf("%w: %w", errVersion, err)
	}
	switch required := t.options.getGate().Required(); {
	case peer.latest < required:
		err = fmt.Errorf("%w: the node at %q supports cluster versions up to %d, expected %d: start it with a newer binary", errVersion, address, peer.latest, required)
	case peer.version < clusterversion.Oldest || peer.version > clusterversion.Latest:
		err = fmt.Errorf("%w: the node at %q uses cluster version %d, expected %d to %d", errVersion, address, peer.version, clusterversion.Oldest, clusterversion.Latest)
	default:
		connection.version = peer.version
	}
	t.logVersionError(err)
	return err
}

// logVersionError logs err if it wraps errVersion, at most once in versionErrorInterval.
func (t *Transport) logVersionError(err error) {
	now, dueTime := int64(t.getElapsedTime()), t.versionErrorTime.Load()
	if errors.Is(err, errVersion) && now >= dueTime && t.versionErrorTime.CompareAndSwap(dueTime, now+int64(versionErrorInterval)) {
		t.options.Logger.Error("refused a peer", "error", err)
	}
}

// isOutdated reports whether the cluster has switched to a later protocol than that of the connection.
func (c *connection) isOutdated() bool {
	return c.version.Formats().Protocol < c.link.transport.options.getGate().Active().Formats().Protocol
}

// IsEarlierReleaseRunning reports whether node runs a release from before clusterversion.FirstRolling at address. Such a release
// closes the connection after a preamble of any other, so only a TLS handshake that follows its own preamble identifies it.
func IsEarlierReleaseRunning(ctx context.Context, options Options, node platform.NodeID, address string) bool {
	for version := clusterversion.FirstRolling - 1; version > 0; version-- {
		// A node of this release logs an earlier preamble only if it names laneMain.
		preamble := Preamble{Address: options.Address, lane: laneSnapshot}.append(nil)
		preamble[len(preambleMagic)-1] = version.Formats().Protocol
		if probeWithPreamble(ctx, options, node, address, preamble, func(*tls.Conn) bool { return true }) {
			return true
		}
	}
	return false
}
