package gateway

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// CredentialFilterField names the filter of ListHistory and of FeedRequest in errors.
const CredentialFilterField = "filters by credential_id"

// NameVersion6Fields names what request has that a node of an earlier release must not execute, or returns "". Such a node would
// ignore a market and use the global book, ignore a filter, and cannot decode a publication.
func NameVersion6Fields(request *meridianv1.Request) string {
	switch {
	case usesRegionalMarkets(request):
		return "market and market_limit"
	case request.GetGetCatalog() != nil || request.GetAction().GetPublishCatalog() != nil:
		return "publish_catalog and get_catalog"
	case request.GetListHistory().GetCredentialId() != 0:
		return CredentialFilterField
	}
	return ""
}

// DescribeMissingVersion6 returns the message that refuses fields in a cluster at the version active.
func DescribeMissingVersion6(fields string, active clusterversion.Version) string {
	return fmt.Sprintf("%s need cluster version %d, and the cluster has version %d: run `meridian finalize-upgrade`", fields, clusterversion.Version6, active)
}

// checkClusterVersion refuses a request that needs a later cluster version than this node has.
func (g *Gateway) checkClusterVersion(request *meridianv1.Request) *meridianv1.Error {
	if g.options.Runtime.ClusterVersion().Active() >= clusterversion.Version6 {
		return nil
	}
	return g.requireVersion6(NameVersion6Fields(request))
}

// requireVersion6 refuses fields, unless that is "", below cluster version 6. The refusal is final only if every node would give it.
// No node switches before all require the version, so that holds while this node has the present topology and does not require it.
func (g *Gateway) requireVersion6(fields string) *meridianv1.Error {
	gate := g.options.Runtime.ClusterVersion()
	switch active := gate.Active(); {
	case fields == "" || active >= clusterversion.Version6:
		return nil
	case !g.isReady() || gate.Required() >= clusterversion.Version6:
		return newFailure(meridianv1.Code_CODE_UNAVAILABLE, "%s need cluster version %d, and this node does not know yet whether the cluster has switched to it",
			fields, clusterversion.Version6)
	default:
		return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "%s", DescribeMissingVersion6(fields, active))
	}
}

func usesRegionalMarkets(request *meridianv1.Request) bool {
	action, read := request.GetAction(), request.GetRead()
	fields := action.GetPlaceOrder().GetMarket() | action.GetCancelOrders().GetMarket() | action.GetAmendOrder().GetMarket() |
		action.GetHaltBook().GetMarket() | action.GetSetBookFees().GetMarket() | read.GetBook().GetMarket() | read.GetBook().GetMarketLimit() |
		request.GetListOrders().GetAfter().GetMarket() | request.GetListHistory().GetMarket()
	for _, query := range read.GetAccounts() {
		fields |= query.GetAfterOrder().GetMarket()
	}
	return fields != 0
}
