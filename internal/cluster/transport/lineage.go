package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// After its greeting, each side sends its lineage history: a count byte, then 8 bytes for each lineage. Unless
// the count is 0, a length of 4 bytes and its supersessions follow. It then answers the other's history with controlAccept,
// controlConflict or controlSuperseded. The acceptor sends both in one write, so the dialer waits for no further round trip.

// probeTimeout limits probeNode.
const probeTimeout = time.Second

var errDuplicate = fmt.Errorf("another process has taken over the peer's node ID: %w", errOtherNode)

// Lineages decides which of several processes with one node ID is the node. See package lineage.
type Lineages interface {
	// GetHistory returns at most 255 lineages of node, the current one last.
	GetHistory(node platform.NodeID) []uint64
	// GetCurrent returns the current lineage of node, or 0.
	GetCurrent(node platform.NodeID) uint64
	// Admit reports whether the last lineage of history is current. If that is new, it first durably supersedes the others.
	Admit(node platform.NodeID, history []uint64) bool
	// GetVersion returns a number that rises when this node learns of a superseded lineage of another. It does not block.
	GetVersion() uint64
	// EncodeSupersessions returns those that are newer than afterVersion, or all of them for 0. MergeSupersessions takes
	// those of a peer, without waiting for the disk, and returns the nodes whose current lineage it has changed.
	EncodeSupersessions(afterVersion uint64) []byte
	MergeSupersessions(encoded []byte) (changed []platform.NodeID, err error)
	// ReportDuplicate records that the process at address was refused.
	ReportDuplicate(node platform.NodeID, address string)
}

// encodeIntroduction returns the greeting for a connection of version, and the lineage history.
func (t *Transport) encodeIntroduction(version clusterversion.Version) []byte {
	var history []uint64
	if t.options.Lineages != nil {
		history = t.options.Lineages.GetHistory(t.options.NodeID)
	}
	encoded := append(t.options.makeGreeting(version).encode(), byte(len(history)))
	for _, lineage := range history {
		encoded = binary.LittleEndian.AppendUint64(encoded, lineage)
	}
	if len(history) == 0 {
		return encoded
	}
	return t.appendSupersessions(encoded, 0)
}

// readHistory reads what encodeIntroduction wrote after the greeting.
func readHistory(source *bufio.Reader) (history []uint64, supersessions []byte, err error) {
	count, err := source.ReadByte()
	if err != nil || count == 0 {
		return nil, nil, err
	}
	history = make([]uint64, count)
	if err := binary.Read(source, binary.LittleEndian, history); err != nil {
		return nil, nil, err
	}
	supersessions, err = readSupersessions(source)
	return history, supersessions, err
}

// admitPeer reads the introduction of node id, whose process is at address. It returns the control frame that answers
// it, and errDuplicate if that is a refusal. It closes the connections of the lineages that the peer supersedes.
func (t *Transport) admitPeer(connection *connection, id platform.NodeID, address string) (answer []byte, err error) {
	if err := t.admitVersions(connection, address); err != nil {
		return nil, err
	}
	history, supersessions, err := readHistory(connection.reader.source)
	if err != nil {
		return nil, err
	}
	answer = appendFrameHeader(nil, serviceControl, 1)
	lineages := t.options.Lineages
	if lineages == nil {
		return append(answer, controlAccept), nil
	}
	if hasConflict, err := t.detectConflict(id, history, address); err != nil {
		return nil, err
	} else if hasConflict {
		lineages.ReportDuplicate(id, address)
		return append(answer, controlConflict), errDuplicate
	}
	if id == t.options.NodeID || len(history) == 0 || !lineages.Admit(id, history) {
		lineages.ReportDuplicate(id, address)
		return append(answer, controlSuperseded), errDuplicate
	}
	connection.peerLineage = history[len(history)-1]
	if err := t.mergeSupersessions(supersessions); err != nil {
		return nil, err
	}
	t.CloseSuperseded(id)
	return append(answer, controlAccept), nil
}

// CloseSuperseded closes the connections of every lineage of node but the current one.
func (t *Transport) CloseSuperseded(node platform.NodeID) {
	for _, connection := range t.listConnections() {
		if connection.link.peer.id == node {
			connection.closeIfSuperseded()
		}
	}
}

func (c *connection) closeIfSuperseded() {
	if lineages := c.link.transport.options.Lineages; lineages != nil && lineages.GetCurrent(c.link.peer.id) != c.peerLineage {
		c.close(errDuplicate)
	}
}

// readAnswer reads what node id answered to this node's history.
func (t *Transport) readAnswer(connection *connection, id platform.NodeID) error {
	service, frame, err := connection.reader.readFrame()
	switch {
	case err != nil:
		return err
	case service == serviceControl && frame[0] == controlAccept:
		t.hasBeenAccepted.Store(true)
		return nil
	case service == serviceControl && frame[0] == controlConflict && t.hasBeenAccepted.Load():
		// The peer that has accepted this process will stop the other one, so an exit would leave neither.
		return errors.New("the peer still reaches another process with this node's ID")
	case service == serviceControl && (frame[0] == controlSuperseded || frame[0] == controlConflict) && t.options.OnSuperseded != nil:
		t.options.OnSuperseded(id)
		return errors.New("another process has taken over this node's ID")
	default:
		return fmt.Errorf("%w: first frame has service %d, expected an accept frame", errProtocol, service)
	}
}

// exchangeAsAcceptor returns nil if this node and node id, which dialled from address, accept each other's lineage.
func (t *Transport) exchangeAsAcceptor(connection *connection, id platform.NodeID, address string) error {
	answer, err := t.admitPeer(connection, id, address)
	if errors.Is(err, errVersion) {
		// A dialer that is too old learns that from the greeting. Unread input would reset the connection before that arrives.
		if _, writeError := connection.secured.Write(t.options.makeGreeting(t.options.getGate().Active()).encode()); writeError == nil {
			_, _ = io.Copy(io.Discard, connection.reader.source)
		}
	}
	if answer == nil {
		return err
	}
	connection.sentLineageVersion = t.getLineageVersion()
	if _, writeError := connection.secured.Write(append(t.encodeIntroduction(connection.version), answer...)); err != nil || writeError != nil {
		return errors.Join(err, writeError)
	}
	return t.readAnswer(connection, id)
}

// exchangeAsDialer is the other side of exchangeAsAcceptor.
func (t *Transport) exchangeAsDialer(connection *connection, id platform.NodeID, address string) error {
	connection.sentLineageVersion = t.getLineageVersion()
	if _, err := connection.secured.Write(t.encodeIntroduction(t.options.getGate().Active())); err != nil {
		return err
	}
	answer, err := t.admitPeer(connection, id, address)
	if answer == nil {
		return err
	}
	if _, writeError := connection.secured.Write(answer); err != nil || writeError != nil {
		return errors.Join(err, writeError)
	}
	return t.readAnswer(connection, id)
}

// IsNodeRunning reports whether a process with options.NodeID answers at address, and has that process report
// this one as a duplicate. It must be called before this process listens.
func IsNodeRunning(ctx context.Context, options Options, address string) bool {
	return probeNode(ctx, options, options.NodeID, address, func(secured *tls.Conn) bool {
		if _, err := secured.Write(append(options.makeGreeting(options.getGate().Active()).encode(), 0)); err == nil {
			// The other process closes the connection once it has reported the empty history.
			_, _ = io.Copy(io.Discard, secured)
		}
		return true
	})
}

// probeNode returns the result of exchange if a process of node answers at address within probeTimeout, and otherwise false.
func probeNode(ctx context.Context, options Options, node platform.NodeID, address string, exchange func(*tls.Conn) bool) bool {
	return probeWithPreamble(ctx, options, node, address, Preamble{Address: options.Address}.append(nil), exchange)
}

func probeWithPreamble(ctx context.Context, options Options, node platform.NodeID, address string, preamble []byte, exchange func(*tls.Conn) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	socket, err := dial.Dialer{}.DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	secured := tls.Client(socket, options.GetDialTLS())
	if _, err := socket.Write(preamble); err != nil || secured.Handshake() != nil {
		return false
	}
	id, err := options.IdentifyPeer(secured.ConnectionState())
	return err == nil && id == node && exchange(secured)
}
