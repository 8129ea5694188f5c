package durability

import (
	"fmt"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func encodeNumbers(numbers ...uint64) (encoded []byte) {
	for _, number := range numbers {
		encoded = codec.AppendUint(encoded, number)
	}
	return encoded
}

func encodePacket(source command.ShardID, acknowledged, number uint64, message string) []byte {
	return codec.AppendBytes(encodeNumbers(uint64(source), acknowledged, number), []byte(message))
}

func encodeCommand(requestID byte) []byte {
	return (&command.Command{Type: command.TypeCheckout, Actor: 1, RequestID: command.RequestID{requestID}}).Append(nil)
}

func TestOutputsNeedCommittedEntries(t *testing.T) {
	success := codec.AppendProto(nil, &meridianv1.Response{Timestamp: 1})
	refusal := codec.AppendProto(nil, &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_OVERLOADED}})
	for name, test := range map[string]struct {
		send              func(*OutputChecker)
		expectedViolation string
	}{
		"committed reply":          {func(o *OutputChecker) { o.CheckReply(encodeCommand(1), success) }, ""},
		"refusal":                  {func(o *OutputChecker) { o.CheckReply(encodeCommand(2), refusal) }, ""},
		"uncommitted reply":        {func(o *OutputChecker) { o.CheckReply(encodeCommand(2), success) }, "no committed entry"},
		"uncommitted execution":    {func(o *OutputChecker) { o.CheckExecution(1, 6) }, "execution of index 6"},
		"retransmission":           {func(o *OutputChecker) { o.CheckPacket(2, encodePacket(1, 7, 1, "sent")) }, ""},
		"early acknowledgement":    {func(o *OutputChecker) { o.CheckPacket(2, encodePacket(1, 8, 1, "sent")) }, "acknowledges message 8"},
		"different retransmission": {func(o *OutputChecker) { o.CheckPacket(2, encodePacket(1, 7, 1, "other")) }, "two different messages"},
	} {
		var violation string
		checker := NewChecker(3, func(format string, arguments ...any) { violation += fmt.Sprintf(format, arguments...) })
		checker.getGroup(1).committedIndex = 5
		outputs := NewOutputChecker(checker)
		outputs.RecordCommand(encodeCommand(1))
		outputs.RecordPacket(1, encodePacket(2, 0, 7, "logged"))
		outputs.CheckPacket(2, encodePacket(1, 0, 1, "sent"))
		if test.send(outputs); (violation == "") != (test.expectedViolation == "") || !strings.Contains(violation, test.expectedViolation) {
			t.Errorf("%s: violation %q, expected %q", name, violation, test.expectedViolation)
		}
	}
}
