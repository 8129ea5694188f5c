package topology

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/wal"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func TestOpenedCheckpointSurvivesAPowerLoss(t *testing.T) {
	files, agent := vfs.NewCrashableMem(), &Agent{queue: environment.New(1).AddNode(1).Start().NewQueue("topology")}
	killed := &machine{files: files, state: State{&meridianv1.Topology{}}}
	killed.saved = killed.encodeCheckpoint(replica.Checkpoint{Index: 7})
	// The process was killed between its rename and the sync of the directory.
	err := errors.Join(killed.writeCheckpoint("/other"), files.MkdirAll("/machine", 0o700), wal.SyncDirectory(files, "/"), files.Rename("/other/checkpoint", "/machine/checkpoint"))
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, checkpoint, err := agent.OpenMachine(files, "/machine", nil); err != nil || checkpoint.Index != 7 {
			t.Fatalf("checkpoint index %d, error %v, expected 7", checkpoint.Index, err)
		}
		files = files.CrashClone(vfs.CrashCloneCfg{})
	}
}
