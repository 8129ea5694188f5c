package node

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

func TestSignalEndsTheArchivesCallsOnlyBeforeTheNodeHasStarted(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, sendSignal := context.WithCancel(t.Context())
			defer sendSignal()
			p := &process{config: Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Archive: archive.Config{Location: t.TempDir()}}}
			if err := p.openArchiver(ctx); err != nil {
				t.Fatal(err)
			}
			defer p.stopArchiver()
			if hasStarted {
				p.detachArchiver()
			}
			sendSignal()
			synctest.Wait()
			if waits := p.archiver.Archive.WaitBeforeRetry(io.EOF); waits != hasStarted {
				t.Errorf("hasStarted %t: a shard waits for the archive after the signal: %t", hasStarted, waits)
			}
			if p.stopArchiver(); p.archiver.Archive.WaitBeforeRetry(io.EOF) {
				t.Error("a shard waits for the archive after the handover")
			}
		})
	}
}
