package gateway

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// checkClusterVersion refuses a request that a node of an earlier release must not execute. Such a node would
// ignore a market and use the global book, and cannot decode a publication.
func (g *Gateway) checkClusterVersion(request *meridianv1.Request) *meridianv1.Error {
	active := g.options.Runtime.ClusterVersion().Active()
	var fields string
	switch {
	case active >= clusterversion.Version6:
		return nil
	case usesRegionalMarkets(request):
		fields = "market and market_limit"
	case request.GetGetCatalog() != nil || request.GetAction().GetPublishCatalog() != nil:
		fields = "publish_catalog and get_catalog"
	default:
		return nil
	}
	return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "%s need cluster version %d, and the cluster has version %d: run `meridian finalize-upgrade`",
		fields, clusterversion.Version6, active)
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
