// Package wire holds what the gateway and the Go SDK share below the protobuf messages: the framed
// protocol, a gRPC codec that passes encoded messages through, and batch encoding without decoding.
package wire

import (
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// FramedProtocol is the ALPN name of the framed protocol. Each frame is a 4-byte big-endian length
	// and a payload. The client's first frame is its token, and the others are RequestBatch messages.
	// The server's frames are ResponseBatch messages; the first is empty if it accepts the token. A
	// Response with tag 0 gives the reason why the server closes the connection.
	FramedProtocol = "meridian/1"
	// FramedProtocolWithUploadReports is FramedProtocol for a caller that accepts empty batches while its large batch is arriving.
	FramedProtocolWithUploadReports = "meridian/1+upload-reports"
	// UploadReportsKey is the metadata in which a caller of Exchange asks for those batches, with the value "true".
	UploadReportsKey = "meridian-upload-reports"
	// FrameHeaderBytes is the size of a frame's length prefix.
	FrameHeaderBytes = 4
	// MaxRequestBatchBytes limits an encoded RequestBatch.
	MaxRequestBatchBytes = 4 << 20
	// MaxRequestBytes limits an encoded Request.
	MaxRequestBytes = 2 << 20
	// MaxResponseBatchBytes limits an encoded ResponseBatch or FeedBatch.
	MaxResponseBatchBytes = 1 << 30
	// ReceiveLimitKey is the metadata in which a caller states the receive limit of its gRPC library.
	ReceiveLimitKey = "meridian-max-receive-bytes"
	// WindowBytes is the HTTP/2 flow control window. A static window avoids a ping for each message.
	WindowBytes = 4 << 20
	// MaxIdleBufferBytes is the largest buffer that a connection keeps for reuse.
	MaxIdleBufferBytes = 64 << 10

	// batchElementKey is the protobuf key of field 1, length-delimited, in both batch messages.
	batchElementKey = 1<<3 | byte(protowire.BytesType)
	// DeferredRequestsField is the number of RequestBatch.deferred_requests.
	DeferredRequestsField = 2
	// IsBusyField is the number of ResponseBatch.is_busy.
	IsBusyField = 2
	// IsStoppingField is the number of ResponseBatch.is_stopping.
	IsStoppingField = 8
	// MinFailoverTimeoutField is the number of ResponseBatch.min_failover_timeout_ms.
	MinFailoverTimeoutField = 9
	// NotificationsField is the number of ResponseBatch.notifications.
	NotificationsField = 3
)

// MaxDepartureDelay is the longest that a client may wait after ResponseBatch.is_stopping before it dials another node.
const MaxDepartureDelay = 500 * time.Millisecond

// ErrMalformed reports bytes that are not a valid encoding of the expected message.
var ErrMalformed = errors.New("malformed protobuf message")

// FormatServerName returns the DNS name that every node's certificate has in the cluster clusterID.
func FormatServerName(clusterID string) string { return clusterID + ".meridian" }

// AppendElement appends to a RequestBatch or ResponseBatch the element whose encoding is the
// concatenation of body and suffix. A scalar field in suffix overrides the same field in body.
func AppendElement(batch, body, suffix []byte) []byte {
	batch = binary.AppendUvarint(append(batch, batchElementKey), uint64(len(body)+len(suffix)))
	return append(append(batch, body...), suffix...)
}

// AppendDeferredRequest is AppendElement for RequestBatch.deferred_requests.
func AppendDeferredRequest(batch, body, suffix []byte) []byte {
	keyIndex := len(batch)
	batch = AppendElement(batch, body, suffix)
	batch[keyIndex] = DeferredRequestsField<<3 | byte(protowire.BytesType)
	return batch
}

// AppendVarintField appends a protobuf field of the varint wire type.
func AppendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return binary.AppendUvarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

// Scanner iterates over the fields of an encoded protobuf message without allocating.
type Scanner struct {
	// Remaining holds the fields that Scan has not reached.
	Remaining []byte
	// Number is the current field's number.
	Number protowire.Number
	// Value is the current field's value if it is a varint, and otherwise 0.
	Value uint64
	// Bytes is the current field's value if it is length-delimited, and otherwise nil.
	Bytes []byte
	// Type is the current field's wire type.
	Type protowire.Type
	// Malformed is set when Scan stops at an invalid encoding.
	Malformed bool
}

// Scan advances to the next field and reports whether there is one.
func (s *Scanner) Scan() bool {
	data := s.Remaining
	if len(data) == 0 {
		return false
	}
	keyLength := 1
	if key := data[0]; key >= 1<<3 && key < 0x80 {
		s.Number, s.Type = protowire.Number(key>>3), protowire.Type(key&7)
	} else if s.Number, s.Type, keyLength = protowire.ConsumeTag(data); keyLength < 0 {
		return s.stopMalformed()
	}
	data = data[keyLength:]
	var valueLength int
	switch s.Type {
	case protowire.VarintType:
		s.Bytes = nil
		s.Value, valueLength = protowire.ConsumeVarint(data)
	case protowire.BytesType:
		s.Value = 0
		s.Bytes, valueLength = protowire.ConsumeBytes(data)
	default:
		s.Value, s.Bytes = 0, nil
		valueLength = protowire.ConsumeFieldValue(s.Number, s.Type, data)
	}
	if valueLength < 0 {
		return s.stopMalformed()
	}
	s.Remaining = data[valueLength:]
	return true
}

func (s *Scanner) stopMalformed() bool {
	s.Remaining, s.Malformed = nil, true
	return false
}
