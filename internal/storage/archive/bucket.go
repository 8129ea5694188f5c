package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// A call times out once it has made no progress for requestTimeout, plus the time that its content takes at
// minBytesPerSecond, since sockets and proxies may buffer all of that.
const (
	requestTimeout    = 5 * time.Second
	minBytesPerSecond = 1 << 20
	maxAttemptCount   = 3
	// dialTimeout ends a dial that has outlasted its request.
	dialTimeout            = 30 * time.Second
	maxIdleConnectionCount = 2 * maxConcurrentCallCount
)

// bucketStore is a Store in a bucket of an S3-compatible store.
type bucketStore struct {
	ctx            context.Context
	client         minio.Core
	bucket, prefix string
	requestTimeout time.Duration
}

// openBucket makes no request, so a node starts while the store is down. The environment variables
// that AWS defines select the credentials and the region.
func openBucket(ctx context.Context, location string) (*bucketStore, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil {
		// The location is not repeated, because it may hold a secret.
		return nil, errors.New("expected a URL without credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	bucket, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || bucket == "" || parsed.RawQuery != "" {
		return nil, fmt.Errorf("%q: expected http(s)://HOST[:PORT]/BUCKET[/PREFIX]", location)
	}
	transport, err := minio.DefaultTransport(parsed.Scheme == "https")
	if err != nil {
		return nil, fmt.Errorf("%q: %w", location, err)
	}
	transport.DialContext = dial.Dialer{Timeout: dialTimeout}.DialContext
	// A query that had to open its connections would pay for their handshakes.
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
	client, err := minio.New(parsed.Host, &minio.Options{
		Creds: selectCredentials(ctx), Secure: parsed.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: maxAttemptCount,
		Transport: validatingTransport{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("%q: %w", location, err)
	}
	return &bucketStore{ctx: ctx, client: minio.Core{Client: client}, bucket: bucket, prefix: prefix, requestTimeout: requestTimeout}, nil
}

// ErrNoProgress is the error of a call that a bucket has left unanswered.
var ErrNoProgress = errors.New("the store has made no progress")

// newTransferContext returns a context that ends unless noteProgress is called in time.
func newTransferContext(parent context.Context, timeout time.Duration, sizeBytes int64) (_ context.Context, noteProgress, cancel func()) {
	timeout += time.Duration(sizeBytes/minBytesPerSecond) * time.Second
	ctx, cancelWithCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(fmt.Errorf("%w for %v", ErrNoProgress, timeout)) })
	return ctx, func() { timer.Reset(timeout) }, func() {
		timer.Stop()
		cancelWithCause(nil)
	}
}

// describeError returns the error of a call with ctx, or nil for nil.
func describeError(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, context.Canceled):
		return context.Cause(ctx)
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	return err
}

// progressReader calls noteProgress at each read of an upload.
type progressReader struct {
	io.ReaderAt
	noteProgress func()
}

func (r progressReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.noteProgress()
	return r.ReaderAt.ReadAt(buffer, offset)
}

// progressWriter calls noteProgress at each write of a download.
type progressWriter struct {
	io.Writer
	noteProgress func()
}

func (w progressWriter) Write(data []byte) (int, error) {
	w.noteProgress()
	return w.Writer.Write(data)
}

// PutObject implements history.ObjectStore.
func (b *bucketStore) PutObject(name string, content *io.SectionReader) error {
	return b.uploadObject(name, content, minio.PutObjectOptions{})
}

// CreateObject implements Store.
func (b *bucketStore) CreateObject(name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := b.uploadObject(name, history.NewContentReader(content), options)
	if minio.ToErrorResponse(err).StatusCode != http.StatusPreconditionFailed {
		return err
	}
	// The client repeats an upload whose reply was lost, and that attempt finds the object of the first.
	if isEqual, readError := b.hasContent(name, content); isEqual || readError != nil {
		return readError
	}
	return fmt.Errorf("%w: %w", fs.ErrExist, err)
}

func (b *bucketStore) hasContent(name string, expected []byte) (bool, error) {
	ctx, noteProgress, cancel := newTransferContext(b.ctx, b.requestTimeout, int64(len(expected)))
	defer cancel()
	// The range has one more byte, which only a longer object fills.
	var options minio.GetObjectOptions
	if err := options.SetRange(0, int64(len(expected))); err != nil {
		return false, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
	if err != nil {
		return false, describeError(ctx, err)
	}
	defer body.Close()
	var actual bytes.Buffer
	_, err = io.Copy(progressWriter{&actual, noteProgress}, body)
	return err == nil && bytes.Equal(actual.Bytes(), expected), describeError(ctx, err)
}

// uploadObject sends Content-MD5, the checksum that every S3-compatible store verifies, and that a bucket with
// Object Lock requires.
func (b *bucketStore) uploadObject(name string, content *io.SectionReader, options minio.PutObjectOptions) error {
	digest := md5.New()
	if _, err := io.Copy(digest, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	checksum := base64.StdEncoding.EncodeToString(digest.Sum(nil))
	ctx, noteProgress, cancel := newTransferContext(b.ctx, b.requestTimeout, content.Size())
	defer cancel()
	content = io.NewSectionReader(progressReader{content, noteProgress}, 0, content.Size())
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), content, content.Size(), checksum, "", options)
	return describeError(ctx, err)
}

// ReadObject implements history.ObjectStore.
func (b *bucketStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	ctx, noteProgress, cancel := newTransferContext(b.ctx, b.requestTimeout, length)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return err
	}
	body, response, header, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return newTruncationError(offset+length, err)
	} else if err != nil {
		return describeError(ctx, err)
	}
	defer body.Close()
	// A server or proxy that ignores Range sends the whole object. Without a Content-Length, response.Size is -1, and a closed
	// connection looks like the end of the body.
	firstOffset, objectBytes := int64(0), response.Size
	if contentRange := header.Get("Content-Range"); contentRange != "" {
		if firstOffset, objectBytes, err = parseContentRange(contentRange); err != nil || firstOffset > offset {
			return fmt.Errorf("the response has Content-Range %q, expected %d bytes from offset %d", contentRange, length, offset)
		}
	}
	if _, err = io.CopyN(progressWriter{io.Discard, noteProgress}, body, offset-firstOffset); err == nil {
		_, err = io.CopyN(progressWriter{output, noteProgress}, body, length)
	}
	if errors.Is(err, io.EOF) && objectBytes >= 0 && objectBytes < offset+length {
		return newTruncationError(offset+length, err)
	}
	return describeError(ctx, err)
}

// parseContentRange returns the offset of a response's first byte, and the size of its object or -1.
func parseContentRange(value string) (firstOffset, objectBytes int64, err error) {
	var lastOffset int64
	_, err = fmt.Sscanf(strings.Replace(value, "/*", "/-1", 1), "bytes %d-%d/%d", &firstOffset, &lastOffset, &objectBytes)
	return firstOffset, objectBytes, err
}

// ListObjects implements Store.
func (b *bucketStore) ListObjects(directory, startAfter string) ([]Object, error) {
	return b.listObjects(directory, "", startAfter)
}

// ListObjectsWithPrefix implements Store.
func (b *bucketStore) ListObjectsWithPrefix(prefix string) ([]Object, error) {
	directory, namePrefix := path.Split(prefix)
	return b.listObjects(directory, namePrefix, "")
}

// listObjects relies neither on the order of a listing nor on its start-after parameter.
func (b *bucketStore) listObjects(directory, namePrefix, startAfter string) (objects []Object, _ error) {
	ctx, noteProgress, cancel := newTransferContext(b.ctx, b.requestTimeout, 0)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(b.prefix, directory)+"/", "/") + namePrefix}
	if startAfter != "" {
		options.StartAfter = path.Join(b.prefix, startAfter)
	}
	for listed := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if noteProgress(); listed.Err != nil {
			return nil, describeError(ctx, listed.Err)
		}
		if name := path.Join(directory, path.Base(listed.Key)); name > startAfter {
			objects = append(objects, Object{name, listed.Size, listed.LastModified.UnixNano()})
		}
	}
	slices.SortFunc(objects, func(left, right Object) int { return strings.Compare(left.Name, right.Name) })
	return objects, context.Cause(ctx)
}

// DeleteObject implements Store.
func (b *bucketStore) DeleteObject(name string) error {
	ctx, _, cancel := newTransferContext(b.ctx, b.requestTimeout, 0)
	defer cancel()
	// AWS answers 204 for a missing object, and some other stores NoSuchKey.
	if err := describeError(ctx, b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{})); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// DeleteAbandonedFiles implements Store.
func (*bucketStore) DeleteAbandonedFiles(string) error { return nil }
