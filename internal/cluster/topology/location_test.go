package topology

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestStatusOfANodeWithInvalidUTF8HasAJSONForm(t *testing.T) {
	location := &meridianv1.NodeLocation{PeerAddress: "s\xfcd:1", ClientAddress: "s\xfcd:2", Machine: "s\xfcd", Rack: "s\xfcd"}
	record := &meridianv1.NodeRecord{Id: 1, Location: location.CloneVT()}
	builder := statusBuilder{status: &meridianv1.ClusterStatus{}}
	builder.status.Nodes = append(builder.status.Nodes, builder.buildNodeStatus(record))
	builder.addWarning("node %s does not answer", location.PeerAddress)
	if _, err := protojson.Marshal(builder.status); err != nil {
		t.Fatal(err)
	}
	if !record.Location.EqualVT(location) {
		t.Fatalf("the stored location is %v, expected %v", record.Location, location)
	}
}
