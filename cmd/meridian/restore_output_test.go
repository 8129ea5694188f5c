package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestRestoreCallsOnlyTheBackupLocationTemporary(t *testing.T) {
	for location, isTemporary := range map[string]bool{"/backups/continuous": true, "/archive": false} {
		var output strings.Builder
		command := new(cobra.Command)
		command.SetOut(&output)
		files := []*meridianv1.BackupFile{{Path: "history/0000000000.segment", DeferredLocation: location, DeferredBytes: 1}}
		printDeferredHistory(command, &backup.Backup{Manifest: &meridianv1.BackupManifest{Shards: []*meridianv1.ShardBackup{{Files: files}}}}, "/archive")
		if !strings.Contains(output.String(), location) || strings.Contains(output.String(), "Keep it until") != isTemporary {
			t.Errorf("the output is %q, expected that it calls %s temporary: %t", &output, location, isTemporary)
		}
	}
}
