package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func newAuthorityCommand() *cobra.Command {
	command := &cobra.Command{Use: "authority", Short: "Replace the certificate authority and the token key", Args: cobra.NoArgs, RunE: printHelp}
	flags, request := addConnectionFlags(command), &meridianv1.RotateAuthorityRequest{}
	rotate := &cobra.Command{
		Use:   "rotate",
		Short: "Add new keys, or with --finish remove the old ones",
		Long: "Add new keys beside the old ones. Then reissue every credentials file with `meridian credential reissue`, deploy\n" +
			"the files, and run this command with --finish. Both steps need all nodes, and can be repeated.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if request.Force && !request.Finish {
				return errors.New("--force needs --finish")
			}
			return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
				response, err := meridianv1.NewAdminClient(connection).RotateAuthority(command.Context(), request)
				switch {
				case err != nil:
				case response.AlreadyFinished:
					fmt.Fprintf(command.OutOrStdout(), "No rotation is in progress, so this command has replaced no key. The one to generation %d has finished on every node.\n"+
						"Every token that was accepted before this command still is. To replace the keys, run `meridian authority rotate`.\n", response.Generation)
				case request.Finish:
					fmt.Fprintf(command.OutOrStdout(), "Only the keys of generation %d are trusted. Earlier tokens and join tokens are refused.\n", response.Generation)
				default:
					fmt.Fprintf(command.OutOrStdout(), "The keys of generation %d are trusted beside the earlier ones.\n"+
						"Reissue and deploy every credentials file, then run `meridian authority rotate --finish`.\n", response.Generation)
				}
				return err
			})
		},
	}
	rotate.Flags().BoolVar(&request.Finish, "finish", false, "refuse the old keys from now on")
	rotate.Flags().BoolVar(&request.Force, "force", false, "finish although that locks out other credentials")
	command.AddCommand(rotate)
	return command
}

func newCredentialReissueCommand(flags *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "reissue FILE...",
		Short:   "Rewrite credentials files for the authority's present keys",
		Long:    "Rewrite each credentials file with a token of the present key, and the trusted certificate authorities. Its ID and rights stay.",
		Example: "  meridian credential reissue meridian-data/*.json zone-north.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
				var failures []error
				for _, path := range paths {
					if err := reissueCredential(command, meridianv1.NewCredentialsClient(connection), path); err != nil {
						failures = append(failures, fmt.Errorf("%s: %w", path, err))
					}
				}
				return errors.Join(failures...)
			})
		},
	}
}

func reissueCredential(command *cobra.Command, service meridianv1.CredentialsClient, path string) error {
	credentials, err := client.LoadCredentials(path)
	if err != nil {
		return err
	}
	reissued, err := service.ReissueCredential(command.Context(), &meridianv1.ReissueCredentialRequest{Token: credentials.Token})
	if err != nil {
		return err
	}
	credentials.Token, credentials.CACertificate = reissued.Token, reissued.CaCertificate
	if err := credentials.Save(path); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Reissued credential %d (%s) in %s.\n", reissued.Credential.Id, reissued.Credential.Name, path)
	return nil
}
