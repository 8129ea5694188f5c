package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// newSupportCommands returns the commands that stop and resume accounts, books and sessions.
func newSupportCommands() []*cobra.Command {
	var note string
	var market uint32
	freeze := func(frozen bool) func(*argumentParser) *meridianv1.Request {
		return func(p *argumentParser) *meridianv1.Request {
			body := &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: frozen, Note: note}}
			return client.NewAction(client.Party{Account: p.takeAccount()}, &meridianv1.Action{Body: body})
		}
	}
	halt := func(halted bool) func(*argumentParser) *meridianv1.Request {
		return func(p *argumentParser) *meridianv1.Request {
			body := &meridianv1.Action_HaltBook{HaltBook: &meridianv1.HaltBook{Market: market, Commodity: p.takeCommodity(), Halted: halted, Note: note}}
			return client.NewAction(client.Party{Account: command.ReservedAccount}, &meridianv1.Action{Body: body})
		}
	}
	commands := []*cobra.Command{newSetFeesCommand()}
	for _, subcommand := range []requestCommand{
		{"freeze ACCOUNT", "Cancel an account's orders, and make it refuse everything but deposits and operators' actions", 1, freeze(true)},
		{"unfreeze ACCOUNT", "End the freeze of an account", 1, freeze(false)},
		{"halt COMMODITY", "Make a book refuse new and amended orders", 1, halt(true)},
		{"resume COMMODITY", "End the halt of a book", 1, halt(false)},
	} {
		var built *cobra.Command
		built = subcommand.buildWithCall(func(ledger *client.Client, ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
			return callUntilResult(ctx, ledger, request, built.ErrOrStderr())
		})
		built.Flags().StringVar(&note, "note", "", "the reason, which the history keeps with the operator's name")
		if strings.HasSuffix(subcommand.use, "COMMODITY") {
			addMarketFlag(built, &market)
		}
		commands = append(commands, built)
	}
	return append(commands, requestCommand{"revoke-session LOCATION", "Revoke a location's session and all its leases", 1, func(p *argumentParser) *meridianv1.Request {
		return &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: &meridianv1.Session{Location: p.takeID("LOCATION", 64)}}}}
	}}.buildWithCall(closeLatestSession))
}

// closeLatestSession asks for the latest incarnation of the location in request, and then closes that one. No delayed
// copy of either request can therefore revoke a later session.
func closeLatestSession(ledger *client.Client, ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) { //nolint:revive // It is a callFunction.
	response, err := ledger.Call(ctx, request)
	if client.GetCode(err) == meridianv1.Code_CODE_SESSION_REVOKED {
		return nil, fmt.Errorf("location %d has never had a session, so nothing was revoked", request.GetCloseSession().Session.Location)
	}
	if latest := response.GetError().GetCurrentEpoch(); latest != 0 {
		request.GetCloseSession().Session.Incarnation = latest
		return ledger.Call(ctx, request)
	}
	return response, err
}

// attemptTimeoutMs is the time between two reports that an action still has no result.
const attemptTimeoutMs = 3000

// callUntilResult repeats the action in request, under one request ID, until it gets no 2xx code or ctx ends. A freeze
// and an unfreeze wait for every book, which can take longer than the timeout of a call.
func callUntilResult(ctx context.Context, ledger *client.Client, request *meridianv1.Request, progress io.Writer) (*meridianv1.Response, error) {
	request.TimeoutMs = attemptTimeoutMs
	for {
		response, err := ledger.Call(ctx, request)
		if !errors.Is(err, client.ErrOutcomeUnknown) || client.GetCode(err)/100 != 2 || ctx.Err() != nil {
			return response, err
		}
		fmt.Fprintln(progress, "Still waiting:", err)
	}
}
