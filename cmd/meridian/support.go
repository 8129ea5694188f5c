package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// newSupportCommands returns the commands that stop and resume accounts, books and sessions.
func newSupportCommands() []*cobra.Command {
	var note string
	freeze := func(frozen bool) func(*argumentParser) *pb.Request {
		return func(p *argumentParser) *pb.Request {
			body := &pb.Action_FreezeAccount{FreezeAccount: &pb.FreezeAccount{Frozen: frozen, Note: note}}
			return client.NewAction(client.Party{Account: p.takeAccount()}, &pb.Action{Body: body})
		}
	}
	halt := func(halted bool) func(*argumentParser) *pb.Request {
		return func(p *argumentParser) *pb.Request {
			body := &pb.Action_HaltBook{HaltBook: &pb.HaltBook{Commodity: p.takeCommodity(), Halted: halted, Note: note}}
			return client.NewAction(client.Party{Account: command.ReservedAccount}, &pb.Action{Body: body})
		}
	}
	commands := []*cobra.Command{newSetFeesCommand()}
	for _, subcommand := range []requestCommand{
		{"freeze ACCOUNT", "Cancel an account's orders, and make it refuse everything but deposits and operators' actions", 1, freeze(true)},
		{"unfreeze ACCOUNT", "End the freeze of an account", 1, freeze(false)},
		{"halt COMMODITY", "Make a book refuse new and amended orders", 1, halt(true)},
		{"resume COMMODITY", "End the halt of a book", 1, halt(false)},
	} {
		built := subcommand.build()
		built.Flags().StringVar(&note, "note", "", "the reason, which the history keeps with the operator's name")
		commands = append(commands, built)
	}
	return append(commands, requestCommand{"revoke-session LOCATION", "Revoke a location's session and all its leases", 1, func(p *argumentParser) *pb.Request {
		return &pb.Request{Body: &pb.Request_CloseSession{CloseSession: &pb.CloseSession{Session: &pb.Session{Location: p.takeID("LOCATION", 64)}}}}
	}}.build())
}

// attemptTimeoutMs is the time between two reports that an action still has no result.
const attemptTimeoutMs = 3000

// callUntilResult repeats the action in request, under one request ID, until it gets no 2xx code or ctx ends. A freeze
// and an unfreeze wait for every book, which can take longer than the timeout of a call.
func callUntilResult(ctx context.Context, ledger *client.Client, request *pb.Request, progress io.Writer) (*pb.Response, error) {
	request.TimeoutMs = attemptTimeoutMs
	for {
		response, err := ledger.Call(ctx, request)
		if !errors.Is(err, client.ErrOutcomeUnknown) || client.GetCode(err)/100 != 2 || ctx.Err() != nil {
			return response, err
		}
		fmt.Fprintln(progress, "Still waiting:", err)
	}
}
