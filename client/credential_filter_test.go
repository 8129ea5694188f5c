package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// unfilteredQueries returns a record without a credential, as a node does that has no filter by credential.
type unfilteredQueries struct{}

func (unfilteredQueries) AppendResponse(_ context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	return codec.AppendProto(buffer, &meridianv1.Response{History: &meridianv1.HistoryPage{Records: []*meridianv1.TransactionRecord{{Kind: "grant"}}}})
}

func (unfilteredQueries) Feed(_ context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	return send(&meridianv1.FeedBatch{Records: []*meridianv1.TransactionRecord{{Kind: "grant"}}, Position: &meridianv1.Position{Timestamp: 1}})
}

func dialUnfilteredNode(t *testing.T) *client.Client {
	cluster, runtime := gatewaytest.NewCluster(t), platform.NewSystem(nil)
	runtime.ClusterVersion().Raise(clusterversion.Version6, clusterversion.Version6)
	cluster.StartNode(gateway.Options{Runtime: runtime, Queries: unfilteredQueries{}})
	return cluster.Dial(client.Options{})
}

func TestFeedFailsIfTheNodeIgnoresItsCredentialFilter(t *testing.T) {
	err := dialUnfilteredNode(t).Feed(t.Context(), &meridianv1.FeedRequest{CredentialId: 7, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		t.Errorf("the feed has delivered %v", batch.Records)
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "has ignored credential_id 7") {
		t.Errorf("error %v, expected one that names the ignored filter", err)
	}
}
