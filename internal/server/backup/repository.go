package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// The directories of a repository. Except in catalogDirectory, the name of each object starts with a position, or with sharedPartPrefix and one.
const (
	catalogDirectory   = "catalog"
	incrementDirectory = "increments"
	baseDirectory      = "bases"
	basePartDirectory  = "base-parts"
	baseSuffix         = ".json"
)

var repositoryDirectories = []string{baseDirectory, incrementDirectory, basePartDirectory, catalogDirectory}

// concurrentRequestCount objects are read or deleted at a time.
const concurrentRequestCount = 16

// position identifies an increment. A chain is a sequence of increments with no gap in any shard's log.
type position struct{ chain, sequence uint64 }

const positionFormat = "%06d-%012d"

func (p position) String() string { return fmt.Sprintf(positionFormat, p.chain, p.sequence) }

func (p position) getNext() position { return position{p.chain, p.sequence + 1} }

func (p position) isBefore(other position) bool {
	return p.chain < other.chain || p.chain == other.chain && p.sequence < other.sequence
}

// MarshalText implements encoding.TextMarshaler.
func (p position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *position) UnmarshalText(text []byte) (err error) {
	*p, err = parsePosition(string(text))
	return err
}

func (p position) getIncrementName() string { return path.Join(incrementDirectory, p.String()) }

func parsePosition(objectName string) (parsed position, err error) {
	_, err = fmt.Sscanf(strings.TrimPrefix(path.Base(objectName), sharedPartPrefix), positionFormat, &parsed.chain, &parsed.sequence)
	return parsed, err
}

// errUnusable marks the error of an object that is missing or damaged, as opposed to that of a store that is down.
var errUnusable = errors.New("the object is unusable")

// unusableError is an error that is errUnusable.
type unusableError struct{ error }

func (unusableError) Is(target error) bool { return target == errUnusable }

// repository is the store of one cluster's continuous backup. No object in it is ever changed.
type repository struct{ store archive.Store }

// base is a backup of one cut in a repository.
type base struct {
	// id is the position of an increment that was stored before the cut, and a random suffix.
	id       string
	position position
	// parentID is set while the base is written.
	parentID string
	manifest *meridianv1.BackupManifest
	// checksum is the SHA-256 digest of the manifest's object.
	checksum []byte
}

func (b base) getManifestName() string { return path.Join(baseDirectory, b.id+baseSuffix) }

// getTime returns the cluster's time at the last of the shards' cuts.
func (b base) getTime() int64 {
	_, latest := getTimeRange(listCuts(b.manifest))
	return latest
}

func getTimeRange(cuts []*meridianv1.ShardCut) (earliest, latest int64) {
	earliest = cuts[0].Time
	for _, cut := range cuts {
		earliest, latest = min(earliest, cut.Time), max(latest, cut.Time)
	}
	return earliest, latest
}

// unlistedSizeBytes is the size of an object that the catalog has and a listing lacks.
const unlistedSizeBytes = -1

func (r repository) readObject(object archive.Object) ([]byte, error) {
	switch object.SizeBytes {
	case unlistedSizeBytes:
		return nil, newMissingObjectError(object.Name)
	case 0:
		// A bucket refuses an empty range.
		return nil, nil
	}
	return r.readRange(object.Name, 0, object.SizeBytes)
}

func (r repository) readRange(name string, offset, length int64) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	if err := r.store.ReadObject(name, offset, length, content); err != nil {
		if err = fmt.Errorf("read %s: %w", name, err); errors.Is(err, fs.ErrNotExist) || errors.Is(err, history.ErrTruncatedObject) {
			return nil, unusableError{err}
		}
		return nil, err
	}
	return content.Bytes(), nil
}

// verifyContent returns an error unless the object with name can be read and has the expected content.
func (r repository) verifyContent(name string, expected []byte) error {
	actual, err := r.readObject(archive.Object{Name: name, SizeBytes: int64(len(expected))})
	if err == nil && !bytes.Equal(actual, expected) {
		return unusableError{fmt.Errorf("%s is damaged: it does not have the content that was written", name)}
	}
	return err
}

// listBases returns the manifests, oldest first. It ignores other objects, such as those that a file manager adds.
func (r repository) listBases() ([]archive.Object, error) {
	objects, err := r.store.ListObjects(baseDirectory, "")
	return slices.DeleteFunc(objects, func(object archive.Object) bool { return !isManifestName(object.Name) }), err
}

// isManifestName takes the name of an object in baseDirectory.
func isManifestName(name string) bool {
	_, err := parsePosition(name)
	return err == nil && strings.HasSuffix(name, baseSuffix)
}

// parseBaseName returns the base, without its manifest, of an object of listBases.
func parseBaseName(name string) *base {
	found := &base{id: strings.TrimSuffix(path.Base(name), baseSuffix)}
	found.position, _ = parsePosition(name)
	return found
}

// readBase returns the base of an object of listBases, also with an error, and then without its manifest.
func (r repository) readBase(object archive.Object) (*base, error) {
	found := parseBaseName(object.Name)
	encoded, err := r.readObject(object)
	if err != nil {
		return found, err
	}
	if found.manifest, err = decodeManifest(encoded); err != nil {
		return found, unusableError{fmt.Errorf("%s: %w", object.Name, err)}
	}
	checksum := sha256.Sum256(encoded)
	found.checksum = checksum[:]
	return found, nil
}

// listIncrementsOnce is listIncrements with one listing, which may be incomplete.
func (r repository) listIncrementsOnce(first position) ([]archive.Object, error) {
	// The name without its last digit is below that of first, and of at most nine earlier increments.
	name := first.getIncrementName()
	objects, err := r.store.ListObjects(incrementDirectory, name[:len(name)-1])
	return slices.DeleteFunc(objects, func(object archive.Object) bool {
		parsed, err := parsePosition(object.Name)
		return err != nil || object.Name != parsed.getIncrementName() || object.Name < name
	}), err
}

// writeIncrement returns the content of the object that it has created.
func (r repository) writeIncrement(at position, increment *meridianv1.BackupIncrement) ([]byte, error) {
	encoded, err := increment.MarshalVT()
	if err != nil {
		return nil, err
	}
	content := encodeObject(encoded)
	if err := r.store.CreateObject(at.getIncrementName(), content); err != nil {
		return nil, fmt.Errorf("write %s: %w", at.getIncrementName(), err)
	}
	return content, nil
}

func (r repository) readIncrement(object archive.Object) (*meridianv1.BackupIncrement, error) {
	content, err := r.readObject(object)
	if err != nil {
		return nil, err
	}
	return decodeIncrement(object.Name, content)
}

func decodeIncrement(name string, content []byte) (*meridianv1.BackupIncrement, error) {
	encoded, err := decodeObject(content)
	increment := new(meridianv1.BackupIncrement)
	if err == nil {
		err = increment.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, unusableError{fmt.Errorf("%s: %w", name, err)}
	}
	if err := verifyFormatVersion(increment.FormatVersion); err != nil {
		return nil, permanentError{fmt.Errorf("%s: %w", name, err)}
	}
	return increment, nil
}

// newIncrementRecord describes a run of one increment, whose object has content. It has no state.
func newIncrementRecord(at position, increment *meridianv1.BackupIncrement, content []byte) record {
	return record{
		First: at, Last: at, Checksum: checksumIncrement(at, content), SizeBytes: int64(len(content)),
		StartTime: increment.CompleteTime, EndTime: increment.CompleteTime,
	}
}

// encodeObject returns the S2 block of data, after that block's SHA-256 digest.
func encodeObject(data []byte) []byte {
	content := make([]byte, sha256.Size+s2.MaxEncodedLen(len(data)))
	block := s2.Encode(content[sha256.Size:], data)
	digest := sha256.Sum256(block)
	return content[:copy(content, digest[:])+len(block)]
}

func decodeObject(content []byte) ([]byte, error) {
	block := content[min(sha256.Size, len(content)):]
	if digest := sha256.Sum256(block); !bytes.HasPrefix(content, digest[:]) {
		return nil, errors.New("the object is damaged: its content does not have its SHA-256 digest")
	}
	return s2.Decode(nil, block)
}
