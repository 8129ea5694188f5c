package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// maxCredentialLifetime keeps the expiry time within the range of Unix nanoseconds.
const maxCredentialLifetime = 100 * 365 * 24 * time.Hour

func newCredentialCommand() *cobra.Command {
	command := &cobra.Command{Use: "credential", Short: "Create, list, revoke and reissue credentials", Args: cobra.NoArgs, RunE: printHelp}
	flags := addConnectionFlags(command)
	command.AddCommand(newCredentialCreateCommand(flags), newCredentialListCommand(flags), newCredentialRevokeCommand(flags), newCredentialReissueCommand(flags))
	return command
}

func newCredentialCreateCommand(flags *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a credential and write its file", Args: cobra.ExactArgs(1),
		Example: "  meridian credential create zone-north --role instance --locations 1000-1999 --accounts 1000-1999,1000000-1999999 --mint-currencies 1",
	}
	credential, set := &meridianv1.Credential{}, command.Flags()
	role := set.String("role", "", "reader, instance, service or operator")
	locations := set.StringSlice("locations", nil, "an instance's locations: numbers, ranges such as 1000-1999, or all")
	scope := &meridianv1.CredentialScope{}
	set.Var(rangesFlag{&scope.Accounts}, "accounts", "the accounts that it may act as, take from or mint into: numbers and ranges (default all)")
	set.Var(rangesFlag{&scope.SharedAccounts}, "shared-accounts", "the accounts beyond --accounts that an instance may draw on but not check out: numbers and ranges")
	set.Var(rangesFlag{&scope.MintCurrencies}, "mint-currencies", "the currencies that it may mint: numbers and ranges (default all)")
	set.Var(rangesFlag{&scope.MintItemTypes}, "mint-item-types", "the item types that it may mint: numbers and ranges (default all)")
	lifetime := set.Duration("lifetime", 0, "time until the credential expires (default never)")
	outputPath := set.String("output", "", "credentials file to create (default NAME.json)")
	set.Int64Var(&credential.MoneyQuota, "money-quota", 0, "most money that it may mint in a minute; 0 forbids minting (default no limit)")
	set.Int64Var(&credential.ItemQuota, "item-quota", 0, "most item units that it may mint in a minute; 0 forbids minting (default no limit)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var roleErr, locationsErr error
		credential.Name = arguments[0]
		credential.ForbidMoneyMints = set.Changed("money-quota") && credential.MoneyQuota == 0
		credential.ForbidItemMints = set.Changed("item-quota") && credential.ItemQuota == 0
		if scope.SizeVT() > 0 {
			credential.Scope = scope
		}
		credential.Role, roleErr = auth.ParseRole(*role)
		credential.Locations, locationsErr = auth.ParseLocations(*locations)
		if err := errors.Join(roleErr, locationsErr); err != nil {
			return err
		}
		if *lifetime < 0 || *lifetime > maxCredentialLifetime {
			return fmt.Errorf("--lifetime %v: expected 0 to %v", *lifetime, maxCredentialLifetime)
		} else if *lifetime > 0 {
			credential.ExpireTime = time.Now().Add(*lifetime).UnixNano()
		}
		return createCredential(command, flags, credential, cmp.Or(*outputPath, credential.Name+".json"))
	}
	return command
}

// rangesFlag is a repeatable flag with a list of ranges. It refuses an empty value, such as an unset shell
// variable, which would otherwise mean no limit.
type rangesFlag struct{ ranges *[]*meridianv1.IdRange }

func (f rangesFlag) String() string { return auth.FormatRanges(*f.ranges) }
func (f rangesFlag) Type() string   { return "ranges" }

func (f rangesFlag) Set(text string) error {
	parsed, err := auth.ParseRanges(strings.Split(text, ","))
	*f.ranges = append(*f.ranges, parsed...)
	return err
}

func createCredential(command *cobra.Command, flags *connectionFlags, credential *meridianv1.Credential, path string) error {
	credentials, err := flags.loadCredentials()
	if err != nil {
		return err
	}
	// A token cannot be fetched again, so the file must be writable before the token exists.
	placeholder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	placeholder.Close()
	err = flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
		var node peer.Peer
		created, err := meridianv1.NewCredentialsClient(connection).CreateCredential(command.Context(), credential, grpc.Peer(&node))
		if err != nil {
			return err
		}
		if secured, isTLS := node.AuthInfo.(grpccredentials.TLSInfo); isTLS {
			credentials.FormationID = wire.GetFormationID(secured.State)
		}
		credential, credentials.Token = created.Credential, created.Token
		credentials.CACertificate = cmp.Or(created.CaCertificate, credentials.CACertificate)
		return credentials.Save(path)
	})
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	fmt.Fprintf(command.OutOrStdout(), "Wrote credential %d (%s, %s) to %s.\n", credential.Id, credential.Name, auth.FormatRole(credential.Role), path)
	return nil
}

func newCredentialListCommand(flags *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List all credentials", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			list, err := meridianv1.NewCredentialsClient(connection).ListCredentials(command.Context(), &meridianv1.ListCredentialsRequest{})
			if err != nil {
				return err
			}
			if *isJSON {
				return printMessageJSON(command, list)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ID\tNAME\tROLE\tLOCATIONS\tSTATE\tMONEY QUOTA\tITEM QUOTA\tSCOPE")
			for _, credential := range list.Credentials {
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", credential.Id, credential.Name, auth.FormatRole(credential.Role),
					cmp.Or(auth.FormatRanges(credential.Locations), "-"), formatCredentialState(credential),
					formatQuota(credential.MoneyQuota, credential.ForbidMoneyMints), formatQuota(credential.ItemQuota, credential.ForbidItemMints),
					formatScope(credential.Scope))
			}
			return table.Flush()
		})
	}
	return command
}

func formatScope(scope *meridianv1.CredentialScope) string {
	var limits []string
	addLimit := func(flag string, ranges []*meridianv1.IdRange) {
		if len(ranges) > 0 {
			limits = append(limits, flag+"="+auth.FormatRanges(ranges))
		}
	}
	addLimit("accounts", scope.GetAccounts())
	addLimit("shared-accounts", scope.GetSharedAccounts())
	addLimit("mint-currencies", scope.GetMintCurrencies())
	addLimit("mint-item-types", scope.GetMintItemTypes())
	return cmp.Or(strings.Join(limits, " "), "-")
}

func formatQuota(quota int64, isForbidden bool) string {
	if quota == 0 && !isForbidden {
		return "unlimited"
	}
	return strconv.FormatInt(quota, 10)
}

func formatCredentialState(credential *meridianv1.Credential) string {
	switch expireTime := time.Unix(0, credential.ExpireTime).UTC(); {
	case credential.Revoked:
		return "revoked"
	case credential.ExpireTime == 0:
		return "valid"
	case time.Now().After(expireTime):
		return "expired"
	default:
		return "valid until " + expireTime.Format(time.RFC3339)
	}
}

func newCredentialRevokeCommand(flags *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke a credential permanently and close its connections", Args: cobra.ExactArgs(1)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return fmt.Errorf("credential ID %q: expected a number from `meridian credential list`", arguments[0])
		}
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			revoked, err := meridianv1.NewCredentialsClient(connection).RevokeCredential(command.Context(), &meridianv1.RevokeCredentialRequest{Id: id})
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Revoked credential %d (%s).\n", revoked.Id, revoked.Name)
			}
			return err
		})
	}
	return command
}
