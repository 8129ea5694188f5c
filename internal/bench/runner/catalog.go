package runner

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// publishCatalog publishes rules that every action of the bots meets. Each commodity has its own, as in a game.
func (r *run) publishCatalog(ctx context.Context) error {
	if !r.WithCatalog {
		return nil
	}
	if r.Remote != nil {
		return errors.New("--with-catalog needs a local cluster, because it would replace the catalog of a running one")
	}
	catalog := &meridianv1.Catalog{
		Version: 1, Currencies: []*meridianv1.CurrencyRule{{Currency: workload.Currency}},
		ItemTypes: []*meridianv1.ItemTypeRule{{Type: workload.ContainerType, LastType: workload.WreckType, MaxStack: 1, Container: true}},
	}
	for index := range uint32(r.Workload.World.Commodities) {
		catalog.ItemTypes = append(catalog.ItemTypes, &meridianv1.ItemTypeRule{Type: index + 1, MaxStack: 1<<50 + int64(index%16)})
	}
	// The checker requires a record of every action.
	var record bytes.Buffer
	ledger, err := client.Dial(ctx, client.Options{Credentials: r.target.operator, Recorder: client.NewRecorder(&record)})
	if err != nil {
		return err
	}
	_, err = ledger.Call(ctx, client.NewPublishCatalog(catalog, "benchmark"))
	if ledger.Close(); err != nil || r.SkipVerification {
		return err
	}
	return os.WriteFile(filepath.Join(r.directories.records, "catalog"+recordSuffix), record.Bytes(), 0o600)
}
