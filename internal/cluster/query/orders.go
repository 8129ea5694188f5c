package query

import (
	"context"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// listOrders reads a page of the account's order index, and then each book that it names.
func (s *Service) listOrders(ctx context.Context, request *meridianv1.ListOrders, response *meridianv1.Response) error {
	account := request.GetAccount()
	if account == 0 {
		return newError(meridianv1.Code_CODE_INVALID_ARGUMENT, "list_orders.account is 0")
	}
	view, timestamp, err := s.readAccount(ctx, &meridianv1.AccountQuery{Account: account, Orders: true, AfterOrder: request.After})
	if err != nil {
		return err
	}
	var reads []*meridianv1.Read
	isPaged := view.HasMoreOrders || request.After != nil
	// The index is in commodity order.
	for index, order := range view.Orders {
		if index == 0 || order.Commodity != view.Orders[index-1].Commodity {
			reads = append(reads, &meridianv1.Read{Book: &meridianv1.BookQuery{Commodity: order.Commodity, Account: account}})
		}
		// Without IDs, a book would return the orders of other pages too. Order ID 0 marks a payable.
		if query := reads[len(reads)-1].Book; isPaged && order.OrderId != 0 {
			query.OrderIds = append(query.OrderIds, order.OrderId)
		}
	}
	orders := new(meridianv1.OrderList)
	if view.HasMoreOrders {
		orders.Next = view.Orders[len(view.Orders)-1]
	}
	for chunk := range slices.Chunk(reads, maxConcurrentShardCount) {
		books, err := s.submitReads(ctx, chunk...)
		if err != nil {
			return err
		}
		for index, read := range books {
			book := read.Read.Book
			if book.HasMoreOrders = false; isPaged && len(chunk[index].Book.OrderIds) == 0 {
				book.Orders = nil
			}
			if len(book.Orders) > 0 || book.PayableMoney != 0 || book.PayableQuantity != 0 {
				orders.Books = append(orders.Books, &meridianv1.BookOrders{Book: book, Timestamp: read.Timestamp})
			}
		}
	}
	response.Timestamp, response.Orders = timestamp, orders
	return nil
}
