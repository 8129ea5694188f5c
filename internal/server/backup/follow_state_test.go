package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// newTestFollower returns a follower of a cluster whose only shard has no leader.
func newTestFollower(t *testing.T, store archive.Store) *follower {
	f := &follower{FollowOptions: FollowOptions{Logger: slog.New(slog.DiscardHandler)}, repository: repository{store}}
	f.reader.cluster, f.reader.view = NewCluster(&client.Credentials{}), &clusterView{leaders: []leader{{shard: 1}}}
	f.reader.refreshTime = time.Now().Add(time.Hour)
	t.Cleanup(f.reader.notifications.Wait)
	return f
}

func TestBaseIsCancelledIfTheIncrementAtItsPositionIsLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		r := newTestRepository(t)
		r.addLog(position{1, 0}, 0, 0)
		r.addLog(position{1, 1}, 0, 5)
		f, isCancelled := newTestFollower(t, r.store), false
		r.requireNoError(f.loadState())
		f.baseResults, f.basePosition, f.cancelBase = make(chan *base), f.last, func() { isCancelled = true }
		if isLost {
			r.requireNoError(r.store.DeleteObject(f.last.getIncrementName()))
		}
		if _, err := f.storeIncrement(t.Context()); f.end == nil || isCancelled != isLost {
			t.Errorf("isLost = %t: isCancelled = %t with chain end %v and error %v", isLost, isCancelled, f.end, err)
		}
	}
}

// unwritableStore fails each CreateObject with err.
type unwritableStore struct {
	archive.Store
	err error
}

func (s unwritableStore) CreateObject(string, []byte) error { return s.err }

func TestFirstWriteIsRepeatedUnlessItIsRefused(t *testing.T) {
	for _, test := range []struct {
		err       error
		isRefusal bool
	}{
		{errors.New("the store has made no progress for 5s"), false},
		{context.DeadlineExceeded, false},
		{minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "RequestTimeout"}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "IncompleteBody"}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "BadDigest"}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "Throttling"}, false},
		{&fs.PathError{Err: syscall.ENOSPC}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "AuthorizationHeaderMalformed"}, true},
		{minio.ErrorResponse{StatusCode: http.StatusForbidden}, true},
		{minio.ErrorResponse{StatusCode: http.StatusNotImplemented}, true},
		{&fs.PathError{Err: syscall.EACCES}, true},
		{&fs.PathError{Err: syscall.EROFS}, true},
		{&os.LinkError{Err: syscall.ENOTSUP}, true},
	} {
		f := newTestFollower(t, unwritableStore{newTestRepository(t).store, test.err})
		if _, err := f.writeIncrement(position{1, 0}, &meridianv1.BackupIncrement{}); err == nil || isPermanent(err) != test.isRefusal {
			t.Errorf("%#v: the error is %v, expected a permanent one: %t", test.err, err, test.isRefusal)
		}
	}
}

// intermittentStore fails every other read or listing.
type intermittentStore struct {
	archive.Store
	callCount int
}

func (s *intermittentStore) ListObjects(directory, startAfter string) ([]archive.Object, error) {
	if s.callCount++; s.callCount%2 == 1 {
		return nil, syscall.ECONNRESET
	}
	return s.Store.ListObjects(directory, startAfter)
}

func (s *intermittentStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if s.callCount++; s.callCount%2 == 1 {
		return syscall.ECONNRESET
	}
	return s.Store.ReadObject(name, offset, length, output)
}

func TestLastCheckOfTheLocationRepeatsFailedReads(t *testing.T) {
	r := newTestRepository(t)
	stored := r.addBase(position{1, 0}, 10, minFormatVersion)
	r.addIncrement(position{1, 0}, 10)
	f := newTestFollower(t, r.store)
	r.requireNoError(f.loadState())
	// The closed connection fails the report of the metric at once.
	connection, err := grpc.NewClient("passthrough:///unused", grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.requireNoError(err)
	r.requireNoError(connection.Close())
	f.repository.store, f.reader.view.leaders[0].connection = &intermittentStore{Store: r.store}, connection
	r.requireNoError(f.recordLastBackup(t.Context(), time.Now()))
	r.requireNoError(r.store.DeleteObject(stored.getPartName(1, 0)))
	if err := f.recordLastBackup(t.Context(), time.Now()); !errors.Is(err, errUnusable) {
		t.Fatalf("the error is %v without a part of the base, expected errUnusable", err)
	}
}
