package shard

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
)

// VisitHandedOffActions calls visit with the encoded command of each action that packet hands off.
func VisitHandedOffActions(packet []byte, visit func(encoded []byte)) {
	channel.VisitMessages(packet, func(message []byte) {
		if len(message) == 0 || messageType(message[0]) != messageActionHandoff {
			return
		}
		reader := codec.NewReader(message)
		kind, _, _ := readMessageHeader(&reader)
		if readHandoffHeader(kind, &reader); reader.Err() == nil {
			visit(reader.Rest())
		}
	})
}

// VisitCommands calls visit with each encoded command that packet asks its receiver to execute. It may be malformed.
func VisitCommands(packet []byte, visit func(encoded []byte)) {
	channel.VisitMessages(packet, func(message []byte) {
		if len(message) > 0 && messageRoles[message[0]] == startsFragment {
			visit((&input{data: message, kind: messageType(message[0])}).getCommand())
		}
	})
}
