// Command gameserver is a small simulation instance. It checks two players out, mines, sorts and sells ore, trades in
// the market, destroys a ship, and shows its players what others do to their accounts.
//
//	go run ./examples/gameserver INSTANCE_CREDENTIALS [SERVICE_CREDENTIALS [OPERATOR_CREDENTIALS]]
//
// With the credentials of a service, which the game's back office would hold, it also pays for a repair from a corporation's
// wallet, and runs three contracts, a gift and a chargeback. With those of an operator, it sets the market's fees, runs
// under a credential with a scope, and contains a cheat.
//
// Each job has a file. instance.go has the game loop.
package main

import (
	"context"
	"errors"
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
	treasuryAccount    = 9001

	currency        = 1
	premiumCurrency = 2

	oreType      = 34
	shipType     = 587
	wreckType    = 900
	packageType  = 901
	contractType = 902
	hangarType   = 903
)

// credentialPaths names the credentials of each role. Only instance is required.
type credentialPaths struct{ instance, service, operator string }

func main() {
	if len(os.Args) < 2 || len(os.Args) > 4 {
		log.Fatal("usage: gameserver INSTANCE_CREDENTIALS [SERVICE_CREDENTIALS [OPERATOR_CREDENTIALS]]")
	}
	var arguments [3]string
	copy(arguments[:], os.Args[1:])
	if err := runGame(context.Background(), credentialPaths{arguments[0], arguments[1], arguments[2]}, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// runGame omits the jobs of the roles that paths lacks.
func runGame(ctx context.Context, paths credentialPaths, output io.Writer) (err error) {
	credentials, err := client.LoadCredentials(paths.instance)
	if err != nil {
		return err
	}
	game := &instance{output: output}
	if paths.service != "" {
		if game.backOffice, err = openBackOffice(ctx, paths.service); err != nil {
			return err
		}
		defer game.backOffice.ledger.Close()
	}
	if paths.operator != "" {
		if game.operator, err = openOperator(ctx, paths.operator); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, game.operator.close(ctx)) }()
		if credentials.Token, err = game.operator.prepareGame(ctx); err != nil {
			return err
		}
	}
	return game.run(ctx, credentials)
}

func dialLedger(ctx context.Context, credentialsPath string) (*client.Client, *client.Credentials, error) {
	credentials, err := client.LoadCredentials(credentialsPath)
	if err != nil {
		return nil, nil, err
	}
	ledger, err := client.Dial(ctx, client.Options{Credentials: credentials})
	return ledger, credentials, err
}
