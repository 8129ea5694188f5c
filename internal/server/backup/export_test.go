package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// openForEditing returns the latest point of location, and deletes its catalog, which would reveal an edit.
func openForEditing(ctx context.Context, location string) (*RestorePoint, error) {
	if err := os.RemoveAll(filepath.Join(location, catalogDirectory)); err != nil {
		return nil, err
	}
	return FindRestorePoint(ctx, location, LatestTime)
}

// deleteObjects deletes those objects of directory that isSelected accepts by their name in it.
func (r repository) deleteObjects(directory string, isSelected func(name string) bool) error {
	objects, err := r.store.ListObjects(directory, "")
	for _, object := range objects {
		if err == nil && isSelected(path.Base(object.Name)) {
			err = r.store.DeleteObject(object.Name)
		}
	}
	return err
}

// SkewCuts replaces the increments after the newest base with one, whose cut has no entry of any shard but leadingShard.
// It is what a follower would store if only that shard had answered late.
func SkewCuts(ctx context.Context, location string, leadingShard uint32) error {
	point, err := openForEditing(ctx, location)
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
	c, err := repository{store}.readNewestCatalog(ClusterIdentity{})
	if err != nil {
		return 0, err
	}
	return c.ReaderID, nil
}

// editIncrements passes each increment after the newest base through editIncrement.
func editIncrements(ctx context.Context, location string, editIncrement func(*meridianv1.BackupIncrement)) error {
	point, err := openForEditing(ctx, location)
	if err != nil {
		return err
	}
	for _, object := range point.increments {
		increment, err := point.repository.readIncrement(object)
		if err != nil {
			return err
		}
		editIncrement(increment)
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

// RemoveShardEntries rewrites the increments after afterTime as if no replica of shard had answered.
func RemoveShardEntries(ctx context.Context, location string, shard uint32, afterTime int64) error {
	return editIncrements(ctx, location, func(increment *meridianv1.BackupIncrement) {
		if increment.CompleteTime > afterTime {
			increment.Logs = slices.DeleteFunc(increment.Logs, func(log *meridianv1.ShardLog) bool { return log.Shard == shard })
			increment.Cuts, increment.CompleteTime, increment.EndTime, increment.UnavailableShards = nil, 0, 0, []uint32{shard}
		}
	})
}

// RemoveCredentialLists rewrites the increments after afterTime as if no leader had listed the credentials.
func RemoveCredentialLists(ctx context.Context, location string, afterTime int64) error {
	return editIncrements(ctx, location, func(increment *meridianv1.BackupIncrement) {
		if increment.CompleteTime > afterTime {
			increment.Credentials, increment.LacksCredentials = nil, true
		}
	})
}

// ReplaceRequestID rewrites the increments with newID in place of oldID, and returns the number of replacements.
func ReplaceRequestID(ctx context.Context, location string, oldID, newID []byte) (replacedCount int, err error) {
	err = editIncrements(ctx, location, func(increment *meridianv1.BackupIncrement) {
		for _, log := range increment.Logs {
			for _, entry := range log.Entries {
				replacedCount += bytes.Count(entry.Data, oldID)
				entry.Data = bytes.ReplaceAll(entry.Data, oldID, newID)
			}
		}
	})
	return replacedCount, err
}

// DiscardRequestLookup gives another ID to the history.RequestLookup that precedes the command with requestID, if there is one.
// The command then needs a full search, as in an entry of an earlier release.
func DiscardRequestLookup(ctx context.Context, location string, requestID []byte) error {
	return editIncrements(ctx, location, func(increment *meridianv1.BackupIncrement) {
		for _, log := range increment.Logs {
			for _, entry := range log.Entries {
				if bytes.Count(entry.Data, requestID) > 1 {
					entry.Data = bytes.Replace(entry.Data, requestID, make([]byte, len(requestID)), 1)
				}
			}
		}
	})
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

// SetMaxPendingBytes replaces defaultMaxPendingBytes.
func (o *ReplayOptions) SetMaxPendingBytes(maxBytes int) { o.maxPendingBytes = maxBytes }

// SortLogsByShard rewrites the increments after afterTime with one log each, those of the highest shard first, as in
// a catch-up in which the logs advance at unequal rates. Only the last has cuts, and only if keepsLastCut.
func SortLogsByShard(ctx context.Context, location string, afterTime int64, keepsLastCut bool) error {
	point, err := openForEditing(ctx, location)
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
	point, err := openForEditing(ctx, location)
	if err != nil {
		return err
	}
	if err := point.repository.store.DeleteObject(point.base.getManifestName()); err != nil {
		return err
	}
	edited := *point.base
	edited.manifest = edited.manifest.CloneVT()
	if editManifest(edited.manifest); !edited.isIncremental() {
		// An earlier format has other parts.
		for index, shard := range point.base.manifest.Shards {
			writer := point.repository.newConcatenatedTransfer(ctx, &edited).newWriter(shard.Cut.Shard)
			if err := (&baseDownload{RestorePoint: point}).readShard(ctx, shard, writer.writePart); err != nil {
				return err
			}
			if edited.manifest.Shards[index].Files, err = writer.finish(); err != nil {
				return err
			}
		}
	}
	point.base = &edited
	return point.repository.writeManifest(ctx, point.base)
}

// ReplaceIncrements replaces the increments after the newest base with one that precedes its cut and has only listed.
func ReplaceIncrements(ctx context.Context, location string, listed *meridianv1.CredentialList) error {
	point, err := openForEditing(ctx, location)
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

// RemoveEntries rewrites the increments without the entries that contain marker, but with valid digests.
func RemoveEntries(ctx context.Context, location string, marker []byte) error {
	return editIncrements(ctx, location, func(increment *meridianv1.BackupIncrement) {
		for _, log := range increment.Logs {
			if slices.ContainsFunc(log.Entries, func(entry *meridianv1.LogEntry) bool { return bytes.Contains(entry.Data, marker) }) {
				log.AfterIndex, log.Entries = log.LastIndex, nil
			}
		}
	})
}

// ReplaceShard gives the backup in directory the files of the shard at index from the one in sourceDirectory, with a valid manifest.
func ReplaceShard(directory, sourceDirectory string, index int) error {
	edited, err := Open(directory)
	source, sourceError := Open(sourceDirectory)
	if err = errors.Join(err, sourceError); err != nil {
		return err
	}
	edited.Manifest.Shards[index] = source.Manifest.Shards[index]
	id := source.Manifest.Shards[index].Cut.Shard
	return errors.Join(os.RemoveAll(getShardDirectory(directory, id)), os.Rename(getShardDirectory(sourceDirectory, id), getShardDirectory(directory, id)), writeManifest(directory, edited.Manifest))
}
