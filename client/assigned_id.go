package client

import (
	"encoding/binary"
	"hash/maphash"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// An ID that Submit assigns stays in the caller's action. Submit must later tell a retry from an action that was
// reused for other content, and must never replace an ID that the caller set, even one that Submit once assigned. The spare
// capacity of the ID's slice therefore holds a hash of the ID and the action's fingerprint. The action in turn points to the
// last byte of the ID that it was assigned last, through the spare capacity of its empty list of unknown fields, which is
// neither encoded, compared nor cloned. The Client keeps no state for that.
const (
	requestIDBytes    = 16
	fingerprintOffset = requestIDBytes + 8
	anchorOffset      = fingerprintOffset + 8
	assignedIDBytes   = anchorOffset + 1
)

// The fields of an Action that a retry may change.
const (
	requestIDFieldNumber = 2
	sessionFieldNumber   = 3
	leasesFieldNumber    = 4
)

const actionFieldNumber = 3

var hashSeed = maphash.MakeSeed()

// hasAssignedBuffer reports whether the ID of action, which may have been truncated, is the last that was assigned to it.
func hasAssignedBuffer(action *meridianv1.Action) bool {
	if cap(action.RequestId) != assignedIDBytes {
		return false
	}
	buffer, anchor := action.RequestId[:assignedIDBytes], action.ProtoReflect().GetUnknown()
	return cap(anchor) == 1 && &anchor[:1][0] == &buffer[anchorOffset] &&
		binary.LittleEndian.Uint64(buffer[requestIDBytes:]) == maphash.Bytes(hashSeed, buffer[:requestIDBytes])
}

// assignRequestID gives a new ID to an action that has none.
func assignRequestID(action *meridianv1.Action, unixNanoseconds int64) {
	buffer := action.RequestId
	if !hasAssignedBuffer(action) {
		buffer = make([]byte, 0, assignedIDBytes)
		if message := action.ProtoReflect(); len(message.GetUnknown()) == 0 {
			message.SetUnknown(buffer[anchorOffset:anchorOffset])
		}
	}
	action.RequestId = appendRequestID(buffer, unixNanoseconds)
	binary.LittleEndian.PutUint64(action.RequestId[requestIDBytes:fingerprintOffset], maphash.Bytes(hashSeed, action.RequestId))
}

// recordFingerprint completes assignRequestID once the action's request is encoded.
func recordFingerprint(action *meridianv1.Action, encodedRequest []byte) {
	binary.LittleEndian.PutUint64(action.RequestId[fingerprintOffset:anchorOffset], computeFingerprint(encodedRequest))
}

// clearOutdatedID removes the ID that Submit assigned to the action of request, if its actor or body has changed since.
func clearOutdatedID(request *meridianv1.Request) {
	action := request.GetAction()
	if len(action.GetRequestId()) != requestIDBytes || !hasAssignedBuffer(action) {
		return
	}
	encoded, err := request.MarshalVT()
	if err == nil && computeFingerprint(encoded) != binary.LittleEndian.Uint64(action.RequestId[fingerprintOffset:anchorOffset]) {
		// The caller may still need the earlier ID, so its memory is not reused.
		action.RequestId = nil
	}
}

// computeFingerprint hashes the actor and the body of the action in a valid encoded Request.
func computeFingerprint(encoded []byte) (fingerprint uint64) {
	number, wireType, length := protowire.ConsumeTag(encoded)
	for number != actionFieldNumber {
		encoded = encoded[length+protowire.ConsumeFieldValue(number, wireType, encoded[length:]):]
		number, wireType, length = protowire.ConsumeTag(encoded)
	}
	for fields, _ := protowire.ConsumeBytes(encoded[length:]); len(fields) > 0; fields = fields[length:] {
		if number, _, length = protowire.ConsumeField(fields); number != requestIDFieldNumber && number != sessionFieldNumber && number != leasesFieldNumber {
			fingerprint += maphash.Bytes(hashSeed, fields[:length])
		}
	}
	return fingerprint
}
