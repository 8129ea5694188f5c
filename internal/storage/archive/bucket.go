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
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A transfer times out after requestTimeout plus the time that it takes at minBytesPerSecond.
const (
	requestTimeout    = 5 * time.Second
	minBytesPerSecond = 1 << 20
	maxAttemptCount   = 3
	listTimeout       = 10 * time.Minute
)

// bucketStore is a Store in a bucket of an S3-compatible store.
type bucketStore struct {
	ctx            context.Context
	client         minio.Core
	bucket, prefix string
}

// openBucket makes no request, so a node starts while the store is down. The credentials and the region
// come only from the environment variables that AWS defines.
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
	client, err := minio.New(parsed.Host, &minio.Options{
		Creds: credentials.NewEnvAWS(), Secure: parsed.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("%q: %w", location, err)
	}
	return &bucketStore{ctx: ctx, client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

func (b *bucketStore) newTransferContext(sizeBytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(b.ctx, requestTimeout+time.Duration(sizeBytes/minBytesPerSecond)*time.Second)
}

// PutObject implements history.ObjectStore.
func (b *bucketStore) PutObject(name string, content *io.SectionReader) error {
	return b.uploadObject(name, content, minio.PutObjectOptions{})
}

// CreateObject implements Store.
func (b *bucketStore) CreateObject(name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := b.uploadObject(name, newContentReader(content), options)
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
	ctx, cancel := b.newTransferContext(int64(len(expected)))
	defer cancel()
	// The range has one more byte, which only a longer object fills.
	var options minio.GetObjectOptions
	if err := options.SetRange(0, int64(len(expected))); err != nil {
		return false, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
	if err != nil {
		return false, err
	}
	defer body.Close()
	actual, err := io.ReadAll(body)
	return err == nil && bytes.Equal(actual, expected), err
}

// uploadObject sends Content-MD5, the checksum that every S3-compatible store verifies, and that a bucket with
// Object Lock requires.
func (b *bucketStore) uploadObject(name string, content *io.SectionReader, options minio.PutObjectOptions) error {
	digest := md5.New()
	if _, err := io.Copy(digest, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	checksum := base64.StdEncoding.EncodeToString(digest.Sum(nil))
	ctx, cancel := b.newTransferContext(content.Size())
	defer cancel()
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), content, content.Size(), checksum, "", options)
	return err
}

// ReadObject implements history.ObjectStore.
func (b *bucketStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	ctx, cancel := b.newTransferContext(length)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.CopyN(output, body, length)
	return err
}

// ListObjects implements Store.
func (b *bucketStore) ListObjects(directory, startAfter string) (objects []Object, _ error) {
	ctx, cancel := context.WithTimeout(b.ctx, listTimeout)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: path.Join(b.prefix, directory) + "/"}
	if startAfter != "" {
		options.StartAfter = path.Join(b.prefix, startAfter)
	}
	for listed := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if listed.Err != nil {
			return nil, listed.Err
		}
		objects = append(objects, Object{path.Join(directory, path.Base(listed.Key)), listed.Size})
	}
	return objects, ctx.Err()
}

// DeleteObject implements Store.
func (b *bucketStore) DeleteObject(name string) error {
	ctx, cancel := b.newTransferContext(0)
	defer cancel()
	return b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}
