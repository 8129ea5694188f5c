// Command gameserver is a small simulation instance. It checks two players out, mines ore, trades it, learns of a
// sale on the market, and destroys a ship. With the credentials of a service, which the game's back office would hold, it also pays for a
// repair from a corporation's wallet, runs three contracts and a chargeback.
//
//	go run ./examples/gameserver PATH_OF_INSTANCE_CREDENTIALS [PATH_OF_SERVICE_CREDENTIALS]
//
// Each job has a file. instance.go has the game loop.
package main

import (
	"context"
	"io"
	"log"
	"os"

	"github.com/dovetailforge/meridian/client"
)

// The game chooses its own identifiers.
const (
	location           = 30000142
	minerAccount       = 1001
	buyerAccount       = 1002
	corporationAccount = 2001
	escrowAccount      = 3001

	currency = 1

	oreType      = 34
	shipType     = 587
	wreckType    = 900
	packageType  = 901
	contractType = 902
)

func main() {
	if len(os.Args) < 2 || len(os.Args) > 3 {
		log.Fatal("usage: gameserver PATH_OF_INSTANCE_CREDENTIALS [PATH_OF_SERVICE_CREDENTIALS]")
	}
	servicePath := ""
	if len(os.Args) == 3 {
		servicePath = os.Args[2]
	}
	if err := runGame(context.Background(), os.Args[1], servicePath, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// runGame omits the jobs that need a service if servicePath is empty.
func runGame(ctx context.Context, instancePath, servicePath string, output io.Writer) error {
	if servicePath == "" {
		return runInstance(ctx, instancePath, false, output)
	}
	service, err := dialLedger(ctx, servicePath, client.Options{})
	if err != nil {
		return err
	}
	defer service.Close()
	if err := shareAccounts(ctx, service); err != nil {
		return err
	}
	if err := runInstance(ctx, instancePath, true, output); err != nil {
		return err
	}
	return chargeBack(ctx, service, output)
}

func dialLedger(ctx context.Context, credentialsPath string, options client.Options) (_ *client.Client, err error) {
	if options.Credentials, err = client.LoadCredentials(credentialsPath); err != nil {
		return nil, err
	}
	return client.Dial(ctx, options)
}
