package gateway

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// checkRegionalMarkets refuses a request that names a market while a node of an earlier release may execute it. Such a
// node would ignore the market, and use the global book.
func (g *Gateway) checkRegionalMarkets(request *meridianv1.Request) *meridianv1.Error {
	active := g.options.Runtime.ClusterVersion().Active()
	if active >= clusterversion.Version6 || !usesRegionalMarkets(request) {
		return nil
	}
	return newFailure(meridianv1.Code_CODE_INVALID_ARGUMENT, "market and market_limit need cluster version %d, and the cluster has version %d: run `meridian finalize-upgrade`",
		clusterversion.Version6, active)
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
