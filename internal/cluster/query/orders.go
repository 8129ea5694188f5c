package query

import (
	"context"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// listOrders reads a page of the account's order index, and each book that it names. It takes the books from a hint,
// so that their shards confirm their leadership at the same time as the account's. If the hint was outdated, it reads them again.
func (s *Service) listOrders(ctx context.Context, request *meridianv1.ListOrders, response *meridianv1.Response) error {
	if request.GetAccount() == 0 {
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "list_orders.account is 0")
	}
	indexRead := &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: request.Account, Orders: true, AfterOrder: request.After}}}
	hints, err := s.submitReads(ctx, consistencyHint, indexRead)
	if err != nil {
		return err
	}
	hint := hints[0].Read.Accounts[0]
	expectedReads, _ := planBookReads(request, hint)
	if len(expectedReads) >= maxConcurrentShardCount {
		expectedReads = nil
	}
	responses, err := s.submitReads(ctx, consistencyLinearizable, append([]*meridianv1.Read{indexRead}, expectedReads...)...)
	if err != nil {
		return err
	}
	view, books := responses[0].Read.Accounts[0], responses[1:]
	reads, isPaged := planBookReads(request, view)
	// A book may have been read before the index, and then lacks an order that is in view but not in hint.
	hasSameOrders := slices.EqualFunc(view.Orders, hint.Orders, (*meridianv1.OrderReference).EqualVT)
	if !hasSameOrders || !slices.EqualFunc(reads, expectedReads, (*meridianv1.Read).EqualVT) {
		if books, err = s.readBooks(ctx, reads); err != nil {
			return err
		}
	}
	orders := new(meridianv1.OrderList)
	if view.HasMoreOrders {
		orders.Next = view.Orders[len(view.Orders)-1]
	}
	for index, read := range books {
		book := read.Read.Book
		if book.HasMoreOrders = false; isPaged && len(reads[index].Book.OrderIds) == 0 {
			book.Orders = nil
		}
		if len(book.Orders) > 0 || book.PayableMoney != 0 || book.PayableQuantity != 0 {
			orders.Books = append(orders.Books, &meridianv1.BookOrders{Book: book, Timestamp: read.Timestamp})
		}
	}
	response.Timestamp, response.Orders = responses[0].Timestamp, orders
	return nil
}

// planBookReads returns a read of each book that the order index in view names, and whether that is one of several pages.
func planBookReads(request *meridianv1.ListOrders, view *meridianv1.AccountView) (reads []*meridianv1.Read, isPaged bool) {
	isPaged = view.HasMoreOrders || request.After != nil
	// The index is in book order.
	for index, order := range view.Orders {
		if index == 0 || command.GetBookID(order) != command.GetBookID(view.Orders[index-1]) {
			reads = append(reads, &meridianv1.Read{Book: &meridianv1.BookQuery{Market: order.Market, Commodity: order.Commodity, Account: request.Account}})
		}
		// Without IDs, a book would return the orders of other pages too. Order ID 0 marks a payable.
		if query := reads[len(reads)-1].Book; isPaged && order.OrderId != 0 {
			query.OrderIds = append(query.OrderIds, order.OrderId)
		}
	}
	return reads, isPaged
}

func (s *Service) readBooks(ctx context.Context, reads []*meridianv1.Read) (books []*meridianv1.Response, err error) {
	for chunk := range slices.Chunk(reads, maxConcurrentShardCount) {
		responses, err := s.submitReads(ctx, consistencyLinearizable, chunk...)
		if err != nil {
			return nil, err
		}
		books = append(books, responses...)
	}
	return books, nil
}
