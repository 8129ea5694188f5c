package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestStalledDestinationDropsWholeLinesAndReportsTheirCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := io.Pipe()
		writer := NewWriter(destination)
		writer.OnDrops(func(droppedCount int) { fmt.Fprintf(writer, "dropped %d\n", droppedCount) })
		fmt.Fprintln(writer, "first")
		synctest.Wait()
		line := strings.Repeat("x", 1023) + "\n"
		for range maxQueuedBytes/len(line) + 5 {
			fmt.Fprint(writer, line)
		}
		writer.Flush()
		go func() {
			writer.Flush()
			destination.Close()
		}()
		written, _ := io.ReadAll(source)
		if expected := "first\n" + strings.Repeat(line, maxQueuedBytes/len(line)) + "dropped 5\n"; string(written) != expected {
			t.Errorf("wrote %d bytes, expected %d that end with the count of dropped lines", len(written), len(expected))
		}
	})
}
