package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// retryingStore repeats a failed read, so that a short outage of the store does not end a restore.
type retryingStore struct {
	archive.Store
	ctx context.Context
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
