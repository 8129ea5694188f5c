// Package backup copies one consistent cut of a running cluster to a directory, seals a cluster, and
// gives the replicas of a new cluster the state of a backup. shardserver.Backup describes the cut. A continuous
// backup adds the log entries that follow such a cut; see Follow.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

const (
	// DefaultBytesPerSecond is the usual Options.BytesPerSecond.
	DefaultBytesPerSecond = 64 << 20
	// stepTimeout bounds each step before the transfer, and each part of a file.
	stepTimeout = time.Minute
	// maxCopyAttemptCount bounds the copies of one backup, which are repeated if a leader fails during the transfer.
	maxCopyAttemptCount = 3
	// handoverDelay is the time that such a leader gets to pass its leadership on.
	handoverDelay = 2 * time.Second
	// concurrentTransferCount shards are transferred at a time.
	concurrentTransferCount = 4
)

// Options configures Cluster.BackUp.
type Options struct {
	// Directory receives the backup. It must be empty or not exist.
	Directory string
	// BytesPerSecond limits the transfer, so that it leaves disk and network to the game. 0 means no limit.
	BytesPerSecond int64
}

// transfer says where the shards' files go, and how fast.
type transfer struct {
	bytesPerSecond int64
	isOutputSlow   func() bool
	// listsFiles asks the nodes for their files before the transfer. newWriter must then return a *partWriter.
	listsFiles bool
	newWriter  func(shard uint32) shardWriter
	// deleteOutput deletes what the writers have stored for shards.
	deleteOutput func(shards []*meridianv1.ShardBackup) error
}

// attempt is one try to cut all shards. Cancelling its context releases them.
type attempt struct {
	leaders []leader
	streams []grpc.BidiStreamingClient[meridianv1.BackupRequest, meridianv1.BackupReply]
	// sendMutexes has one element for each stream, which the steps and the keepalives share.
	sendMutexes []sync.Mutex
	manifest    *meridianv1.BackupManifest
	listsFiles  bool
	// exports has the replies to BACKUP_STEP_RESUME.
	exports []*meridianv1.BackupReply
	ctx     context.Context
	cancel  context.CancelCauseFunc
}

// BackUp writes a backup of the cluster and returns its manifest.
func (c *Cluster) BackUp(ctx context.Context, options Options) (*meridianv1.BackupManifest, error) {
	if err := directories.RequireMounted(options.Directory, directories.MountTablePath); err != nil {
		return nil, err
	}
	isShared, err := prepareOutputDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	files := pacing.NewWritebackFS()
	manifest, err := c.copyShards(ctx, transfer{options.BytesPerSecond, files.IsDiskSlow, false, func(shard uint32) shardWriter {
		return &fileSetWriter{output: files, directory: getShardDirectory(options.Directory, shard)}
	}, func(shards []*meridianv1.ShardBackup) (err error) {
		for _, shard := range shards {
			err = errors.Join(err, os.RemoveAll(getShardDirectory(options.Directory, shard.Cut.Shard)))
		}
		return err
	}})
	if err == nil {
		// The writers have dropped the files from the page cache, so this reads the disk.
		err = (&Backup{Directory: options.Directory, Manifest: manifest}).Verify(ctx)
	}
	if err == nil {
		err = completeDirectory(options.Directory, manifest, isShared)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup in %s is incomplete: %w", options.Directory, err)
	}
	return manifest, nil
}

// copyShards returns the manifest of a copy of all shards. If a leader has a damaged file, hangs, is lost or
// loses its replica during the transfer, it starts again.
func (c *Cluster) copyShards(ctx context.Context, output transfer) (*meridianv1.BackupManifest, error) {
	for attemptCount := 1; ; attemptCount++ {
		manifest, err := c.copyLeaders(ctx, output)
		if _, isNodeError := status.FromError(err); err == nil || manifest == nil || !isNodeError || isPermanent(err) || attemptCount == maxCopyAttemptCount {
			return manifest, err
		}
		if cleanupError := output.deleteOutput(manifest.Shards); cleanupError != nil {
			return nil, errors.Join(err, cleanupError)
		}
		if monotonic.Sleep(ctx, handoverDelay) != nil {
			return nil, err
		}
	}
}

// copyLeaders cuts the shards, transfers their files and returns the manifest. That is nil if the cut fails.
func (c *Cluster) copyLeaders(ctx context.Context, output transfer) (*meridianv1.BackupManifest, error) {
	var current *attempt
	err := retryAttempt(ctx, func() error {
		attemptContext, cancel := context.WithCancelCause(ctx)
		current = &attempt{ctx: attemptContext, cancel: cancel, listsFiles: output.listsFiles}
		err := current.cutShards(c)
		if err != nil {
			cancel(err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("cut the shards: %w", err)
	}
	defer current.cancel(nil)
	limiter := &rateLimiter{bytesPerSecond: output.bytesPerSecond, isOutputSlow: output.isOutputSlow}
	return current.manifest, current.runOnShards(concurrentTransferCount, func(index int) error { return current.transferShard(index, output, limiter) })
}

// runOnShards calls run for each shard. The first error cancels the others' streams.
func (a *attempt) runOnShards(concurrency int, run func(index int) error) error {
	return runOnAll(a.ctx, len(a.leaders), concurrency, func(_ context.Context, index int) error {
		if err := run(index); err != nil {
			a.cancel(fmt.Errorf("shard %d: %w", a.leaders[index].shard, err))
			return context.Cause(a.ctx)
		}
		return nil
	})
}

func (a *attempt) cutShards(cluster *Cluster) (err error) {
	// Only a base has anything of a later format.
	a.manifest = &meridianv1.BackupManifest{FormatVersion: catalogFormatVersion}
	view, err := cluster.findLeaders(a.ctx)
	if err != nil {
		return err
	}
	a.manifest.ClusterId, a.manifest.FormationId = view.ClusterID, view.FormationID
	a.manifest.AncestorClusterIds, a.leaders = view.ancestorClusterIDs, view.leaders
	earlierCredentials, err := view.collectCredentials(a.ctx, a.leaders[0].node)
	if err != nil {
		return err
	}
	a.streams = make([]grpc.BidiStreamingClient[meridianv1.BackupRequest, meridianv1.BackupReply], len(a.leaders))
	a.sendMutexes = make([]sync.Mutex, len(a.leaders))
	for index, found := range a.leaders {
		if a.streams[index], err = found.client.BackUpShard(a.ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32)); err != nil {
			return fmt.Errorf("shard %d: %w", found.shard, err)
		}
		go a.sendKeepalives(index)
	}
	if _, err := a.runStep(meridianv1.BackupStep_BACKUP_STEP_PREPARE); err != nil {
		return err
	}
	a.manifest.CompleteTime = time.Now().UnixNano()
	replies, err := a.runStep(meridianv1.BackupStep_BACKUP_STEP_CUT)
	if err != nil {
		return err
	}
	a.manifest.EndTime = time.Now().UnixNano()
	if a.exports, err = a.runStep(meridianv1.BackupStep_BACKUP_STEP_RESUME); err != nil {
		return err
	}
	var cuts []*meridianv1.ShardCut
	for _, reply := range replies {
		cuts = append(cuts, reply.Cut)
	}
	if err := errors.Join(verifyNodeVersions(cuts), verifyCoverage(cuts), verifyChannels(cuts)); err != nil {
		return err
	}
	// The list must have every revocation before CompleteTime.
	if a.manifest.Credentials, err = view.collectCredentials(a.ctx, a.leaders[0].node); err != nil {
		return err
	}
	a.manifest.Credentials = removeLaterCredentials(a.manifest.Credentials, earlierCredentials, cuts)
	for _, cut := range cuts {
		cut.Channels = nil
		a.manifest.Shards = append(a.manifest.Shards, &meridianv1.ShardBackup{Cut: cut})
	}
	return nil
}

// runStep has all shards take step at once, and returns their replies.
func (a *attempt) runStep(step meridianv1.BackupStep) ([]*meridianv1.BackupReply, error) {
	replies := make([]*meridianv1.BackupReply, len(a.streams))
	return replies, a.runOnShards(len(a.streams), func(index int) (err error) {
		a.sendRequest(index, &meridianv1.BackupRequest{Step: step, ListsFiles: a.listsFiles})
		replies[index], err = a.receiveReply(index)
		return err
	})
}

// sendRequest sets the shard of request. It leaves a failure to receiveReply, which gets its cause.
func (a *attempt) sendRequest(index int, request *meridianv1.BackupRequest) {
	a.sendMutexes[index].Lock()
	defer a.sendMutexes[index].Unlock()
	request.Shard = a.leaders[index].shard
	_ = a.streams[index].Send(request)
}

// sendKeepalives keeps a stream open until the attempt ends, also while it waits for the transfers of other shards.
func (a *attempt) sendKeepalives(index int) {
	for monotonic.Sleep(a.ctx, keepaliveInterval) == nil {
		a.sendRequest(index, &meridianv1.BackupRequest{Step: meridianv1.BackupStep_BACKUP_STEP_KEEPALIVE})
	}
}

func (a *attempt) receiveReply(index int) (*meridianv1.BackupReply, error) {
	timer := time.AfterFunc(stepTimeout, func() {
		a.cancel(status.Errorf(codes.DeadlineExceeded, "shard %d did not reply within %v", a.leaders[index].shard, stepTimeout))
	})
	defer timer.Stop()
	return a.streams[index].Recv()
}

// verifyChannels checks that the cuts are consistent.
func verifyChannels(cuts []*meridianv1.ShardCut) error {
	if lagging := findLaggingShards(cuts); len(lagging) > 0 {
		return fmt.Errorf("the cuts of shards %v are too far behind those of their peers", lagging)
	}
	return nil
}

// findLaggingShards returns the shards whose cut is absent or too early: a peer has received a message that the shard
// has not queued, or no longer keeps one that the shard has not received.
func findLaggingShards(cuts []*meridianv1.ShardCut) (lagging []uint32) {
	counts := indexChannelCounts(cuts)
	for ends, own := range counts {
		if peer := counts[[2]uint32{ends[1], ends[0]}]; own.Received > peer.GetQueued() || own.Acknowledged > peer.GetReceived() {
			lagging = append(lagging, ends[1])
		}
	}
	slices.Sort(lagging)
	return slices.Compact(lagging)
}

// indexChannelCounts returns the counts of cuts by their shard and its peer.
func indexChannelCounts(cuts []*meridianv1.ShardCut) map[[2]uint32]*meridianv1.ChannelCounts {
	counts := map[[2]uint32]*meridianv1.ChannelCounts{}
	for _, cut := range cuts {
		for _, channel := range cut.Channels {
			counts[[2]uint32{cut.Shard, channel.Peer}] = channel
		}
	}
	return counts
}

func (a *attempt) transferShard(index int, options transfer, limiter *rateLimiter) error {
	shard := a.manifest.Shards[index]
	output := options.newWriter(shard.Cut.Shard)
	defer output.abandonFile()
	request := &meridianv1.BackupRequest{Step: meridianv1.BackupStep_BACKUP_STEP_TRANSFER}
	if options.listsFiles {
		request.OmittedIndexes = output.(*partWriter).omitStoredFiles(a.exports[index].Files)
	}
	a.sendRequest(index, request)
	for {
		reply, err := a.receiveReply(index)
		if errors.Is(err, io.EOF) {
			shard.Files, err = output.finish()
			return err
		}
		if err == nil && reply.Path != "" {
			err = output.writePart(reply.Path, reply.Data)
		}
		if err != nil {
			return err
		}
		limiter.waitForBytes(len(reply.Data))
	}
}
