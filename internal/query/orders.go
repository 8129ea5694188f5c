package query

import (
	"context"
	"slices"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
)

// listOrders reads the account's order index, and then each book that it names.
func (s *Service) listOrders(ctx context.Context, request *pb.ListOrders, response *pb.Response) error {
	account := request.GetAccount()
	if account == 0 {
		return newError(pb.Code_CODE_INVALID_ARGUMENT, "list_orders.account is 0")
	}
	view, timestamp, err := s.readAccount(ctx, &pb.AccountQuery{Account: account, Orders: true})
	if err != nil {
		return err
	}
	var reads []*pb.Read
	// The index is in commodity order.
	for index, order := range view.Orders {
		if index == 0 || order.Commodity != view.Orders[index-1].Commodity {
			reads = append(reads, &pb.Read{Book: &pb.BookQuery{Commodity: order.Commodity, Account: account}})
		}
	}
	orders := new(pb.OrderList)
	for chunk := range slices.Chunk(reads, maxConcurrentShardCount) {
		books, err := s.submitReads(ctx, chunk...)
		if err != nil {
			return err
		}
		for _, read := range books {
			if book := read.Read.Book; len(book.Orders) > 0 || book.PayableMoney != 0 || book.PayableQuantity != 0 {
				orders.Books = append(orders.Books, &pb.BookOrders{Book: book, Timestamp: read.Timestamp})
			}
		}
	}
	response.Timestamp, response.Orders = timestamp, orders
	return nil
}
