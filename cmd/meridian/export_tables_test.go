package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/grpc"

	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/admin/tables"
)

func readTable[Row any](t *testing.T, directory, name string) []Row {
	t.Helper()
	rows, err := parquet.ReadFile[Row](filepath.Join(directory, name+".parquet"))
	requireSuccess(t, err)
	return rows
}

// flatState has the rows of a state export, by table and key.
type flatState struct {
	wallets map[[2]uint64]int64
	items   map[uint64]tables.Item
	orders  map[uint64]tables.Order
	claims  map[[2]uint64]uint64
	frozen  map[uint64]bool
}

func newFlatState() flatState {
	return flatState{map[[2]uint64]int64{}, map[uint64]tables.Item{}, map[uint64]tables.Order{}, map[[2]uint64]uint64{}, map[uint64]bool{}}
}

// applyEffect replays the history from its start, and shares no code with the export of the state.
func (s flatState) applyEffect(e tables.Effect) {
	wallet, item, order := [2]uint64{e.Account, uint64(e.Currency)}, s.items[e.ItemID], s.orders[e.OrderID]
	switch e.Type {
	case "MONEY_MINTED", "MONEY_RECEIVED", "MONEY_FROM_MARKET":
		s.wallets[wallet] += e.Amount
	case "MONEY_BURNED", "MONEY_SENT", "MONEY_TO_MARKET":
		s.wallets[wallet] -= e.Amount
	case "ITEM_MINTED", "ITEM_RECEIVED", "ITEM_SPLIT_CREATED", "ITEM_FROM_MARKET":
		item = tables.Item{Account: e.Account, ItemID: e.ItemID, ItemType: e.ItemType, Quantity: e.Quantity, ContainerID: e.ContainerID, Attributes: e.Attributes}
	case "ITEM_BURNED", "ITEM_SPLIT", "ITEM_TO_MARKET", "ITEM_SENT":
		// The effects of two accounts are in any order, so the item may have arrived already.
		if item.Account != e.Account {
			return
		}
		item.Quantity -= e.Quantity
	case "ITEM_MERGED":
		item.Quantity += e.Quantity
		delete(s.items, e.RelatedItemID)
	case "ITEM_MOVED":
		item.ContainerID = e.ContainerID
	case "ITEM_ATTRIBUTES_SET":
		item.Attributes = e.Attributes
	case "ORDER_RESTED":
		s.orders[e.OrderID] = tables.Order{
			Account: e.Account, OrderID: e.OrderID, Commodity: e.Commodity, Side: e.Side, Price: e.Price, RemainingQuantity: e.Quantity, ExpireTime: e.ExpireTime,
		}
	case "ORDER_FILLED", "ORDER_CANCELLED", "ORDER_EXPIRED", "ORDER_REDUCED":
		order.RemainingQuantity -= e.Quantity
		s.orders[e.OrderID] = order
	case "CLAIM_SET":
		s.claims[[2]uint64{e.Account, e.Key}] = e.Counterparty
	case "ACCOUNT_FROZEN":
		s.frozen[e.Account] = e.Flag
	}
	if strings.HasPrefix(e.Type, "ITEM_") {
		item.Version = e.Version
		s.items[e.ItemID] = item
	}
}

func (s flatState) listRows() map[string]int {
	rows := map[string]int{}
	addRow := func(exists bool, row ...any) {
		if exists {
			rows[fmt.Sprintln(row...)]++
		}
	}
	for key, balance := range s.wallets {
		addRow(balance != 0, "wallet", key[0], key[1], balance)
	}
	for _, item := range s.items {
		addRow(item.Quantity != 0, "item", item)
	}
	for _, order := range s.orders {
		addRow(order.RemainingQuantity != 0, "order", order)
	}
	for key, holder := range s.claims {
		addRow(holder != 0, "claim", key[0], key[1], holder)
	}
	for account, isFrozen := range s.frozen {
		addRow(isFrozen, "frozen", account)
	}
	return rows
}

func readStateRows(t *testing.T, directory string) map[string]int {
	rows := map[string]int{}
	addRow := func(row ...any) { rows[fmt.Sprintln(row...)]++ }
	for _, wallet := range readTable[tables.Wallet](t, directory, "wallets") {
		addRow("wallet", wallet.Account, wallet.Currency, wallet.Balance)
	}
	for _, item := range readTable[tables.Item](t, directory, "items") {
		addRow("item", item)
	}
	for _, order := range readTable[tables.Order](t, directory, "orders") {
		addRow("order", order)
	}
	for _, claim := range readTable[tables.Claim](t, directory, "claims") {
		addRow("claim", claim.Account, claim.Key, claim.Holder)
	}
	for _, frozen := range readTable[tables.FrozenAccount](t, directory, "frozen_accounts") {
		addRow("frozen", frozen.Account)
	}
	return rows
}

// exportUnderLoad returns the directories of several states, from before, during and after a benchmark, and that of the history.
func exportUnderLoad(t *testing.T) (r commandRunner, states []string, history string) {
	r, directory := startCommandRunner(t), t.TempDir()
	exportState := func() {
		states = append(states, filepath.Join(directory, fmt.Sprint("state", len(states))))
		r.expectOutput("exported", "export --state --format parquet --output "+states[len(states)-1])
	}
	exportState()
	r.expectOutput("transaction_id", "freeze 18000000000000000000 --note test")
	bench := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "bench", "contended", "--scale=0.005", "--stored-scale=0", "--rate=2000", "--duration=4s",
		"--bot-processes=1", "--skip-verification", "--cluster-dir", r.cluster.Directory())
	finished := make(chan error, 1)
	go func() {
		output, err := bench.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, output)
		}
		finished <- err
	}()
	for len(finished) == 0 {
		exportState()
		time.Sleep(500 * time.Millisecond)
	}
	requireSuccess(t, <-finished)
	exportState()
	history = filepath.Join(directory, "history")
	r.expectOutput("exported", "export --format parquet --output "+history)
	return r, states, history
}

func TestExportedStatesEqualTheHistoryUpToTheirCuts(t *testing.T) {
	_, states, history := exportUnderLoad(t)
	replayed, effects := newFlatState(), readTable[tables.Effect](t, history, "effects")
	for index, directory := range states {
		if index%(len(states)/8+1) != 0 && index != len(states)-1 {
			continue
		}
		for cut := readTable[tables.Cut](t, directory, "cut")[0]; len(effects) > 0 && effects[0].Timestamp <= cut.Timestamp; effects = effects[1:] {
			replayed.applyEffect(effects[0])
		}
		exported, expected := readStateRows(t, directory), replayed.listRows()
		for row := range maps.Keys(expected) {
			if exported[row] == 1 {
				delete(exported, row)
				delete(expected, row)
			}
		}
		if len(exported)+len(expected) > 0 {
			t.Fatalf("%s has the rows %.1000s, and the history %.1000s", directory, fmt.Sprint(exported), fmt.Sprint(expected))
		}
	}
	if len(replayed.wallets) == 0 || len(replayed.items) < 50_000 || len(replayed.orders) == 0 || len(replayed.claims) == 0 || len(replayed.frozen) == 0 {
		t.Errorf("the history has %d items, %d orders and %d claims, expected rows of every table", len(replayed.items), len(replayed.orders), len(replayed.claims))
	}
}

func TestExportOfTablesRefusesUnusableFlagsAndLeavesNothing(t *testing.T) {
	r, directory := startCommandRunner(t), t.TempDir()
	path := filepath.Join(directory, "state")
	for flags, expected := range map[string]string{
		"--state": "need --output", "--format csv": "expected jsonl or parquet", "--state --follow --output " + path: "--follow does not apply",
		"--format parquet --resume --output " + path: "--resume does not apply", "--state --output " + directory: "exists",
	} {
		r.expectOutput("^error: .*"+expected, "export "+flags)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the refused exports left %v (error %v)", entries, err)
	}
	r.expectOutput("transaction_id", "compensate 7 --money 1=9007199254740993 --ticket a")
	r.expectOutput("the history continues with --since", "export --state --output "+path)
	if content, err := os.ReadFile(filepath.Join(path, "wallets.jsonl")); string(content) != `{"account":"7","currency":1,"balance":"9007199254740993"}`+"\n" {
		t.Errorf("wallets.jsonl has %q (error %v)", content, err)
	}
}

func TestEmptyStateAdvisesAValidStartOfTheHistory(t *testing.T) {
	r := startCommandRunner(t)
	since := r.expectOutput(`the history continues with --since (\d+)`, "export --state --output "+filepath.Join(t.TempDir(), "state"))
	r.expectOutput("transaction_id", "compensate 7 --money 1=5 --ticket a")
	r.expectOutput("EFFECT_TYPE_MONEY_MINTED", "export --since "+since)
}

// callbackWriter passes each write to its function.
type callbackWriter func(text string)

func (w callbackWriter) Write(text []byte) (int, error) {
	w(string(text))
	return len(text), nil
}

// The node dies after the command has reached it, and returns only after the command has found it down.
func TestStateExportWaitsForItsOnlyNodeToRestart(t *testing.T) {
	r := startCommandRunner(t)
	nodes, root := r.cluster.Nodes(), newRootCommand()
	root.SetContext(t.Context())
	flags := addConnectionFlags(root)
	requireSuccess(t, root.ParseFlags([]string{"--cluster-dir", r.cluster.Directory(), "--address", nodes[0].ClientAddress}))
	requireSuccess(t, flags.callGRPC(t.Context(), func(*grpc.ClientConn) error { return nodes[0].Kill() }))
	restart := sync.OnceFunc(func() {
		requireSuccess(t, nodes[0].Restart())
		requireSuccess(t, nodes[0].WaitUntilReady(t.Context()))
	})
	root.SetErr(callbackWriter(func(string) { restart() }))
	requireSuccess(t, exportState(root, flags, filepath.Join(t.TempDir(), "state"), tables.FormatParquet))
}
