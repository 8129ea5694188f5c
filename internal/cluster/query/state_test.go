package query_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/query/statescan"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// exportWithLateCopies changes every wallet after the export's batch batchIndex, calls interrupt, and delivers all its calls again.
func exportWithLateCopies(t *testing.T, cluster *interceptedCluster, batchIndex int, interrupt func()) (rows []string, err error) {
	batchCount := 0
	cluster.queries = nil
	err = cluster.newService().ScanState(t.Context(), func(batch *meridianv1.StateBatch) error {
		if rows, batchCount = addStateRows(rows, batch), batchCount+1; batchCount == batchIndex+1 {
			for account := uint64(1); account <= querytest.AccountCount; account++ {
				cluster.Commit(client.NewTransaction(client.Party{Account: account}, "test").BurnMoney(account, 1, 1).Request())
			}
			interrupt()
			cluster.deliverLateCopies(cluster.queries...)
		}
		return nil
	})
	return rows, err
}

func TestLateCallDoesNotReplaceAnExportsCheckpoint(t *testing.T) {
	cluster := startSettledCluster(t, 2, 100)
	for batchIndex := range 2 {
		expected, _ := readState(t.Context(), cluster.Queries)
		if rows, err := exportWithLateCopies(t, cluster, batchIndex, func() {}); err != nil || !slices.Equal(rows, expected.([]string)) {
			t.Errorf("with late calls after batch %d, the export differs from the state at its cut (error %v)", batchIndex, err)
		}
	}
}

func TestExportRefusesTheCheckpointOfALateCallOnANewLeader(t *testing.T) {
	cluster := startSettledCluster(t, 2, 100)
	for batchIndex := range 2 {
		if _, err := exportWithLateCopies(t, cluster, batchIndex, func() { cluster.Restart(func(*store.Store) {}) }); !errors.Is(err, statescan.ErrScanLost) {
			t.Errorf("with late calls after batch %d, the export returned %v, expected ErrScanLost", batchIndex, err)
		}
	}
}

func TestLateCallsOfEndedExportsHoldNoCheckpoint(t *testing.T) {
	cluster, openCount := startSettledCluster(t, 1, 10), 0
	cluster.beforeQuery = func(c *command.Command) {
		if c.Barrier == command.BarrierCheckpoint {
			openCount++
		}
	}
	// A leader holds four.
	for exportCount := 1; exportCount <= 5; exportCount++ {
		cluster.queries = nil
		if _, err := readState(t.Context(), cluster.newService()); err != nil || openCount != exportCount {
			t.Fatalf("export %d returned %v, after %d calls to open a scan", exportCount, err, openCount)
		}
		cluster.deliverLateCopies(cluster.queries[0])
	}
}

func TestExportReleasesTheScansOfShardsThatItsNodeDoesNotKnow(t *testing.T) {
	cluster := startSettledCluster(t, 1, 10)
	cluster.Split(0)
	for exportCount := 1; exportCount <= 5; exportCount++ {
		if _, err := readState(t.Context(), cluster.Queries); err != nil {
			t.Fatalf("export %d: %v", exportCount, err)
		}
	}
}

// stalledCluster answers no call that opens a scan. It calls cancel for that of the first slot, and counts the others.
type stalledCluster struct {
	*querytest.Cluster
	cancel         context.CancelFunc
	otherOpenCount atomic.Int32
}

func (c *stalledCluster) Submit(calls []routing.Call) {
	var decoded command.Command
	switch _ = decoded.Decode(calls[0].Payload); {
	case decoded.Barrier != command.BarrierCheckpoint:
		c.Cluster.Submit(calls)
	case decoded.Slot == 0:
		c.cancel()
	default:
		c.otherOpenCount.Add(1)
	}
}

func TestExportThatWaitsForTheFirstShardHoldsNoOtherScan(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cluster := &stalledCluster{Cluster: querytest.Start(t, 3), cancel: cancel}
	if _, err := readState(ctx, query.NewService(cluster, cluster.GetRuntime())); err == nil || cluster.otherOpenCount.Load() != 0 {
		t.Errorf("the export returned %v after opening %d other scans, expected an error and none", err, cluster.otherOpenCount.Load())
	}
}

func TestSlowReaderKeepsTheScansThatWaitForTheirTurn(t *testing.T) {
	cluster, batchCount := startSettledCluster(t, 6, 10), 0
	err := query.NewSequentialService(cluster.Cluster, cluster.GetRuntime(), monotonic.Sleep).ScanState(t.Context(), func(*meridianv1.StateBatch) error {
		batchCount++
		cluster.SkipTime(25 * time.Second)
		// A tick removes the idle scans. Without one the test could only pass.
		time.Sleep(150 * time.Millisecond)
		return nil
	})
	if err != nil || batchCount < 5 {
		t.Errorf("the export returned %v after %d batches, expected at least 5 and no error", err, batchCount)
	}
}
