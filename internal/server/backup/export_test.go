package backup

import (
	"bytes"
	"context"
	"log/slog"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// SkewCuts replaces the increments after the newest base with one, whose cut has no entry of any shard but leadingShard.
// It is what a follower would store if only that shard had answered late.
func SkewCuts(ctx context.Context, location string, leadingShard uint32) error {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return err
	}
	var merged *meridianv1.BackupIncrement
	var logs []*meridianv1.ShardLog
	err = point.readIncrements(func(increment *meridianv1.BackupIncrement, _ bool) (bool, error) {
		merged, logs = increment, append(logs, increment.Logs...)
		return false, nil
	})
	if err != nil {
		return err
	}
	merged.Logs = logs
	for _, cut := range merged.Cuts {
		if cut.Shard != leadingShard {
			cut.Index = 0
		}
	}
	first := point.base.position.getNext()
	if err := point.repository.deleteObjects(incrementDirectory, func(name string) bool { return name >= first.String() }); err != nil {
		return err
	}
	_, err = point.repository.writeIncrement(first, merged)
	return err
}

// ReadReaderID returns the ID under which the nodes keep their logs for the continuous backup at location.
func ReadReaderID(ctx context.Context, location string) (uint64, error) {
	store, err := archive.OpenStore(ctx, location)
	if err != nil {
		return 0, err
	}
	state, err := repository{store}.readState()
	return state.readerID, err
}

// RemoveShardEntries rewrites the increments after afterTime as if no replica of shard had answered.
func RemoveShardEntries(ctx context.Context, location string, shard uint32, afterTime int64) error {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return err
	}
	for _, object := range point.increments {
		increment, err := point.repository.readIncrement(object)
		if err != nil {
			return err
		}
		if increment.CompleteTime <= afterTime {
			continue
		}
		increment.Logs = slices.DeleteFunc(increment.Logs, func(log *meridianv1.ShardLog) bool { return log.Shard == shard })
		increment.Cuts, increment.CompleteTime, increment.EndTime, increment.UnavailableShards = nil, 0, 0, []uint32{shard}
		at, _ := parsePosition(object.Name)
		if err := point.repository.store.DeleteObject(object.Name); err != nil {
			return err
		}
		if _, err := point.repository.writeIncrement(at, increment); err != nil {
			return err
		}
	}
	return nil
}

// ReplaceRequestID rewrites the increments with newID in place of oldID, and returns the number of replacements.
func ReplaceRequestID(ctx context.Context, location string, oldID, newID []byte) (replacedCount int, _ error) {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return 0, err
	}
	for _, object := range point.increments {
		increment, err := point.repository.readIncrement(object)
		if err != nil {
			return 0, err
		}
		for _, log := range increment.Logs {
			for _, entry := range log.Entries {
				replacedCount += bytes.Count(entry.Data, oldID)
				entry.Data = bytes.ReplaceAll(entry.Data, oldID, newID)
			}
		}
		at, _ := parsePosition(object.Name)
		if err := point.repository.store.DeleteObject(object.Name); err != nil {
			return 0, err
		}
		if _, err := point.repository.writeIncrement(at, increment); err != nil {
			return 0, err
		}
	}
	return replacedCount, nil
}

type editedStream struct {
	grpc.ClientStream
	editReply func(*meridianv1.BackupReply)
}

func (s editedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if reply, isReply := message.(*meridianv1.BackupReply); isReply && err == nil {
		s.editReply(reply)
	}
	return err
}

// EditReplies passes each BackupReply of the nodes at addresses through editReply.
func (c *Cluster) EditReplies(addresses []string, editReply func(*meridianv1.BackupReply)) error {
	config, err := c.credentials.NewTLSConfig()
	if err != nil {
		return err
	}
	addToken := func(ctx context.Context) context.Context {
		return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.credentials.Token)
	}
	for _, address := range addresses {
		c.connections[address], err = grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)),
			grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				return invoke(addToken(ctx), method, request, reply, connection, options...)
			}),
			grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				stream, err := open(addToken(ctx), description, connection, method, options...)
				return editedStream{stream, editReply}, err
			}))
		if err != nil {
			return err
		}
	}
	return nil
}

// NewBaseTaker returns a function that makes one follower take a base of cluster in store, and reports whether that is complete.
func NewBaseTaker(ctx context.Context, cluster *Cluster, store archive.Store) func() bool {
	f := &follower{FollowOptions: FollowOptions{Logger: slog.New(slog.DiscardHandler)}, repository: repository{store}, reader: logReader{cluster: cluster}}
	return func() bool { return f.takeBase(ctx, position{chain: 1}) != nil }
}

// NewPruningBaseTaker is NewBaseTaker with a later position for each base, and a retention that keeps only two bases.
func NewPruningBaseTaker(ctx context.Context, cluster *Cluster, store archive.Store) func() bool {
	f := &follower{FollowOptions: FollowOptions{Logger: slog.New(slog.DiscardHandler), Retention: 1}, repository: repository{store}, reader: logReader{cluster: cluster}}
	last := position{chain: 1}
	return func() bool {
		last = last.getNext()
		return f.takeBase(ctx, last) != nil
	}
}

// DownloadBases verifies the files of every base with a manifest in store, and returns the sequences of their positions.
func DownloadBases(ctx context.Context, store archive.Store, createDirectory func() string) (sequences []uint64, _ error) {
	source := repository{store}
	manifests, err := source.listBases()
	if err != nil {
		return nil, err
	}
	for _, manifest := range manifests {
		stored, err := source.readBase(manifest)
		if err != nil {
			return nil, err
		}
		for _, shard := range stored.manifest.Shards {
			if err := source.downloadShard(ctx, stored, shard, createDirectory()); err != nil {
				return nil, err
			}
		}
		sequences = append(sequences, stored.position.sequence)
	}
	return sequences, nil
}

// SetMaxPendingBytes replaces defaultMaxPendingBytes.
func (o *ReplayOptions) SetMaxPendingBytes(maxBytes int) { o.maxPendingBytes = maxBytes }

// SortLogsByShard rewrites the increments after afterTime with one log each, those of the highest shard first, as in
// a catch-up in which the logs advance at unequal rates. Only the last has cuts, and only if keepsLastCut.
func SortLogsByShard(ctx context.Context, location string, afterTime int64, keepsLastCut bool) error {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return err
	}
	var last *meridianv1.BackupIncrement
	var rewritten []*meridianv1.BackupIncrement
	at := point.base.position
	err = point.readIncrements(func(increment *meridianv1.BackupIncrement, _ bool) (bool, error) {
		if last = increment; rewritten == nil && increment.CompleteTime <= afterTime {
			at = at.getNext()
			return false, nil
		}
		for _, log := range increment.Logs {
			rewritten = append(rewritten, &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: point.ClusterID, Logs: []*meridianv1.ShardLog{log}})
		}
		return false, nil
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(rewritten, func(left, right *meridianv1.BackupIncrement) int {
		return int(right.Logs[0].Shard) - int(left.Logs[0].Shard)
	})
	if last.Logs = nil; keepsLastCut {
		rewritten = append(rewritten, last)
	}
	err = point.repository.deleteObjects(incrementDirectory, func(name string) bool { return name > at.String() })
	for _, increment := range rewritten {
		if at = at.getNext(); err == nil {
			_, err = point.repository.writeIncrement(at, increment)
		}
	}
	return err
}

// EditNewestBase passes the manifest of the newest base at location through editManifest.
func EditNewestBase(ctx context.Context, location string, editManifest func(*meridianv1.BackupManifest)) error {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return err
	}
	if err := point.repository.store.DeleteObject(point.base.getManifestName()); err != nil {
		return err
	}
	editManifest(point.base.manifest)
	return point.repository.writeManifest(point.base)
}

// ReplaceIncrements replaces the increments after the newest base with one that precedes its cut and has only listed.
func ReplaceIncrements(ctx context.Context, location string, listed *meridianv1.CredentialList) error {
	point, err := FindRestorePoint(ctx, location, LatestTime)
	if err != nil {
		return err
	}
	first, cuts := point.base.position.getNext(), listCuts(point.base.manifest)
	if err := point.repository.deleteObjects(incrementDirectory, func(name string) bool { return name >= first.String() }); err != nil {
		return err
	}
	_, err = point.repository.writeIncrement(first, &meridianv1.BackupIncrement{
		FormatVersion: formatVersion, ClusterId: point.ClusterID, Cuts: cuts, CompleteTime: point.base.getTime() - 1, Credentials: listed,
	})
	return err
}
