package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/protocol"
)

// After the TLS handshake, each side first sends two bytes: the protocol version of its binary, and the version that it
// knows the cluster to require. The frames that follow are those of the cluster's active version, whatever the binaries.

const (
	// firstReleaseMagic is the preambleMagic of the first release, which exchanges no versions.
	firstReleaseMagic = "MRDN\x02"
	// versionErrorInterval is the least time between two log records about peers with an incompatible version.
	versionErrorInterval = 10 * time.Second
)

// errVersion is wrapped by the errors for a peer that cannot run beside this node.
var errVersion = errors.New("incompatible protocol version")

func (o *Options) getRequiredVersion() byte {
	if o.GetRequiredVersion == nil {
		return protocol.FirstRollingVersion
	}
	return byte(o.GetRequiredVersion())
}

func (o *Options) encodeVersions() []byte { return []byte{protocol.Version, o.getRequiredVersion()} }

// verifyPeerVersions reads the peer's versions, and returns an error if either binary is too old.
func (t *Transport) verifyPeerVersions(connection *connection, address string) error {
	var versions [2]byte
	if _, err := io.ReadFull(connection.reader.source, versions[:]); err != nil {
		return err
	}
	peerVersion, requiredVersion := versions[0], versions[1]
	if requiredVersion > protocol.Version {
		if t.options.OnOutdated != nil {
			t.options.OnOutdated(uint32(requiredVersion))
		}
		return fmt.Errorf("%w: the cluster requires version %d", errVersion, requiredVersion)
	}
	if minVersion := max(protocol.MinVersion, t.options.getRequiredVersion()); peerVersion < minVersion {
		err := fmt.Errorf("%w: the node at %q has version %d, expected at least %d: start it with a newer binary", errVersion, address, peerVersion, minVersion)
		t.logVersionError(err)
		return err
	}
	return nil
}

func (t *Transport) logVersionError(err error) {
	now, next := int64(time.Since(t.startTime)), t.versionErrorTime.Load()
	if now >= next && t.versionErrorTime.CompareAndSwap(next, now+int64(versionErrorInterval)) {
		t.options.Logger.Error("refused a peer", "error", err)
	}
}

// IsFirstReleaseRunning reports whether a node of this cluster runs the first release at address.
func IsFirstReleaseRunning(ctx context.Context, options Options, address string) (isRunning bool) {
	// A later release logs a preamble of the first only on laneMain.
	preamble := Preamble{Address: options.Address, lane: laneSnapshot}.append(nil)
	copy(preamble, firstReleaseMagic)
	probeNode(ctx, options, address, preamble, func(platform.NodeID, *tls.Conn) { isRunning = true })
	return isRunning
}
