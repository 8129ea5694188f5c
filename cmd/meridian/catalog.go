package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/dovetailforge/meridian/internal/admin/catalogfile"
)

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "catalog",
		Short:   "Publish or show the rules of item types and currencies",
		Example: "  meridian catalog publish catalog.json --note \"build 412\"\n  meridian catalog show > catalog.json",
		Args:    cobra.NoArgs,
		RunE:    printHelp,
	}
	command.AddCommand(newCatalogPublishCommand(), newCatalogShowCommand())
	return command
}

func newCatalogPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish FILE",
		Short: "Replace the catalog with a JSON file, and wait until every shard enforces it",
		Long: "Replace the catalog with a JSON file, whose version must be above the present one, and wait until every shard\n" +
			"enforces it. A repeat with the same content only waits. No existing item, wallet or order changes.",
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	note := command.Flags().String("note", "", "the reason, which the history keeps with the operator's name")
	isDryRun := command.Flags().Bool("dry-run", false, "check the file and its version, and change nothing")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		catalog, err := catalogfile.Read(arguments[0])
		if err != nil {
			return err
		}
		ledger, err := connection.dialLedger(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		result := "is enforced on every shard"
		if *isDryRun {
			result = "is valid. Dry run: nothing was changed"
			_, err = catalogfile.CheckVersion(command.Context(), ledger, catalog)
		} else {
			err = catalogfile.Publish(command.Context(), ledger, catalog, *note, attemptTimeoutMs*time.Millisecond, func(err error) {
				fmt.Fprintln(command.ErrOrStderr(), "Still waiting:", err)
			})
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Version %d, with %d rules for item types, %d for currencies and %d for markets, %s.\n",
				catalog.Version, len(catalog.ItemTypes), len(catalog.Currencies), len(catalog.Markets), result)
		}
		return err
	}
	return command
}

func newCatalogShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the catalog as a JSON file that publish accepts", Args: cobra.NoArgs}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ledger, err := connection.dialLedger(command.Context())
		if err != nil {
			return err
		}
		defer ledger.Close()
		status, err := ledger.GetCatalog(command.Context())
		if err != nil {
			return err
		}
		if status.Catalog == nil {
			return errors.New("no catalog is published, so every item type and currency is allowed")
		}
		if status.EnforcedVersion < status.Catalog.Version {
			fmt.Fprintf(command.ErrOrStderr(), "Not every shard has confirmed this version yet. All enforce version %d or a later one.\n", status.EnforcedVersion)
		}
		// Unlike other output, a file omits the fields that have their default.
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(status.Catalog)
		if err != nil {
			return err
		}
		return printJSON(command, json.RawMessage(encoded))
	}
	return command
}
