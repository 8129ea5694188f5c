package gateway

import "github.com/dovetailforge/meridian/api/wire"

// Field numbers of Request and of Action.
const (
	tagField, timeoutField, actionField                    = 1, 2, 3
	openSessionField, renewSessionField, closeSessionField = 6, 7, 8
	provenanceField                                        = 13

	checkoutField, importField = 6, 12
)

// requestHeader is what the gateway needs to queue or refuse a request without decoding it.
type requestHeader struct {
	tag       uint64
	timeoutMs uint32
}

// peekHeader returns the fields that precede any malformed part of encoded.
func peekHeader(encoded []byte) (header requestHeader) {
	for fields := (wire.Scanner{Remaining: encoded}); fields.Scan(); {
		switch fields.Number {
		case tagField:
			header.tag = fields.Value
		case timeoutField:
			header.timeoutMs = uint32(fields.Value)
		}
	}
	return header
}

// isInteractive reports whether classifyRequest would return ClassInteractive for encoded, if that has one body.
func isInteractive(encoded []byte) bool {
	for fields := (wire.Scanner{Remaining: encoded}); fields.Scan(); {
		switch fields.Number {
		case openSessionField, renewSessionField, closeSessionField, provenanceField:
			return false
		case actionField:
			for action := (wire.Scanner{Remaining: fields.Bytes}); action.Scan(); {
				if action.Number == checkoutField || action.Number == importField {
					return false
				}
			}
			return len(encoded) < bulkActionBytes
		}
	}
	return true
}
