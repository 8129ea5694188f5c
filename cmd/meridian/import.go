package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/dovetailforge/meridian/internal/admin/importer"
)

type importFlags struct {
	connection          *connectionFlags
	name                string
	dryRun, json        bool
	resumesFirstRelease bool
}

func newImportCommand() *cobra.Command {
	f := &importFlags{}
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Load accounts, wallets and items from JSON Lines",
		Long: "Loads one account from each line of FILE, or of standard input if FILE is -. After an error or an\n" +
			"interruption, run the same command again: nothing is imported twice.",
		Example: `  echo '{"account": 7, "wallets": [{"currency": 1, "balance": 500}], "items": [{"type": 34, "quantity": 10}]}' |` +
			"\n    meridian import -",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.run(command, arguments[0]) },
	}
	f.connection = addConnectionFlags(command)
	command.Flags().StringVar(&f.name, "name", "import", "identifies the import; an account can be imported once under each name")
	command.Flags().BoolVar(&f.resumesFirstRelease, "resume-first-release", false, "complete the large accounts whose import by the first release was interrupted")
	command.Flags().BoolVar(&f.dryRun, "dry-run", false, "check the input without connecting to a cluster")
	command.Flags().BoolVar(&f.json, "json", false, "print the totals as JSON")
	return command
}

func (f *importFlags) run(command *cobra.Command, path string) error {
	input, inputBytes := command.InOrStdin(), int64(-1)
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			inputBytes = info.Size()
		}
		input = file
	}
	bar := progressbar.NewOptions64(inputBytes, progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))), progressbar.OptionShowBytes(true),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	totals := &importer.Totals{}
	err := f.importAccounts(command, importer.NewJSONLinesSource(io.TeeReader(input, bar)), totals)
	_ = bar.Clear() // The bar is only a display.
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	accountCount, walletCount, itemCount := totals.AccountCount.Load(), totals.WalletCount.Load(), totals.ItemCount.Load()
	if f.json {
		return printJSON(command, map[string]int64{"account_count": accountCount, "wallet_count": walletCount, "item_count": itemCount})
	}
	verb := "Imported"
	if f.dryRun {
		verb = "Would import"
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s %d accounts with %d wallets and %d items\n", verb, accountCount, walletCount, itemCount)
	return err
}

func (f *importFlags) importAccounts(command *cobra.Command, source importer.Source, totals *importer.Totals) (err error) {
	if f.dryRun {
		return importer.Validate(source, totals)
	}
	options := importer.Options{Name: f.name, ResumesFirstRelease: f.resumesFirstRelease, Totals: totals}
	if options.Client.Credentials, err = f.connection.loadCredentials(); err != nil {
		return err
	}
	if err = importer.Run(command.Context(), source, options); err != nil {
		return fmt.Errorf("%w (%d accounts are imported; running the command again resumes)", err, totals.AccountCount.Load())
	}
	return nil
}
