package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/internal/bench/bot"
)

// Estimates of disk use, from runs of the peak workload.
const (
	nodeBytes         = 256 << 20
	replicaItemBytes  = 40
	replicaCallBytes  = 120
	recordPlayerBytes = 2500
	// maxLogBytes is the size at which a node's write-ahead log stops growing with the data.
	maxLogBytes = 2 << 30
	// compressionRatio is the size of a compressed record relative to the record with its samples.
	compressionRatio = 0.42
)

const sharedMemoryDirectory = "/dev/shm"

// directories holds a run's temporary directories.
type directories struct {
	// data is that of a local cluster, or empty.
	data    string
	records string
	// collected receives every worker's compressed records on worker 0 of several, and is otherwise empty.
	collected string
	// backup is empty without Options.WithOperations.
	backup string
	// continuousBackup is empty without Options.WithContinuousBackup.
	continuousBackup string
}

// createDirectories creates the run's directories if their file systems have room for it.
func createDirectories(options *Options) (created directories, err error) {
	diskBytes, recordBytes := estimateDiskBytes(options)
	remote, replicaBytes := options.Remote, diskBytes/int64(max(1, options.ReplicaCount))
	if remote != nil {
		diskBytes, recordBytes = int64(float64(recordBytes)*compressionRatio), recordBytes/int64(remote.WorkerCount)
		if options.SkipVerification {
			diskBytes = 0
		}
	}
	recordParent := options.RecordDirectory
	if recordParent == "" {
		if recordParent = sharedMemoryDirectory; checkFreeBytes(recordParent, recordBytes) != nil {
			recordParent, diskBytes = options.Directory, diskBytes+recordBytes
		}
	}
	if options.WithOperations {
		// The backup has the size of one replica, and the archive about half of it.
		if created.backup, err = createDirectory(options.Directory, "meridian-backup-", 0); err != nil {
			return created, err
		}
		diskBytes += 3 * replicaBytes / 2
	}
	if options.WithContinuousBackup {
		// The base and the increments have at most about twice the size of one replica.
		if created.continuousBackup, err = createDirectory(options.Directory, "meridian-continuous-", 0); err != nil {
			return created, err
		}
		diskBytes += 2 * replicaBytes
	}
	created.records, err = createDirectory(recordParent, "meridian-records-", recordBytes)
	switch {
	case err != nil:
	case remote == nil:
		created.data, err = createDirectory(options.Directory, "meridian-bench-", diskBytes)
	case remote.WorkerCount > 1 && remote.WorkerIndex == 0:
		created.collected, err = createDirectory(options.Directory, "meridian-collected-", diskBytes)
	}
	return created, err
}

func estimateDiskBytes(options *Options) (dataBytes, recordBytes int64) {
	w := options.Workload
	actionCount, readCount := w.CountCalls()
	// The world has an offline player for each online one, however few items are asked for.
	itemCount := max(w.World.StoredItems, 2*int64(w.World.OnlinePlayers)*w.World.ItemsPerPlayer.GetMedian())
	replicaBytes := itemCount*replicaItemBytes + int64(actionCount*replicaCallBytes)
	nodeCount, storedBytes := int64(w.Cluster.Nodes), int64(options.ReplicaCount)*replicaBytes
	dataBytes = nodeCount*nodeBytes + storedBytes + min(storedBytes, nodeCount*maxLogBytes)
	eventBytes, sampleBytes := bot.EstimateRecordBytes(actionCount, readCount)
	recordBytes = int64(eventBytes+sampleBytes) + int64(w.World.OnlinePlayers)*recordPlayerBytes
	if options.SkipVerification {
		recordBytes = int64(sampleBytes)
	}
	return dataBytes, recordBytes
}

func createDirectory(parent, prefix string, neededBytes int64) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	if err := checkFreeBytes(parent, neededBytes); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, prefix)
}

func checkFreeBytes(directory string, neededBytes int64) error {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return fmt.Errorf("get the free space of %s: %w", directory, err)
	}
	if freeBytes := float64(statistics.Bavail) * float64(statistics.Bsize); freeBytes < float64(neededBytes) {
		return fmt.Errorf("the run needs about %.1f GB in %s, which has %.1f GB free; lower --scale, --rate or --duration, or choose another directory",
			float64(neededBytes)/1e9, directory, freeBytes/1e9)
	}
	return nil
}

func (d directories) remove() error {
	return errors.Join(os.RemoveAll(d.data), os.RemoveAll(d.records), os.RemoveAll(d.collected), os.RemoveAll(d.backup), os.RemoveAll(d.continuousBackup))
}

// measureDirectoryBytes returns the size of the files below directory, skipping any that vanish.
func measureDirectoryBytes(directory string) (total int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
