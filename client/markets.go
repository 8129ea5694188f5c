package client

import (
	"context"

	"github.com/dovetailforge/meridian/api/hangar"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// NewHangar returns a container to mint at the top level of an account. It is at location, and so is everything inside it.
// gameAttributes, which may be nil, follow the location in its attributes.
func NewHangar(itemType uint32, location uint64, gameAttributes []byte) Stack {
	return Stack{Type: itemType, Quantity: 1, Attributes: hangar.MakeAttributes(location, gameAttributes)}
}

// NewCancelOrdersInMarket is NewCancelOrders for the book of commodity in market.
func NewCancelOrdersInMarket(actor Party, market, commodity uint32, orderIDs ...uint64) *meridianv1.Request {
	cancellation := &meridianv1.CancelOrders{Market: market, Commodity: commodity, OrderIds: orderIDs}
	return NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: cancellation}})
}

// NewReadBestPrices returns a request for the best bid and ask of commodity in the markets from firstMarket on, at one instant.
// If the result's NextMarket is not 0, it is the firstMarket of the next page.
func NewReadBestPrices(commodity, firstMarket uint32) *meridianv1.Request {
	return NewRead(&meridianv1.BookQuery{Commodity: commodity, Market: firstMarket, MarketLimit: meridianv1.MaxMarketPageSize})
}

// ListBestPrices returns the best bid and ask of commodity in every market where it has an open order, in market order.
// Each page of meridianv1.MaxMarketPageSize markets is read at one instant.
func (c *Client) ListBestPrices(ctx context.Context, commodity uint32) (prices []*meridianv1.BestPrices, _ error) {
	for firstMarket := uint32(0); ; {
		response, err := c.Call(ctx, NewReadBestPrices(commodity, firstMarket))
		if err != nil {
			return nil, err
		}
		view := response.GetRead().GetBook()
		if prices, firstMarket = append(prices, view.GetBestPrices()...), view.GetNextMarket(); firstMarket == 0 {
			return prices, nil
		}
	}
}
