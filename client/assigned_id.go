package client

import (
	"encoding/binary"
	"hash/maphash"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// An ID that Submit assigns stays in the caller's action. Submit must later tell a retry from an action that was
// reused for other content, and must never replace an ID that the caller chose. The spare capacity of the ID's slice
// therefore holds a hash of the ID, which marks it as assigned, and the action's fingerprint. The Client keeps no state for that.
const (
	requestIDBytes    = 16
	fingerprintOffset = requestIDBytes + 8
	assignedIDBytes   = fingerprintOffset + 8
)

// The fields of an Action that a retry may change.
const (
	requestIDFieldNumber = 2
	sessionFieldNumber   = 3
	leasesFieldNumber    = 4
)

const actionFieldNumber = 3

var hashSeed = maphash.MakeSeed()

// hasAssignedBuffer reports whether requestID, which may have been truncated, is in the memory of an assigned ID.
func hasAssignedBuffer(requestID []byte) bool {
	return cap(requestID) == assignedIDBytes &&
		binary.LittleEndian.Uint64(requestID[requestIDBytes:fingerprintOffset]) == maphash.Bytes(hashSeed, requestID[:requestIDBytes])
}

// assignRequestID gives a new ID to an action that has none.
func assignRequestID(action *meridianv1.Action, unixNanoseconds int64) {
	buffer := action.RequestId
	if !hasAssignedBuffer(buffer) {
		buffer = make([]byte, 0, assignedIDBytes)
	}
	action.RequestId = appendRequestID(buffer, unixNanoseconds)
	binary.LittleEndian.PutUint64(action.RequestId[requestIDBytes:fingerprintOffset], maphash.Bytes(hashSeed, action.RequestId))
}

// recordFingerprint completes assignRequestID once the action's request is encoded.
func recordFingerprint(action *meridianv1.Action, encodedRequest []byte) {
	binary.LittleEndian.PutUint64(action.RequestId[fingerprintOffset:assignedIDBytes], computeFingerprint(encodedRequest))
}

// clearOutdatedID removes the ID that Submit assigned to the action of request, if its actor or body has changed since.
func clearOutdatedID(request *meridianv1.Request) {
	action := request.GetAction()
	if len(action.GetRequestId()) != requestIDBytes || !hasAssignedBuffer(action.RequestId) {
		return
	}
	encoded, err := request.MarshalVT()
	if err == nil && computeFingerprint(encoded) != binary.LittleEndian.Uint64(action.RequestId[fingerprintOffset:assignedIDBytes]) {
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
