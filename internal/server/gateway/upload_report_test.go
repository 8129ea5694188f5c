package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestCallerThatHasOnlyPingedGetsNoUploadReports(t *testing.T) {
	clock := &manualClock{}
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}, Runtime: clock})
	framed, _ := openFramedStream(t, cluster)
	batch := &meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}
	// The padding is a field that a node skips.
	encoded := protowire.AppendBytes(protowire.AppendTag(mustSucceed(batch.MarshalVT()), 99, protowire.BytesType), make([]byte, 256<<10))
	for name, stream := range map[string]wire.Stream{"framed": framed, "gRPC": wire.NewGRPCStream(openExchange(t, cluster))} {
		exchangeFrames(t, stream, nil)
		for range 2 { // An empty batch may also follow the response.
			clock.time.Add(int64(time.Second))
			if responses := exchangeFrames(t, stream, encoded); len(responses) != 1 {
				t.Errorf("%s: a batch has %d responses, expected 1", name, len(responses))
			}
		}
	}
}
