//go:build record

package shardserver

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// recordingVariable names the environment variable with the directory of the recordings.
const recordingVariable = "MERIDIAN_RECORDING_DIR"

// openRecording creates the file of this process. It holds the shard ID and the bytes of each entry, in the order of execution.
var openRecording = sync.OnceValues(func() (*os.File, error) {
	return os.Create(filepath.Join(os.Getenv(recordingVariable), fmt.Sprint(os.Getpid(), ".entries")))
})

// recordEntry adds an entry to the input of BenchmarkRecordedEntries.
func (s *Server) recordEntry(data []byte) {
	if os.Getenv(recordingVariable) == "" {
		return
	}
	file, err := openRecording()
	if err == nil {
		_, err = file.Write(codec.AppendBytes(codec.AppendUint(nil, uint64(s.id)), data))
	}
	if err != nil {
		s.options.Runtime.Fatal(fmt.Errorf("record an entry of shard %d: %w", s.id, err))
	}
}
