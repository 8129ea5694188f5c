package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// retryingStore repeats a failed read or listing, so that a short outage of the store does not end a restore.
type retryingStore struct {
	archive.Store
	ctx context.Context
}

// configurationStatusCodes are a bucket's answers to a wrong name, region or credential.
var configurationStatusCodes = []int{http.StatusMovedPermanently, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound}

// ListObjects implements archive.Store.
func (s retryingStore) ListObjects(directory, startAfter string) (objects []archive.Object, err error) {
	err = retryAttempt(s.ctx, func() (err error) {
		if objects, err = s.Store.ListObjects(directory, startAfter); slices.Contains(configurationStatusCodes, minio.ToErrorResponse(err).StatusCode) {
			return permanentError{err}
		}
		return err
	})
	return objects, err
}

// ReadObject implements archive.Store.
func (s retryingStore) ReadObject(name string, offset, length int64, output io.Writer) (err error) {
	var content bytes.Buffer
	_ = retryAttempt(s.ctx, func() error {
		content.Reset()
		if err = s.Store.ReadObject(name, offset, length, &content); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err == nil {
		_, err = content.WriteTo(output)
	}
	return err
}
