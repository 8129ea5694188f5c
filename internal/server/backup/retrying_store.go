package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"syscall"

	"github.com/minio/minio-go/v7"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// retryingStore repeats a failed read or listing, so that a short outage of the store does not end a restore.
type retryingStore struct {
	archive.Store
	ctx context.Context
}

// readRetryingStore is a retryingStore that repeats neither listings nor reads that the store has refused.
type readRetryingStore retryingStore

// ReadObject implements archive.Store.
func (s readRetryingStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	return retryingStore(s).retryRead(objectRange{name, offset, length}, output, isConfigurationError)
}

// disableRetries returns a copy of r that does not repeat failed calls.
func (r repository) disableRetries() repository {
	switch store := r.store.(type) {
	case retryingStore:
		return repository{store.Store}
	case readRetryingStore:
		return repository{store.Store}
	}
	return r
}

// configurationStatusCodes are a bucket's answers to a wrong name, region or credential, and to a request that it does not support.
var configurationStatusCodes = []int{
	http.StatusMovedPermanently, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound,
	http.StatusMethodNotAllowed, http.StatusNotImplemented,
}

// transientErrorCodes come with status 400, but report a request that stalled, was truncated or damaged in transit, or was throttled.
var transientErrorCodes = []string{
	"RequestTimeout", "RequestError", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch",
	"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
}

// isConfigurationError reports whether a store has refused a call because of the location or its permissions, and not because of an outage.
func isConfigurationError(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return slices.Contains(configurationStatusCodes, response.StatusCode) && !slices.Contains(transientErrorCodes, response.Code)
	}
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported)
}

// isColdStorageError reports whether a bucket has refused a read because it has moved the object to cold storage.
func isColdStorageError(err error) bool {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	return isResponse && response.Code == "InvalidObjectState"
}

// ListObjects implements archive.Store.
func (s retryingStore) ListObjects(directory, startAfter string) (objects []archive.Object, err error) {
	err = retryAttempt(s.ctx, func() (err error) {
		if objects, err = s.Store.ListObjects(directory, startAfter); isConfigurationError(err) {
			return permanentError{err}
		}
		return err
	})
	return objects, err
}

// ReadObject implements archive.Store.
func (s retryingStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	return s.retryRead(objectRange{name, offset, length}, output, func(err error) bool { return errors.Is(err, fs.ErrPermission) })
}

// retryRead repeats a failed read, unless the object is missing or unusable, or isRefusal accepts the error.
func (s retryingStore) retryRead(requested objectRange, output io.Writer, isRefusal func(error) bool) (err error) {
	var content bytes.Buffer
	attemptCount := 0
	attemptRead := func() error {
		attemptCount++
		content.Reset()
		err = s.Store.ReadObject(requested.name, requested.offset, requested.length, &content)
		if errors.Is(err, fs.ErrNotExist) || isRefusal(err) || errors.Is(err, errUnusable) {
			return nil
		}
		return err
	}
	_ = retryAttempt(s.ctx, attemptRead)
	// Reads that stall exceed retryTimeout with fewer failures than errUnreadable requires.
	for attemptCount < minReadFailureCount && errors.Is(err, errObjectFailure) && s.ctx.Err() == nil {
		_ = attemptRead()
	}
	if err == nil {
		_, err = content.WriteTo(output)
	}
	return err
}
