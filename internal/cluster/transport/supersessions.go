package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// A node passes on the superseded lineages of third nodes in each handshake, and those that it learns later before its next frames on each
// connection. Whoever has received a frame that depends on a takeover, such as a change of members, therefore refuses the original.

// controlSupersessions is followed by the bytes of appendSupersessions.
const controlSupersessions = controlConflict + 1

// maxSupersessionBytes is far above the supersessions of the largest cluster.
const maxSupersessionBytes = 64 << 20

func (t *Transport) getLineageVersion() uint64 {
	if t.options.Lineages == nil {
		return 0
	}
	return t.options.Lineages.GetVersion()
}

// appendSupersessions appends a length of 4 bytes, and the supersessions that are newer than afterVersion.
func (t *Transport) appendSupersessions(buffer []byte, afterVersion uint64) []byte {
	supersessions := t.options.Lineages.EncodeSupersessions(afterVersion)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(supersessions))), supersessions...)
}

func readSupersessions(source *bufio.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(source, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length > maxSupersessionBytes {
		return nil, fmt.Errorf("%w: supersessions of %d bytes, expected at most %d", errProtocol, length, maxSupersessionBytes)
	}
	supersessions := make([]byte, length)
	_, err := io.ReadFull(source, supersessions)
	return supersessions, err
}

// writeNewSupersessions is called after the writer has taken its frames.
func (c *connection) writeNewSupersessions() error {
	t := c.link.transport
	version := t.getLineageVersion()
	if version == c.sentLineageVersion {
		return nil
	}
	encoded := t.appendSupersessions(append(appendFrameHeader(nil, serviceControl, 1), controlSupersessions), c.sentLineageVersion)
	c.sentLineageVersion = version
	_, err := c.secured.Write(encoded)
	return err
}

func (c *connection) receiveSupersessions() error {
	supersessions, err := readSupersessions(c.reader.source)
	if t := c.link.transport; err == nil && t.options.Lineages != nil {
		err = t.mergeSupersessions(supersessions)
	}
	return err
}

func (t *Transport) mergeSupersessions(supersessions []byte) error {
	changed, err := t.options.Lineages.MergeSupersessions(supersessions)
	for _, node := range changed {
		t.CloseSuperseded(node)
	}
	return err
}
