package environment

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createDurableFile creates a file whose content and directory entry are synced.
func createDurableFile(t *testing.T, fs vfs.FS, content []byte) vfs.File {
	t.Helper()
	created, err := fs.Create("/file", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = created.Write(content)
	requireNoError(t, errors.Join(err, created.Sync()))
	directory, err := fs.OpenDir("/")
	requireNoError(t, err)
	requireNoError(t, errors.Join(directory.Sync(), directory.Close()))
	return created
}

func readFile(t *testing.T, node *Node) string {
	t.Helper()
	opened, err := node.Disk().Files().Open("/file")
	requireNoError(t, err)
	defer opened.Close()
	content, err := io.ReadAll(opened)
	requireNoError(t, err)
	return string(content)
}

func TestQueueRunsTasksInOrderUntilClosed(t *testing.T) {
	environment := New(1)
	queue := environment.AddNode(1).Start().NewQueue("test")
	var order []int
	queue.PostAfter(time.Second, func() { order = append(order, 3); queue.Close() })
	queue.PostAfter(2*time.Second, func() { order = append(order, 4) })
	for index := range 3 {
		queue.Post(func() { order = append(order, index) })
	}
	environment.RunFor(time.Minute)
	if expected := []int{0, 1, 2, 3}; !slices.Equal(order, expected) {
		t.Fatalf("order %v, expected %v", order, expected)
	}
}

func TestPauseDelaysTasksAndKillDropsThem(t *testing.T) {
	environment := New(1)
	node := environment.AddNode(1)
	queue, runCount := node.Start().NewQueue("test"), 0
	node.Pause()
	queue.Post(func() { runCount++ })
	if environment.RunFor(time.Second); runCount != 0 {
		t.Fatalf("%d tasks ran in a paused process", runCount)
	}
	node.Resume()
	environment.RunFor(time.Second)
	queue.Post(func() { runCount++ })
	node.Kill()
	if environment.RunFor(time.Second); runCount != 1 {
		t.Fatalf("%d tasks ran, expected 1", runCount)
	}
}

func TestBlockedLinkIsOneWay(t *testing.T) {
	environment := New(1)
	processes := []*Process{environment.AddNode(1).Start(), environment.AddNode(2).Start()}
	var sources []platform.NodeID
	for _, process := range processes {
		process.Handle(platform.ServiceRaft, func(source platform.NodeID, _ []byte) { sources = append(sources, source) })
	}
	environment.BlockLink(1, 2)
	processes[0].Send(2, platform.ServiceRaft, []byte("lost"))
	processes[1].Send(1, platform.ServiceRaft, []byte("delivered"))
	environment.RunFor(time.Second)
	if expected := []platform.NodeID{2}; !slices.Equal(sources, expected) {
		t.Fatalf("frames from %v, expected %v", sources, expected)
	}
}

func TestOnlyPowerLossDropsUnsyncedWrites(t *testing.T) {
	node := New(1).AddNode(1)
	_, err := createDurableFile(t, node.Start().FS(), []byte("synced")).Write([]byte(" unsynced"))
	requireNoError(t, err)
	node.Kill()
	if content := readFile(t, node); content != "synced unsynced" {
		t.Fatalf("content %q after a kill, expected all writes", content)
	}
	node.PowerOff()
	if content := readFile(t, node); content != "synced" {
		t.Fatalf("content %q after a power loss, expected only the synced write", content)
	}
}

func TestPowerLossDuringWriteKeepsSomeSectors(t *testing.T) {
	const sectorCount = 64
	environment := New(1)
	node := environment.AddNode(1)
	process := node.Start()
	written := createDurableFile(t, process.FS(), make([]byte, sectorCount*sectorBytes))
	node.PowerOffDuringIO(1)
	process.RunInBackground(func() {
		_, err := written.WriteAt(bytes.Repeat([]byte{1}, sectorCount*sectorBytes), 0)
		requireNoError(t, errors.Join(err, written.Sync()))
	})
	environment.RunFor(time.Second)
	durableBytes := bytes.Count([]byte(readFile(t, node)), []byte{1})
	if node.Process() != nil || durableBytes%sectorBytes != 0 || durableBytes == 0 || durableBytes == sectorCount*sectorBytes {
		t.Fatalf("process running: %t, %d durable bytes; expected an exit and some whole sectors", node.Process() != nil, durableBytes)
	}
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	node := New(1).AddNode(1)
	written := createDurableFile(t, node.Start().FS(), []byte("1234"))
	node.Disk().SetFull(true)
	_, err := written.WriteAt([]byte("ab"), 2)
	requireNoError(t, err)
	if _, err := written.Write([]byte("5")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error %v, expected ENOSPC", err)
	}
}

func TestRestoreImageRollsBack(t *testing.T) {
	node := New(1).AddNode(1)
	fs := node.Start().FS()
	createDurableFile(t, fs, []byte("old"))
	image := node.Disk().SaveImage()
	createDurableFile(t, fs, []byte("new"))
	node.Kill()
	node.Disk().RestoreImage(image)
	if content := readFile(t, node); content != "old" {
		t.Fatalf("content %q, expected that of the image", content)
	}
}

func TestStallDelaysOnlyTheNamedQueues(t *testing.T) {
	environment := New(1)
	node := environment.AddNode(1)
	process, order := node.Start(), []string{}
	for _, name := range []string{"apply-1", "raft"} {
		process.NewQueue(name).Post(func() { order = append(order, name) })
	}
	node.StallQueues("apply-", 2*time.Second)
	if environment.RunFor(time.Second); !slices.Equal(order, []string{"raft"}) {
		t.Fatalf("tasks of %v ran during the stall, expected only that of raft", order)
	}
	if environment.RunFor(2 * time.Second); !slices.Equal(order, []string{"raft", "apply-1"}) {
		t.Fatalf("tasks of %v ran, expected those of both queues", order)
	}
}

func TestRecentFramesAreRepeated(t *testing.T) {
	environment := New(1)
	sender, receiver, frameCount := environment.AddNode(1).Start(), environment.AddNode(2), 0
	receiver.Start().Handle(platform.ServiceRaft, func(platform.NodeID, []byte) { frameCount++ })
	for range 2 * recentFrameCount {
		sender.Send(2, platform.ServiceRaft, []byte("frame"))
	}
	environment.RunFor(time.Second)
	receiver.RepeatRecentFrames(time.Second)
	if environment.RunFor(2 * time.Second); frameCount != 3*recentFrameCount {
		t.Fatalf("%d frames arrived, expected %d", frameCount, 3*recentFrameCount)
	}
}

func TestTornDirectWriteDamagesOnlyItsBlocks(t *testing.T) {
	content, damagedCount := bytes.Repeat([]byte{1}, 3*blockBytes), 0
	for seed := range uint64(20) {
		node := New(seed).AddNode(1)
		node.Disk().HasDirectIO = true
		device := createDurableFile(t, node.Start().FS(), content).(directFile)
		if _, err := device.WriteBlocks(content[:blockBytes], sectorBytes, true); !errors.Is(err, syscall.EINVAL) {
			t.Fatalf("an unaligned write returned %v, expected EINVAL", err)
		}
		node.PowerOffDuringIO(1)
		_, err := device.WriteBlocks(content[:blockBytes], blockBytes, true)
		requireNoError(t, err)
		node.PowerOff()
		actual := []byte(readFile(t, node))
		if !bytes.Equal(actual, content) {
			damagedCount++
		}
		if copy(actual[blockBytes:], content[:blockBytes]); !bytes.Equal(actual, content) {
			t.Fatalf("seed %d: a block outside the write has changed", seed)
		}
	}
	if damagedCount == 0 {
		t.Fatal("no torn write damaged the bytes that it rewrote")
	}
}

func TestWriteBackKeepsPartOfTheUnsyncedData(t *testing.T) {
	const synced, unsyncedBytes = "synced", 8 * blockBytes
	partialCount := 0
	for seed := range uint64(20) {
		node := New(seed).AddNode(1)
		node.Disk().HasWriteBack = true
		_, err := createDurableFile(t, node.Start().FS(), []byte(synced)).Write(bytes.Repeat([]byte{1}, unsyncedBytes))
		requireNoError(t, err)
		if !node.Disk().HasUnsyncedFile("file") {
			t.Fatal("HasUnsyncedFile is false after a write")
		}
		node.PowerOff()
		content := []byte(readFile(t, node))
		if !bytes.HasPrefix(content, []byte(synced)) {
			t.Fatalf("seed %d: the synced bytes are lost", seed)
		}
		if keptBytes := bytes.Count(content, []byte{1}); keptBytes > 0 && keptBytes < unsyncedBytes {
			partialCount++
		}
	}
	if partialCount == 0 {
		t.Fatal("no power loss kept a part of the unsynced data")
	}
}

func TestWriteBackSparesAFileWhoseReplacementIsNotDurable(t *testing.T) {
	for seed := range uint64(20) {
		node := New(seed).AddNode(1)
		node.Disk().HasWriteBack = true
		fs := node.Start().FS()
		createDurableFile(t, fs, []byte("old"))
		replacement, err := fs.Create("/file", vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = replacement.Write([]byte("new"))
		requireNoError(t, err)
		if node.PowerOff(); readFile(t, node) != "old" {
			t.Fatalf("seed %d: content %q, expected that of the durable file", seed, readFile(t, node))
		}
	}
}
