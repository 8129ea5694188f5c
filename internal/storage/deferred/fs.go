package deferred

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

// A failed read of a source is repeated every retryInterval, for readTimeout.
const (
	retryInterval = 200 * time.Millisecond
	readTimeout   = 5 * retryInterval
)

// FS shows each placeholder as its file. A read that fails at the source returns diskio.ErrSourceUnavailable.
type FS struct {
	vfs.FS
	// OnUnavailable, if it is set before the first read, receives the cause of each such error, which the history would otherwise repeat without end.
	OnUnavailable func(error)
	// OnSyncFailure, if it is set before FetchFiles, receives its errors for which diskio.IsSyncFailure holds. It must stop the node.
	OnSyncFailure func(error)

	ctx       context.Context
	openStore func(location string) (ObjectReader, error)
	// storesByLocation has ObjectReader values.
	storesByLocation sync.Map
	// filesByDigest has *sharedFile values.
	filesByDigest  sync.Map
	tracker        tracker
	remainingBytes atomic.Int64
}

// NewFS wraps base, which must be the operating system's. Reads of sources end with ctx.
func NewFS(ctx context.Context, base vfs.FS, openStore func(location string) (ObjectReader, error)) *FS {
	return &FS{FS: base, ctx: ctx, openStore: openStore, tracker: tracker{wakeups: make(chan struct{}, 1)}}
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !MayDefer(path) {
		return file, err
	}
	source, err := readSource(file, func() (os.FileInfo, error) { return file.Stat() })
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if source == nil {
		return file, nil
	}
	f.tracker.notePlaceholder()
	return &placeholderFile{File: file, files: f, source: source}, nil
}

// Stat implements vfs.FS.
func (f *FS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	if err != nil || !MayDefer(path) || info.Size()%2 == 0 {
		return info, err
	}
	file, err := f.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

// readSource counts content that verify refuses as a failed read. verify may be nil.
func (f *FS) readSource(source *Source, buffer []byte, offset int64, verify func([]byte, int64) error) error {
	for deadline := time.Now().Add(readTimeout); ; {
		store, err := f.getStore(source.Location)
		if err == nil {
			err = source.readRange(store, buffer, offset)
		}
		if err == nil && verify != nil {
			if err = verify(buffer, offset); err != nil {
				err = fmt.Errorf("one of the objects %v is damaged: %w", source.Parts, err)
			}
		}
		if err == nil {
			return nil
		}
		// The cause is not wrapped: a missing or unreadable object is no damage of the replica.
		if monotonic.Sleep(f.ctx, retryInterval) != nil {
			return fmt.Errorf("read from %s: %w", source.Location, context.Cause(f.ctx))
		} else if time.Now().After(deadline) {
			if f.OnUnavailable != nil {
				f.OnUnavailable(err)
			}
			return fmt.Errorf("%w: %s: %s", diskio.ErrSourceUnavailable, source.Location, err.Error())
		}
	}
}

func (f *FS) getStore(location string) (ObjectReader, error) {
	if stored, isOpen := f.storesByLocation.Load(location); isOpen {
		return stored.(ObjectReader), nil
	}
	store, err := f.openStore(location)
	if err == nil {
		f.storesByLocation.Store(location, store)
	}
	return store, err
}

// placeholderFile is an open file that was a placeholder then.
type placeholderFile struct {
	vfs.File
	files     *FS
	source    *Source
	verify    func(content []byte, offset int64) error
	isFetched atomic.Bool
	// readOffset is that of the next Read.
	readOffset int64
}

// SetSourceVerifier implements diskio.DeferredFile.
func (p *placeholderFile) SetSourceVerifier(verify func(content []byte, offset int64) error) {
	p.verify = verify
}

func (p *placeholderFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if !p.isFetched.Load() {
		if info, err := p.File.Stat(); err == nil && info.Size() == p.source.SizeBytes {
			p.isFetched.Store(true)
		}
	}
	count = int(max(0, min(int64(len(buffer)), p.source.SizeBytes-offset)))
	if p.isFetched.Load() || offset >= p.source.TailOffset {
		count, err = p.File.ReadAt(buffer[:count], offset)
	} else if err := p.files.readSource(p.source, buffer[:count], offset, p.verify); err != nil {
		return 0, err
	}
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (p *placeholderFile) Read(buffer []byte) (int, error) {
	count, err := p.ReadAt(buffer, p.readOffset)
	p.readOffset += int64(count)
	return count, err
}

func (p *placeholderFile) Stat() (vfs.FileInfo, error) {
	info, err := p.File.Stat()
	if err != nil {
		return nil, err
	}
	return resizedInfo{info, p.source.SizeBytes}, nil
}

// Fd keeps a caller from reading the hole.
func (p *placeholderFile) Fd() uintptr { return vfs.InvalidFd }

type resizedInfo struct {
	vfs.FileInfo
	sizeBytes int64
}

func (i resizedInfo) Size() int64 { return i.sizeBytes }

var errPlaceholder = errors.New("the file is a placeholder")

// SkipPlaceholders returns a function that calls verify, but succeeds if that opens a placeholder. FetchFiles verifies those.
func SkipPlaceholders(verify func(vfs.FS) error) func(vfs.FS) error {
	return func(files vfs.FS) error {
		if err := verify(refusingFS{files}); !errors.Is(err, errPlaceholder) {
			return err
		}
		return nil
	}
}

type refusingFS struct{ vfs.FS }

func (r refusingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if IsPlaceholder(path) {
		return nil, errPlaceholder
	}
	return r.FS.Open(path, options...)
}
