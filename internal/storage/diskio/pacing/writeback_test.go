package pacing

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// createSparseFile returns an open file of sizeBytes.
func createSparseFile(t *testing.T, files vfs.FS, sizeBytes int64) vfs.File {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err = errors.Join(err, os.Truncate(path, sizeBytes)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

func queueWriteback(t *testing.T, file vfs.File, length int64) {
	t.Helper()
	if isFullSync, err := file.SyncTo(length); isFullSync || err != nil {
		t.Errorf("SyncTo(%d) returned %t and %v, expected false and no error", length, isFullSync, err)
	}
}

func TestWritebackPausesOnSlowDiskAndGrowsWithBacklog(t *testing.T) {
	const fileCount = 4
	for name, test := range map[string]struct {
		fileBytes, expectedMaxLength          int64
		requestTime, minDuration, maxDuration time.Duration
	}{
		"fast disk": {
			fileBytes: 1 << 20, requestTime: time.Millisecond,
			expectedMaxLength: requestBytes, minDuration: 16 * time.Millisecond, maxDuration: 16 * time.Millisecond,
		},
		"slow disk": {
			fileBytes: 1 << 20, requestTime: 10 * time.Millisecond,
			expectedMaxLength: requestBytes, minDuration: 760 * time.Millisecond, maxDuration: 760 * time.Millisecond,
		},
		"slow disk with a large backlog": {
			fileBytes: 256 << 20, requestTime: 10 * time.Millisecond,
			expectedMaxLength: requestBytes << maxRequestUrgency, minDuration: time.Second, maxDuration: 20 * time.Second,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			files, startTime, done := NewWritebackFS(), time.Now(), make(chan struct{})
			var totalBytes, maxLength int64
			files.writeRange = func(_ vfs.File, _, length int64) error {
				time.Sleep(test.requestTime)
				if totalBytes, maxLength = totalBytes+length, max(maxLength, length); totalBytes == fileCount*test.fileBytes {
					close(done)
				}
				return nil
			}
			for range fileCount {
				queueWriteback(t, createSparseFile(t, files, test.fileBytes), test.fileBytes)
			}
			<-done
			if duration := time.Since(startTime); duration < test.minDuration || duration > test.maxDuration || maxLength != test.expectedMaxLength {
				t.Errorf("%s: duration %v with requests of up to %d bytes, expected %+v", name, duration, maxLength, test)
			}
			if expected := test.requestTime > slowRequestTime; files.IsDiskSlow() != expected {
				t.Errorf("%s: IsDiskSlow is %t, expected %t", name, !expected, expected)
			}
			if time.Sleep(slowPeriod); files.IsDiskSlow() {
				t.Errorf("%s: the disk is slow %v after the last request", name, slowPeriod)
			}
		})
	}
}

func TestSyncWritesEachRangeOnce(t *testing.T) {
	const fileCount, fileBytes = 8, 5<<20 + 100
	files := NewWritebackFS()
	var totalBytes atomic.Int64
	files.writeRange = func(file vfs.File, offset, length int64) error {
		totalBytes.Add(length)
		return writeRange(file, offset, length)
	}
	var writers sync.WaitGroup
	for range fileCount {
		file := createSparseFile(t, files, fileBytes)
		writers.Go(func() {
			queueWriteback(t, file, 2<<20)
			queueWriteback(t, file, 1<<20)
			if err := file.SyncData(); err != nil {
				t.Error(err)
			}
		})
	}
	if writers.Wait(); totalBytes.Load() != fileCount*fileBytes {
		t.Errorf("wrote %d bytes, expected %d", totalBytes.Load(), fileCount*fileBytes)
	}
}

func TestEveryLaterCallReportsFailedWriteback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := NewWritebackFS()
		files.writeRange = func(_ vfs.File, offset, _ int64) error {
			if offset == 0 {
				return syscall.EIO
			}
			return nil
		}
		file := createSparseFile(t, files, 2<<20)
		queueWriteback(t, file, 1<<20)
		synctest.Wait()
		_, queueError := file.SyncTo(2 << 20)
		for call, err := range map[string]error{"SyncTo": queueError, "SyncData": file.SyncData(), "Sync": file.Sync(), "Close": file.Close()} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("%s returned %v, expected %v", call, err, syscall.EIO)
			}
		}
	})
}

func TestCloseEndsWriteback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTime = 2 * slowRequestTime
		files := NewWritebackFS()
		var requestCount atomic.Int64
		files.writeRange = func(vfs.File, int64, int64) error {
			requestCount.Add(1)
			time.Sleep(requestTime)
			return nil
		}
		file := createSparseFile(t, files, 2<<20)
		queueWriteback(t, file, 2<<20)
		time.Sleep(2 * requestTime)
		err := file.Close()
		if time.Sleep(time.Minute); err != nil || requestCount.Load() != 1 || files.backlogBytes.Load() != 0 {
			t.Errorf("error %v, %d requests and a backlog of %d bytes, expected only 1 request", err, requestCount.Load(), files.backlogBytes.Load())
		}
	})
}

// serialDisk serves requests in the order of their arrival, in simulated time.
type serialDisk struct {
	latency        time.Duration
	bytesPerSecond int64

	mutex    sync.Mutex
	idleTime time.Time
}

func (d *serialDisk) writeBytes(length int64) {
	d.mutex.Lock()
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	d.idleTime = d.idleTime.Add(time.Duration(length * int64(time.Second) / d.bytesPerSecond))
	endTime := d.idleTime.Add(d.latency)
	d.mutex.Unlock()
	time.Sleep(time.Until(endTime))
}

func TestConcurrentSyncsLeaveTheDiskToTheLog(t *testing.T) {
	const filesPerNode, fileBytes, logWriteBytes = 12, 64 << 20, 16 << 10
	for name, test := range map[string]struct {
		nodeCount                int
		latency, maxLogWriteTime time.Duration
		bytesPerSecond           int64
		// minUtilization is the least part of bytesPerSecond that the syncs get.
		minUtilization float64
	}{
		"one node":                 {1, 100 * time.Microsecond, 6 * time.Millisecond, 400 << 20, 0.9},
		"three nodes on one disk":  {3, 100 * time.Microsecond, 10 * time.Millisecond, 400 << 20, 0.9},
		"fast disk":                {1, 100 * time.Microsecond, 6 * time.Millisecond, 4000 << 20, 0.6},
		"disk with a high latency": {1, 10 * time.Millisecond, 35 * time.Millisecond, 400 << 20, 0.4},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, startTime := &serialDisk{latency: test.latency, bytesPerSecond: test.bytesPerSecond}, time.Now()
			var remainingCount atomic.Int64
			for range test.nodeCount {
				files := NewWritebackFS()
				files.writeRange = func(_ vfs.File, _, length int64) error {
					disk.writeBytes(length)
					return nil
				}
				for range filesPerNode {
					file := createSparseFile(t, files, fileBytes)
					remainingCount.Add(1)
					go func() {
						defer remainingCount.Add(-1)
						queueWriteback(t, file, fileBytes)
						if err := file.SyncData(); err != nil {
							t.Error(err)
						}
					}()
				}
			}
			var maxLogWriteTime time.Duration
			for ; remainingCount.Load() > 0; time.Sleep(2 * time.Millisecond) {
				writeStart := time.Now()
				disk.writeBytes(logWriteBytes)
				maxLogWriteTime = max(maxLogWriteTime, time.Since(writeStart))
			}
			utilization := float64(test.nodeCount*filesPerNode*fileBytes) / time.Since(startTime).Seconds() / float64(test.bytesPerSecond)
			if maxLogWriteTime > test.maxLogWriteTime || utilization < test.minUtilization {
				t.Errorf("%s: longest log write %v at a utilization of %.2f, expected %+v", name, maxLogWriteTime, utilization, test)
			}
			time.Sleep(slowPeriod)
		})
	}
}
