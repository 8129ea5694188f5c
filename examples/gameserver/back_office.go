package main

import (
	"context"
	"fmt"
	"io"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// This file has the jobs of a service. A real game runs them in another process, so that no instance has its credentials.

// shareAccounts funds the corporation, and lets this location draw on it and on the escrow of contracts.
func shareAccounts(ctx context.Context, service *client.Client) error {
	locations := &meridianv1.LocationRange{First: location, Last: location}
	share := client.NewTransaction(client.Party{Account: corporationAccount}, "share").MintMoney(corporationAccount, currency, repairPrice).
		SetDrawLocations(corporationAccount, locations).SetDrawLocations(escrowAccount, locations)
	_, err := service.Call(ctx, share.Request())
	return err
}

// chargeBack takes back what is left of a purchase whose payment the bank has reversed.
func chargeBack(ctx context.Context, service *client.Client, output io.Writer) error {
	const purchasedAmount = 1000
	chargeback := client.NewTransaction(client.Party{Account: buyerAccount}, "chargeback").BurnMoneyUpTo(buyerAccount, currency, purchasedAmount)
	response, err := service.Call(ctx, chargeback.Request())
	if err == nil {
		fmt.Fprintf(output, "charged back %d of %d\n", response.Action.BurnedAmounts[0], purchasedAmount)
	}
	return err
}
