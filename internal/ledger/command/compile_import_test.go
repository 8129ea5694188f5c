package command

import (
	"bytes"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestImportStoresNoUnknownField(t *testing.T) {
	items := &meridianv1.ItemColumns{Types: []uint32{34}, Quantities: []int64{1}}
	expected, _ := items.MarshalVT()
	items.ProtoReflect().SetUnknown([]byte{0x7b, 0x74})
	action := &meridianv1.Action{Actor: 7, RequestId: []byte("0123456789abcdef"), Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}}
	compiled, refusal := new(Compiler).Compile(&meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}, "operator")
	if refusal == nil && !bytes.Equal(compiled.Payload, expected) {
		t.Errorf("payload %x, expected %x or a refusal", compiled.Payload, expected)
	}
}
