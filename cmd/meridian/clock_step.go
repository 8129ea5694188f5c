package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func newAcceptClockStepCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-clock-step --step DURATION",
		Short: "Declare that the system clocks are right after a step",
		Long: "Declare that the system clocks are right after most of them have stepped, so that the cluster's time follows them.\n" +
			"`meridian status` names the step. If the clocks are wrong, correct them instead: a wrong declaration expires orders\n" +
			"and tokens at the wrong time, and a step forward puts the timestamps ahead for good.",
		Example: "  meridian node accept-clock-step --step=1h0m0s",
		Args:    cobra.NoArgs,
	}
	flags := addConnectionFlags(command)
	step := command.Flags().Duration("step", 0, "the pending step that the status names")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *step == 0 {
			return fmt.Errorf("--step %v: expected the pending step that `meridian status` names", *step)
		}
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			_, err := meridianv1.NewAdminClient(connection).AcceptClockStep(command.Context(), &meridianv1.AcceptClockStepRequest{StepNs: int64(*step)})
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "The cluster's time steps by %v.\n", *step)
			}
			return err
		})
	}
	return command
}
