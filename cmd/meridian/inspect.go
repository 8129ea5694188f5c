package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"strconv"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

// requestCommand is a subcommand that sends one request and prints its response.
type requestCommand struct {
	use, short    string
	argumentCount int
	newRequest    func(arguments *argumentParser) *meridianv1.Request
}

// callFunction returns the response to the request of a requestCommand.
type callFunction func(ledger *client.Client, ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error)

func (r requestCommand) build() *cobra.Command { return r.buildWithCall((*client.Client).Call) }

func (r requestCommand) buildWithCall(call callFunction) *cobra.Command {
	return r.buildWithLimit(call, nil)
}

// buildWithLimit returns a command that bounds the lists of its read by *limit, unless limit is nil.
func (r requestCommand) buildWithLimit(call callFunction, limit *uint32) *cobra.Command {
	command := &cobra.Command{Use: r.use, Short: r.short, Args: cobra.ExactArgs(r.argumentCount)}
	connection := addConnectionFlags(command)
	asJSON := command.Flags().Bool("json", false, "print the response as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		request := r.newRequest(parser)
		if parser.err != nil {
			return parser.err
		}
		// Every node refuses an action with a field that it does not know.
		if request.GetAction() == nil {
			if err := requireVersion6(command, connection, gateway.NameVersion6Fields(request)); err != nil {
				return err
			}
		}
		ledger, err := connection.dialLedger(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		response, err := call(ledger, command.Context(), request)
		if err != nil {
			return err
		}
		if response.Tag = 0; limit != nil {
			return printBoundedRead(command, response, *limit, *asJSON)
		}
		return printMessage(command, response, *asJSON)
	}
	return command
}

// argumentParser reads positional arguments in order, and keeps the first error.
type argumentParser struct {
	remaining []string
	err       error
}

func (p *argumentParser) takeText() string {
	text := p.remaining[0]
	p.remaining = p.remaining[1:]
	return text
}

func (p *argumentParser) takeID(name string, bitCount int) uint64 {
	text := p.takeText()
	id, err := strconv.ParseUint(text, 10, bitCount)
	if p.err == nil && (err != nil || id == 0) {
		p.err = fmt.Errorf("%s is %q, expected a positive integer below 2^%d", name, text, bitCount)
	}
	return id
}

func (p *argumentParser) takeAccount() uint64   { return p.takeID("ACCOUNT", 64) }
func (p *argumentParser) takeCommodity() uint32 { return uint32(p.takeID("COMMODITY", 32)) }

func (p *argumentParser) takeRequestID() []byte {
	text := p.takeText()
	// JSON, as in an export, has bytes in base64.
	if id, err := base64.StdEncoding.DecodeString(text); err == nil && len(id) == len(uuid.UUID{}) {
		return id
	}
	id, err := uuid.Parse(text)
	if p.err == nil && err != nil {
		p.err = fmt.Errorf("REQUEST_ID is %q, expected a UUID, 32 hexadecimal digits or 16 bytes in base64", text)
	}
	return id[:]
}

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "inspect",
		Short:   "Show an account, item, lease, request, book or prices",
		Example: "  meridian inspect account 42\n  meridian inspect book 34 --json",
		Args:    cobra.NoArgs,
		RunE:    printHelp,
	}
	var limit, market uint32
	var afterItemID uint64
	command.PersistentFlags().Uint32Var(&limit, "limit", 50, "the most wallets, orders, items, transactions, price levels, candles or markets to show")
	account := requestCommand{"account ACCOUNT", "Show an account's wallets, lease, orders and items", 1, func(p *argumentParser) *meridianv1.Request {
		return client.NewRead(nil, &meridianv1.AccountQuery{
			Account: p.takeAccount(), Wallets: true, Status: true, Orders: true, ItemLimit: getItemLimit(limit), AfterItemId: afterItemID,
		})
	}}.buildWithLimit((*client.Client).Call, &limit)
	account.Flags().Uint64Var(&afterItemID, "after-item", 0, "list the items whose IDs are above this one")
	book := requestCommand{"book COMMODITY", "Show a book's depth and candles", 1, func(p *argumentParser) *meridianv1.Request {
		return client.NewRead(newBookQuery(market, p.takeCommodity(), limit))
	}}.buildWithLimit((*client.Client).Call, &limit)
	addMarketFlag(book, &market)
	command.AddCommand(account, book, newPricesCommand(&limit), newProvenanceCommand(&limit), newDescendantsCommand(&limit), newHistoryCommand(&limit))
	for _, subcommand := range []requestCommand{
		{"lease ACCOUNT", "Show an account's epoch, and the session that holds its lease", 1, func(p *argumentParser) *meridianv1.Request {
			return client.NewRead(nil, &meridianv1.AccountQuery{Account: p.takeAccount(), Status: true})
		}},
		{"item ITEM", "Show an item and its owner", 1, func(p *argumentParser) *meridianv1.Request {
			return &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: p.takeID("ITEM", 64)}}}
		}},
		{"request ACCOUNT REQUEST_ID", "Show the result and effects of an actor's request", 2, func(p *argumentParser) *meridianv1.Request {
			return &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: p.takeAccount(), RequestId: p.takeRequestID()}}}
		}},
	} {
		command.AddCommand(subcommand.build())
	}
	return command
}

func newHistoryCommand(limit *uint32) *cobra.Command {
	query := &meridianv1.ListHistory{}
	command := requestCommand{"history ACCOUNT", "Show an account's latest transactions", 1, func(p *argumentParser) *meridianv1.Request {
		query.Account, query.Limit = p.takeAccount(), *limit
		return &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}}
	}}.build()
	command.Flags().Uint64Var(&query.CredentialId, "credential-id", 0, "show only the account's own actions that this credential sent")
	return command
}

func newProvenanceCommand(limit *uint32) (command *cobra.Command) {
	const maxPageSize = 1000
	var showsAll, omitsAncestors bool
	command = requestCommand{"provenance ITEM", "Show the transactions that made and moved an item", 1, func(p *argumentParser) *meridianv1.Request {
		query := &meridianv1.GetProvenance{ItemId: p.takeID("ITEM", 64), Limit: min(cmp.Or(*limit, maxPageSize), maxPageSize), OmitAncestors: omitsAncestors}
		if showsAll {
			query.Limit = maxPageSize
		}
		return &meridianv1.Request{Body: &meridianv1.Request_GetProvenance{GetProvenance: query}}
	}}.buildWithCall(func(ledger *client.Client, ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
		query, joined := request.GetGetProvenance(), new(meridianv1.HistoryPage)
		maxCount := int(cmp.Or(*limit, maxPageSize))
		for {
			response, err := ledger.Call(ctx, request.CloneVT())
			if err != nil {
				return nil, err
			}
			page := response.History
			joined.Records, joined.Next, query.Cursor = append(joined.Records, page.Records...), page.Next, page.Cursor
			if response.History = joined; len(query.Cursor) == 0 {
				return response, nil
			} else if showsAll {
				continue
			}
			if query.Limit = uint32(min(maxCount-len(joined.Records), maxPageSize)); query.Limit == 0 {
				fmt.Fprintf(command.ErrOrStderr(), "The provenance goes on after these %d transactions; --all shows the rest.\n", maxCount)
				return response, nil
			}
		}
	})
	command.Flags().BoolVar(&showsAll, "all", false, "show every transaction, whatever --limit is")
	command.Flags().BoolVar(&omitsAncestors, "omit-ancestors", false, "show only the transactions of the item itself")
	return command
}
