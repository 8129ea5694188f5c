package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func newNotificationsCommand() *cobra.Command {
	built := &cobra.Command{
		Use:   "notifications LOCATION",
		Short: "Follow the fills, deposits and takeovers of the accounts that a session leases",
		Long: "Print what others do to the accounts that the session of a location leases, until the session ends or the\n" +
			"command is interrupted. The instance's own subscription is not affected.",
		Example: "  meridian notifications 30000142\n  meridian notifications 30000142 --incarnation 7 --json",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(built)
	asJSON := built.Flags().Bool("json", false, "print each notification or gap as a NotificationBatch on one line of JSON")
	incarnation := built.Flags().Uint64("incarnation", 0, "the session's incarnation (default: the latest)")
	resumeTimestamp := built.Flags().Int64("resume-timestamp", 0, "start after this timestamp instead of at the present")
	built.RunE = func(running *cobra.Command, arguments []string) error {
		parser := &argumentParser{remaining: arguments}
		session := &meridianv1.Session{Location: parser.takeID("LOCATION", 64), Incarnation: *incarnation}
		if parser.err != nil {
			return parser.err
		}
		ledger, err := connection.dialLedger(running.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		if session.Incarnation == 0 {
			if session.Incarnation, err = findLatestIncarnation(running.Context(), ledger, session.Location); err != nil {
				return err
			}
		}
		return followNotifications(running, ledger, session, *resumeTimestamp, *asJSON)
	}
	return built
}

func findLatestIncarnation(ctx context.Context, ledger *client.Client, location uint64) (uint64, error) {
	query := &meridianv1.ListHistory{Account: location, Kind: ".open_session", Limit: 1}
	for {
		response, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}})
		if err != nil {
			return 0, fmt.Errorf("find the session of location %d: %w", location, err)
		}
		if records := response.History.GetRecords(); len(records) > 0 {
			return records[0].Result.GetEpoch(), nil
		}
		if query.Before = response.History.GetNext(); query.Before == nil {
			return 0, fmt.Errorf("location %d has never had a session", location)
		}
	}
}

// followNotifications returns nil if the command is interrupted, or if the session ends after the subscription has started.
func followNotifications(running *cobra.Command, ledger *client.Client, session *meridianv1.Session, resumeTimestamp int64, asJSON bool) error {
	ctx, stop := context.WithCancelCause(running.Context())
	defer stop(nil)
	printBatch := func(batch *meridianv1.NotificationBatch) {
		if err := printNotificationBatch(running, batch, asJSON); err != nil {
			stop(err)
		}
	}
	subscription, err := ledger.Subscribe(ctx, session, client.SubscriptionOptions{
		ResumeTimestamp: resumeTimestamp, OnEnd: stop,
		OnNotification: func(n *meridianv1.Notification) {
			printBatch(&meridianv1.NotificationBatch{Notifications: []*meridianv1.Notification{n}})
		},
		OnGap: func(gap client.Gap) { printBatch(&meridianv1.NotificationBatch{Gaps: gap.Slots}) },
	})
	if err != nil {
		return fmt.Errorf("subscribe to incarnation %d of location %d: %w", session.Incarnation, session.Location, err)
	}
	defer subscription.Close()
	fmt.Fprintf(running.ErrOrStderr(), "Following incarnation %d of location %d.\n", session.Incarnation, session.Location)
	<-ctx.Done()
	switch cause := context.Cause(ctx); {
	case running.Context().Err() != nil:
		fmt.Fprintf(running.ErrOrStderr(), "To continue, give --incarnation %d --resume-timestamp %d.\n", session.Incarnation, subscription.ResumeTimestamp())
	case client.GetCode(cause) == meridianv1.Code_CODE_SESSION_REVOKED:
		fmt.Fprintln(running.ErrOrStderr(), "The session has ended.")
	default:
		return cause
	}
	return nil
}

func printNotificationBatch(running *cobra.Command, batch *meridianv1.NotificationBatch, asJSON bool) error {
	if !asJSON {
		return printMessage(running, batch, false)
	}
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(batch)
	if err == nil {
		_, err = fmt.Fprintf(running.OutOrStdout(), "%s\n", encoded)
	}
	return err
}
