package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

const (
	callRetryDelay = time.Second
	// reconnectTimeout is how long a command that has reached a node waits for one to answer again.
	reconnectTimeout = 30 * time.Second
)

// callUntilAvailable repeats call while it is unavailable, and chooses a node for each attempt. It fails if no node
// has answered the command yet, or none does for reconnectTimeout.
func callUntilAvailable(command *cobra.Command, flags *connectionFlags, purpose string, call func(*grpc.ClientConn) error) error {
	for lastCallTime := time.Now(); ; time.Sleep(callRetryDelay) {
		var code codes.Code
		err := flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			err := call(connection)
			code, lastCallTime = grpcstatus.Code(err), time.Now()
			return err
		})
		shouldReconnect := errors.Is(err, errNoNodeAnswers) && flags.connectedCredentials != nil &&
			time.Since(lastCallTime) < reconnectTimeout && command.Context().Err() == nil
		if code != codes.Unavailable && !shouldReconnect {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Waiting to %s: %v\n", purpose, err)
	}
}
