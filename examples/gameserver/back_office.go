package main

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// backOffice does the jobs of a service. A real game runs it in another process, so that no instance has its credentials.
type backOffice struct{ ledger *client.Client }

// openBackOffice funds the corporation, and lets this location draw on it and on the escrow of contracts.
func openBackOffice(ctx context.Context, credentialsPath string) (*backOffice, error) {
	ledger, _, err := dialLedger(ctx, credentialsPath)
	if err != nil {
		return nil, err
	}
	locations := &meridianv1.LocationRange{First: location, Last: location}
	share := client.NewTransaction(client.Party{Account: corporationAccount}, "share").MintMoney(corporationAccount, currency, repairPrice).
		SetDrawLocations(corporationAccount, locations).SetDrawLocations(escrowAccount, locations)
	if _, err := ledger.Call(ctx, share.Request()); err != nil {
		ledger.Close()
		return nil, err
	}
	return &backOffice{ledger}, nil
}

// sendGift deposits into the account of a player who is online. The instance learns of it from a notification.
func (b *backOffice) sendGift(ctx context.Context) (string, error) {
	const amount = 50
	_, err := b.ledger.Call(ctx, client.NewTransaction(client.Party{Account: minerAccount}, kindGift).MintMoney(minerAccount, premiumCurrency, amount).Request())
	return fmt.Sprintf("sent a gift of %d", amount), err
}

// chargeBack takes back what is left of a purchase whose payment the bank has reversed.
func (b *backOffice) chargeBack(ctx context.Context) (string, error) {
	const purchasedAmount = 1000
	chargeback := client.NewTransaction(client.Party{Account: buyerAccount}, "chargeback").BurnMoneyUpTo(buyerAccount, currency, purchasedAmount)
	response, err := b.ledger.Call(ctx, chargeback.Request())
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("charged back %d of %d", response.Action.BurnedAmounts[0], purchasedAmount), nil
}
