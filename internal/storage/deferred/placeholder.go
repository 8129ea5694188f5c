// Package deferred lets a restored replica serve before it has its old history files.
//
// Such a file is a placeholder: a sparse file with the same name, and a trailer after the end of its content that says where
// that is stored. FS reads it from there, and FetchFiles fills the file in place and then truncates the trailer. All hard links and
// open descriptors thus see the content at once, and a crash leaves either a placeholder or the whole file. See journal/design/deferred-history.md.
package deferred

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	segmentExtension = ".segment"
	runExtension     = ".run"
	// The trailer and the tail start at a multiple of blockBytes, so that a fetch writes no block that a placeholder needs.
	blockBytes = 4 << 10
	// minRunTailBytes of a run are in its placeholder. They have its summary, so a replica opens while the source is unavailable.
	minRunTailBytes = 128 << 10
	// A trailer is a Source as JSON, its length (4 bytes) and trailerMagic. The size of the file is odd, which that of a segment never
	// is, and a run ends with a length. No content of a record can thus pass for a trailer.
	trailerMagic = "meridian-deferred"
	footerBytes  = 4 + len(trailerMagic)
)

// Source says where the content of a file is stored.
type Source struct {
	// Location is an argument of archive.OpenStore, and the concatenation of Parts is the file.
	Location string `json:"location"`
	Parts    []Part `json:"parts"`
	// SHA256 is hexadecimal.
	SHA256    string `json:"sha256"`
	SizeBytes int64  `json:"size_bytes"`
	// TailOffset is the start of the content that the placeholder has itself.
	TailOffset int64 `json:"tail_offset"`
}

// Part is an object of a Source.
type Part struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
}

// IsRun reports whether path is that of a history's index.
func IsRun(path string) bool { return filepath.Ext(path) == runExtension }

// MayDefer reports whether the file at path may be a placeholder.
func MayDefer(path string) bool { return IsRun(path) || filepath.Ext(path) == segmentExtension }

// EncodePlaceholder returns the placeholder for the file at path without its hole. It sets source.TailOffset, and reads the tail from store.
func EncodePlaceholder(path string, source *Source, store ObjectReader) ([]byte, error) {
	if source.TailOffset = source.SizeBytes; IsRun(path) {
		source.TailOffset = max(0, source.SizeBytes-minRunTailBytes) / blockBytes * blockBytes
	}
	encoded := make([]byte, (source.SizeBytes+blockBytes-1)/blockBytes*blockBytes-source.TailOffset)
	if err := source.readRange(store, encoded[:source.SizeBytes-source.TailOffset], source.TailOffset); err != nil {
		return nil, err
	}
	description, err := json.Marshal(source)
	if (len(description)+footerBytes)%2 == 0 {
		description = append(description, '\n')
	}
	return append(binary.LittleEndian.AppendUint32(append(encoded, description...), uint32(len(description))), trailerMagic...), err
}

func decodePlaceholder(path string, encoded []byte) (*Source, error) {
	source, err := readTrailer(bytes.NewReader(encoded), int64(len(encoded)))
	if source == nil {
		return nil, errors.Join(fmt.Errorf("%s is no placeholder", path), err)
	}
	return source, nil
}

// WritePlaceholder creates or replaces the file at path with encoded, a result of EncodePlaceholder, and syncs it.
func WritePlaceholder(path string, encoded []byte) error {
	source, err := decodePlaceholder(path, encoded)
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encoded, source.TailOffset)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadPlaceholder returns the source of the file at path and what WritePlaceholder was given, or nil if it is no placeholder.
func ReadPlaceholder(path string) (_ *Source, encoded []byte, _ error) {
	if !MayDefer(path) {
		return nil, nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	source, err := readSource(file, func() (os.FileInfo, error) { return file.Stat() })
	if source == nil {
		return nil, nil, err
	}
	if _, err = file.Seek(source.TailOffset, io.SeekStart); err == nil {
		encoded, err = io.ReadAll(file)
	}
	return source, encoded, err
}

// IsPlaceholder is false for a file that cannot be read.
func IsPlaceholder(path string) bool {
	source, _, _ := ReadPlaceholder(path)
	return source != nil
}

// readSource returns nil if file is no placeholder, also if a fetch completes during the call.
func readSource(file io.ReaderAt, stat func() (os.FileInfo, error)) (*Source, error) {
	info, err := stat()
	if err != nil || info.Size()%2 == 0 {
		return nil, err
	}
	source, err := readTrailer(file, info.Size())
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	return source, err
}

// readTrailer returns nil if the sizeBytes of file do not end with one.
func readTrailer(file io.ReaderAt, sizeBytes int64) (*Source, error) {
	footer, footerOffset := make([]byte, footerBytes), sizeBytes-int64(footerBytes)
	if footerOffset < 0 {
		return nil, nil
	}
	if _, err := file.ReadAt(footer, footerOffset); err != nil || !bytes.HasSuffix(footer, []byte(trailerMagic)) {
		return nil, err
	}
	description := make([]byte, min(footerOffset, int64(binary.LittleEndian.Uint32(footer))))
	if _, err := file.ReadAt(description, footerOffset-int64(len(description))); err != nil {
		return nil, err
	}
	source := new(Source)
	if err := json.Unmarshal(description, source); err != nil {
		return nil, fmt.Errorf("the trailer of a placeholder is damaged: %w: %w", err, platform.ErrCorrupt)
	}
	return source, nil
}

// ObjectReader is the part of archive.Store that a Source needs.
type ObjectReader interface {
	ReadObject(name string, offset, length int64, output io.Writer) error
}

// readRange fills buffer with the unverified content from offset on.
func (s *Source) readRange(store ObjectReader, buffer []byte, offset int64) error {
	output := bytes.NewBuffer(make([]byte, 0, len(buffer)+bytes.MinRead))
	for _, part := range s.Parts {
		if length := min(part.SizeBytes-offset, int64(len(buffer)-output.Len())); length > 0 {
			if err := store.ReadObject(part.Name, offset, length, output); err != nil {
				return fmt.Errorf("read %s: %w", part.Name, err)
			}
		}
		offset = max(0, offset-part.SizeBytes)
	}
	if copy(buffer, output.Bytes()) < len(buffer) {
		return fmt.Errorf("the parts end %d bytes before the range", len(buffer)-output.Len())
	}
	return nil
}
