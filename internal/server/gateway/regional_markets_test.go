package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestEveryRequestWithAMarketIsRefusedBeforeClusterVersion6(t *testing.T) {
	const actionPrefix = `{"action": {"actor": "7", "request_id": "MDEyMzQ1Njc4OWFiY2RlZg==", `
	bodies := []string{
		actionPrefix + `"place_order": {"market": 7, "commodity": 1, "side": "SIDE_BUY", "price": 1, "quantity": 1}}}`,
		actionPrefix + `"amend_order": {"market": 7, "commodity": 1, "order_id": 1, "price": 1, "quantity": 1}}}`,
		actionPrefix + `"cancel_orders": {"market": 7, "commodity": 1, "all": true}}}`,
		actionPrefix + `"halt_book": {"market": 7, "commodity": 1}}}`,
		actionPrefix + `"set_book_fees": {"market": 7, "commodity": 1}}}`,
		`{"read": {"book": {"market": 7, "commodity": 1}}}`,
		`{"read": {"book": {"market_limit": 7, "commodity": 1}}}`,
		`{"read": {"accounts": [{"account": 1, "orders": true, "after_order": {"market": 7}}]}}`,
		`{"list_orders": {"account": 1, "after": {"market": 7}}}`,
		`{"list_history": {"market": 7, "commodity": 1}}`,
		`{"list_history": {"account": 1, "credential_id": 7}}`,
	}
	runtime := platform.NewSystem(nil)
	cluster, _ := startCluster(t, gateway.Options{Runtime: runtime, Cluster: committingShards{}, Queries: unavailableQueries{}})
	operator := issueCredentials(cluster, meridianv1.Role_ROLE_OPERATOR)
	for _, version := range []clusterversion.Version{clusterversion.Version5, clusterversion.Version6} {
		runtime.ClusterVersion().Raise(version, version)
		for _, body := range bodies {
			answer := postJSON(t, operator, "/v1/call", body, nil)
			isRefused := answer.status == http.StatusBadRequest
			if isRefused != (version == clusterversion.Version5) || isRefused != strings.Contains(answer.body, "finalize-upgrade") {
				t.Errorf("at version %d, %s gets %+v", version, body, answer)
			}
		}
	}
}

// emptyFeed ends each feed at once.
type emptyFeed struct{ unavailableQueries }

func (emptyFeed) Feed(context.Context, *meridianv1.FeedRequest, func(*meridianv1.FeedBatch) error) error {
	return nil
}

func TestFeedWithACredentialFilterIsRefusedBeforeClusterVersion6(t *testing.T) {
	runtime := platform.NewSystem(nil)
	runtime.ClusterVersion().Raise(clusterversion.Version5, clusterversion.Version5)
	cluster, _ := startCluster(t, gateway.Options{Runtime: runtime, Cluster: committingShards{}, Queries: emptyFeed{}})
	answer := postJSON(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), "/v1/feed", `{"credential_id": 7}`, nil)
	if !strings.Contains(answer.body, "finalize-upgrade") {
		t.Errorf("the feed gets %+v, expected a refusal that names finalize-upgrade", answer)
	}
}

// Another node may already have committed a copy of the request.
func TestRefusalForTheClusterVersionIsRetryableOnANodeThatMayHaveMissedTheSwitch(t *testing.T) {
	const order = `{"action": {"actor": "7", "request_id": "MDEyMzQ1Njc4OWFiY2RlZg==", ` +
		`"place_order": {"market": 7, "commodity": 1, "side": "SIDE_BUY", "price": 1, "quantity": 1}}}`
	for name, test := range map[string]struct {
		required clusterversion.Version
		isReady  bool
	}{"between the two steps": {clusterversion.Version6, true}, "with a stale topology": {clusterversion.Version5, false}} {
		t.Run(name, func(t *testing.T) {
			runtime := platform.NewSystem(nil)
			runtime.ClusterVersion().Raise(clusterversion.Version5, test.required)
			cluster, _ := startCluster(t, gateway.Options{Runtime: runtime, Cluster: committingShards{}, IsReady: func() bool { return test.isReady }})
			if answer := postJSON(t, issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE), "/v1/call", order, nil); !strings.Contains(answer.body, "CODE_UNAVAILABLE") {
				t.Errorf("the order gets %+v, expected CODE_UNAVAILABLE", answer)
			}
		})
	}
}
