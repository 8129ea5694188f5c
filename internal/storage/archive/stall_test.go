package archive

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

func TestAttemptWithoutProgressIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		archiver := &Archiver{Archive: &history.Archive{}}
		archiver.isAdvancing.Store(true)
		go archiver.reportStalls(ctx, slog.New(slog.DiscardHandler))
		for range 10 {
			time.Sleep(stallTimeout / 2)
			archiver.Archive.ProgressCount.Add(1)
		}
		if message := archiver.GetLastError(); message != "" {
			t.Fatalf("a slow attempt has the error %q, expected none", message)
		}
		if time.Sleep(2*stallTimeout + time.Second); archiver.GetLastError() == "" || archiver.FailureCount.Load() == 0 {
			t.Fatal("an attempt without progress has no error")
		}
	})
}
