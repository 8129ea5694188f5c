package catalogfile

import (
	"context"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const uploadTime = 300 * time.Millisecond

// slowCluster lets a publication time out unless it has uploadTime left.
type slowCluster struct{ *querytest.Cluster }

func (c slowCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		var decoded command.Command
		if decoded.Decode(call.Payload) == nil && decoded.Type == command.TypePublishCatalog && call.Deadline-c.GetRuntime().MonotonicTime() < uploadTime {
			call.Sink.DeliverReply(call.Token, routing.StatusDeadlineExceeded, nil)
		} else {
			c.Cluster.Submit([]routing.Call{call})
		}
	}
}

func TestPublicationOutlastsAnUploadThatIsSlowerThanItsFirstTimeout(t *testing.T) {
	shards, gateways := querytest.Start(t, 1), gatewaytest.NewCluster(t)
	shards.GetRuntime().ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	gateways.StartNode(gateway.Options{Cluster: slowCluster{shards}, Runtime: shards.GetRuntime(), Queries: shards.Queries})
	ledger := gateways.Dial(client.Options{Credentials: gateways.IssueCredentials(&meridianv1.Credential{Name: "operator", Role: meridianv1.Role_ROLE_OPERATOR})})
	ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
	defer cancel()
	if err := Publish(ctx, ledger, &meridianv1.Catalog{Version: 1}, "", uploadTime/4, func(error) {}); err != nil {
		t.Fatal(err)
	}
}
