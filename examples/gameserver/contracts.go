package main

import (
	"context"
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

// Each task in this file runs all steps of a contract. In a real game they are hours apart, and on different instances.

const jobDuration = 200 * time.Millisecond

var escrow = contract.Escrow{Account: escrowAccount, ContractType: contractType}

// readItem returns an item as a player would see it before a deal.
func (g *instance) readItem(ctx context.Context, account, itemID uint64) (*meridianv1.Item, error) {
	view, err := g.ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: account, ItemIds: []uint64{itemID}})
	if err != nil {
		return nil, err
	}
	if len(view.Items) == 0 {
		return nil, fmt.Errorf("account %d does not own item %d", account, itemID)
	}
	return view.Items[0], nil
}

// offerOre mines a stack, commits the offer that buildOffer makes of it, and reads the resulting contract.
func offerOre[T contract.Terms](ctx context.Context, g *instance, buildOffer func(ore *meridianv1.Item) (*client.Transaction, error)) (*contract.Contract[T], error) {
	result, err := g.commitTransaction(ctx, client.NewLoot(g.miner, minedOre))
	if err != nil {
		return nil, err
	}
	offer, err := buildOffer(&meridianv1.Item{Id: result.CreatedItemIds[0], Quantity: minedOre.Quantity})
	if err != nil {
		return nil, err
	}
	if result, err = g.commitTransaction(ctx, offer); err != nil {
		return nil, err
	}
	return contract.Read[T](ctx, g.ledger, escrow, result.CreatedItemIds[0])
}

func (g *instance) runExchange(ctx context.Context) (string, error) {
	open, err := offerOre[contract.Exchange](ctx, g, func(ore *meridianv1.Item) (*client.Transaction, error) {
		return contract.NewExchangeOffer(g.miner, escrow, contract.Exchange{Currency: currency, Price: 100, ExpireTime: time.Now().Add(time.Hour)}, ore)
	})
	if err != nil {
		return "", err
	}
	acceptance, err := contract.NewExchangeAcceptance(g.buyer, open)
	if err == nil {
		_, err = g.commitTransaction(ctx, acceptance)
	}
	return fmt.Sprintf("accepted exchange %d for %d", open.Item.Id, open.Terms.Price), err
}

func (g *instance) runCourierContract(ctx context.Context) (string, error) {
	open, err := offerOre[contract.Courier](ctx, g, func(ore *meridianv1.Item) (*client.Transaction, error) {
		terms := contract.Courier{Currency: currency, Reward: 20, Collateral: 200, Deadline: time.Now().Add(time.Hour), PackageType: packageType}
		return contract.NewCourierOffer(g.miner, escrow, terms, ore)
	})
	if err != nil {
		return "", err
	}
	acceptance, err := contract.NewCourierAcceptance(g.buyer, open, 0)
	if err != nil {
		return "", err
	}
	if _, err = g.commitTransaction(ctx, acceptance); err != nil {
		return "", err
	}
	return fmt.Sprintf("delivered the package of contract %d", open.Item.Id), g.deliverPackage(ctx, open.Item.Id)
}

// deliverPackage runs when the courier docks at the destination.
func (g *instance) deliverPackage(ctx context.Context, contractID uint64) error {
	accepted, err := contract.Read[contract.Courier](ctx, g.ledger, escrow, contractID)
	if err != nil {
		return err
	}
	carried, err := g.readItem(ctx, buyerAccount, accepted.Terms.Shipment.PackageID)
	if err != nil {
		return err
	}
	delivery, err := contract.NewCourierDelivery(g.buyer, accepted, carried)
	if err == nil {
		_, err = g.commitTransaction(ctx, delivery)
	}
	return err
}

func (g *instance) runIndustryJob(ctx context.Context) (string, error) {
	job, err := offerOre[contract.Job](ctx, g, func(ore *meridianv1.Item) (*client.Transaction, error) {
		craft := client.Craft{Inputs: []client.Ingredient{{ItemID: ore.Id, Quantity: ore.Quantity}}, Outputs: []client.Stack{{Type: shipType, Quantity: 1}}}
		return contract.NewJobStart(g.miner, escrow, craft, time.Now().Add(jobDuration))
	})
	if err != nil {
		return "", err
	}
	// The cluster's time decides, not this machine's. A rejection is final, so each try is a new transaction.
	for {
		time.Sleep(max(time.Until(job.Terms.FinishTime), tickInterval))
		_, err := g.commitTransaction(ctx, contract.NewJobDelivery(g.miner, job))
		if client.GetCode(err) != meridianv1.Code_CODE_PRECONDITION_FAILED {
			return fmt.Sprintf("built a ship in job %d", job.Item.Id), err
		}
	}
}
