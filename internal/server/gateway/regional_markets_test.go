package gateway_test

import (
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
