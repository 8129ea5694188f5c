package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// errUnreadable is an errUnusable that may be temporary.
var errUnreadable = unusableError{errors.New("the object is unreadable, although the store can read others")}

// readRetryingStore repeats a failed read for retryTimeout, and then returns errUnreadable. A store that verifies its own
// checksums, or has lost an object's content, fails each read of it with the errors of an outage.
type readRetryingStore struct {
	archive.Store
	ctx context.Context
	// verifyStore tells those apart for a writer. A read that fails while it fails too is not repeated, and is not errUnreadable.
	// If it is nil, canReadOtherObject does so, and a read is also repeated during an outage.
	verifyStore func() error
	// retriesAbsence is for an object that a listing has just shown. The report that it does not exist then counts as a failed read.
	retriesAbsence bool
	// failureTime is that of the first failure since the last answer, or nil. The timeout of a read counts from it, so that
	// consecutive unreadable objects take one timeout together.
	failureTime atomic.Pointer[time.Time]
}

// retryingStore also repeats a failed listing, so that a short outage of the store does not end a restore.
type retryingStore struct{ *readRetryingStore }

func newRetryingStore(ctx context.Context, store archive.Store) retryingStore {
	return retryingStore{&readRetryingStore{Store: store, ctx: ctx}}
}

func (s *readRetryingStore) getInnerStore() archive.Store { return s.Store }

// disableRetries returns a copy of r that does not repeat failed calls.
func (r repository) disableRetries() repository {
	if store, isRetrying := r.store.(interface{ getInnerStore() archive.Store }); isRetrying {
		return repository{store.getInnerStore()}
	}
	return r
}

// configurationStatusCodes are a bucket's answers to a wrong name, region or credential, and to a request that it does not support.
var configurationStatusCodes = []int{
	http.StatusMovedPermanently, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound,
	http.StatusMethodNotAllowed, http.StatusNotImplemented,
}

// transientErrorCodes come with status 400, but report a request that stalled, was truncated or damaged in transit, or was throttled,
// or whose temporary credentials have expired since they were read.
var transientErrorCodes = []string{
	"RequestTimeout", "RequestError", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch",
	"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "ExpiredToken", "ExpiredTokenException",
}

// isConfigurationError reports whether a store has refused a call because of the location or its permissions, and not because of an outage.
func isConfigurationError(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return slices.Contains(configurationStatusCodes, response.StatusCode) && !slices.Contains(transientErrorCodes, response.Code)
	}
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported)
}

// isBucketOutage reports whether a call of a bucket has failed without being refused. A server that restarts refuses connections.
func isBucketOutage(err error) bool {
	_, isResponse := errors.AsType[minio.ErrorResponse](err)
	_, isTransportError := errors.AsType[*url.Error](err)
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	isWrongAddress := isCertificateError || errors.Is(err, http.ErrSchemeMismatch)
	return isResponse && !isConfigurationError(err) || isTransportError && !isWrongAddress || errors.Is(err, archive.ErrNoProgress)
}

// isSpaceError reports whether a store has refused a write because it is full, or a quota is.
func isSpaceError(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return response.StatusCode == http.StatusInsufficientStorage || strings.Contains(response.Code, "Quota")
	}
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isColdStorageError reports whether a bucket has refused a read because it has moved the object to cold storage.
func isColdStorageError(err error) bool {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	return isResponse && response.Code == "InvalidObjectState"
}

// ListObjects implements archive.Store.
func (s retryingStore) ListObjects(directory, startAfter string) ([]archive.Object, error) {
	return s.retryListing(func() ([]archive.Object, error) { return s.Store.ListObjects(directory, startAfter) })
}

// ListObjectsWithPrefix implements archive.Store.
func (s retryingStore) ListObjectsWithPrefix(prefix string) ([]archive.Object, error) {
	return s.retryListing(func() ([]archive.Object, error) { return s.Store.ListObjectsWithPrefix(prefix) })
}

func (s retryingStore) retryListing(list func() ([]archive.Object, error)) (objects []archive.Object, err error) {
	err = retryAttempt(s.ctx, func() (err error) {
		if objects, err = list(); isConfigurationError(err) {
			return permanentError{err}
		}
		return err
	})
	return objects, err
}

// ReadObject implements archive.Store.
func (s *readRetryingStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	var deadline time.Time
	isOutage := false
	for isLast := false; ; {
		content, err := s.readResuming(name, offset, length)
		isRefused := isColdStorageError(err) || s.verifyStore == nil && errors.Is(err, fs.ErrPermission)
		if err == nil || isRefused || errors.Is(err, fs.ErrNotExist) && !s.retriesAbsence || errors.Is(err, history.ErrTruncatedObject) {
			if s.failureTime.Store(nil); err == nil {
				_, err = output.Write(content)
			}
			return err
		}
		switch {
		case isLast && s.verifyStore == nil && isConfigurationError(err):
			return err
		case isLast && isOutage:
			return fmt.Errorf("the store is unavailable; repeat the command once it has recovered: reads have failed for %v: %w", retryTimeout, err)
		case isLast:
			return fmt.Errorf("%w: reads have failed for %v: %w", errUnreadable, retryTimeout, err)
		}
		now, isFirst := time.Now(), deadline.IsZero()
		if isFirst {
			s.failureTime.CompareAndSwap(nil, &now)
			deadline = cmp.Or(s.failureTime.Load(), &now).Add(retryTimeout)
		}
		if isLast = !now.Before(deadline); (isFirst || isLast) && !isOutage {
			if s.verifyStore != nil && s.verifyStore() != nil {
				return describeInterruptedRead(err)
			}
			isOutage = s.verifyStore == nil && !s.canReadOtherObject(name)
		}
		if !isLast && monotonic.Sleep(s.ctx, retryInterval) != nil || s.ctx.Err() != nil {
			return describeInterruptedRead(err)
		}
	}
}

// describeInterruptedRead returns the error of a read that an outage or a cancellation has ended. That does not wrap
// fs.ErrNotExist, which would make the object count as lost.
func describeInterruptedRead(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the store has listed the object, but does not return it: %s", err.Error())
	}
	return err
}

// canReadOtherObject reports whether the store returns a byte of the oldest or newest object of a directory, other than failedName.
func (s *readRetryingStore) canReadOtherObject(failedName string) bool {
	// The longest listing is the last.
	for _, directory := range []string{catalogDirectory, baseDirectory, basePartDirectory, incrementDirectory} {
		objects, err := s.ListObjects(directory, "")
		if err != nil {
			return false
		}
		objects = slices.DeleteFunc(objects, func(object archive.Object) bool { return object.Name == failedName || object.SizeBytes == 0 })
		if len(objects) > 2 {
			objects = slices.Delete(objects, 1, len(objects)-1)
		}
		if slices.ContainsFunc(objects, func(object archive.Object) bool { return s.Store.ReadObject(object.Name, 0, 1, io.Discard) == nil }) {
			return true
		}
	}
	return false
}

// readResuming resumes an aborted transfer while that makes progress, so that an unreliable link does not make a large object unreadable.
func (s *readRetryingStore) readResuming(name string, offset, length int64) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	for {
		startBytes := int64(content.Len())
		err := s.Store.ReadObject(name, offset+startBytes, length-startBytes, content)
		if endBytes := int64(content.Len()); err == nil || endBytes == startBytes || endBytes >= length {
			return content.Bytes(), err
		}
	}
}
