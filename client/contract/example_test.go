package contract_test

import (
	"context"
	"log"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

// An instance has these after its players have logged in. goods is an item of issuer, from a read.
var (
	ctx              = context.Background()
	ledger           *client.Client
	session          *client.Session
	issuer, acceptor client.Party
	goods            *meridianv1.Item
	escrow           = contract.Escrow{Account: 3001, ContractType: 902}
)

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func commitTransaction(transaction *client.Transaction) *meridianv1.ActionResult {
	return requireResult(session.Call(ctx, transaction.Request())).Action
}

func ExampleNewExchangeOffer() {
	terms := contract.Exchange{Currency: 1, Price: 500, ExpireTime: time.Now().Add(24 * time.Hour)}
	contractID := commitTransaction(requireResult(contract.NewExchangeOffer(issuer, escrow, terms, goods))).CreatedItemIds[0]

	// Later, on any instance:
	open := requireResult(contract.Read[contract.Exchange](ctx, ledger, escrow, contractID))
	commitTransaction(requireResult(contract.NewExchangeAcceptance(acceptor, open)))
}

func ExampleNewCourierOffer() {
	terms := contract.Courier{Currency: 1, Reward: 50, Collateral: 2000, Deadline: time.Now().Add(24 * time.Hour), PackageType: 901}
	contractID := commitTransaction(requireResult(contract.NewCourierOffer(issuer, escrow, terms, goods))).CreatedItemIds[0]

	// At the origin:
	open := requireResult(contract.Read[contract.Courier](ctx, ledger, escrow, contractID))
	commitTransaction(requireResult(contract.NewCourierAcceptance(acceptor, open, 0)))

	// At the destination:
	open = requireResult(contract.Read[contract.Courier](ctx, ledger, escrow, contractID))
	query := &meridianv1.AccountQuery{Account: acceptor.Account, ItemIds: []uint64{open.Terms.Shipment.PackageID}}
	for _, carried := range requireResult(ledger.ReadAccount(ctx, query)).Items {
		commitTransaction(requireResult(contract.NewCourierDelivery(acceptor, open, carried)))
	}
}

func ExampleNewJobStart() {
	craft := client.Craft{Inputs: []client.Ingredient{{ItemID: goods.Id, Quantity: 100}}, Outputs: []client.Stack{{Type: 587, Quantity: 1}}}
	jobID := commitTransaction(requireResult(contract.NewJobStart(issuer, escrow, craft, time.Now().Add(time.Hour)))).CreatedItemIds[0]

	// An hour later:
	commitTransaction(contract.NewJobDelivery(issuer, requireResult(contract.Read[contract.Job](ctx, ledger, escrow, jobID))))
}
