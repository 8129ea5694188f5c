package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// The directories of a repository. The name of each object starts with a position.
const (
	incrementDirectory = "increments"
	baseDirectory      = "bases"
	basePartDirectory  = "base-parts"
	baseSuffix         = ".json"
)

// position identifies an increment. A chain is a sequence of increments with no gap in any shard's log.
type position struct{ chain, sequence uint64 }

const positionFormat = "%06d-%012d"

func (p position) String() string { return fmt.Sprintf(positionFormat, p.chain, p.sequence) }

func (p position) getNext() position { return position{p.chain, p.sequence + 1} }

func (p position) getIncrementName() string { return path.Join(incrementDirectory, p.String()) }

func parsePosition(objectName string) (parsed position, err error) {
	_, err = fmt.Sscanf(path.Base(objectName), positionFormat, &parsed.chain, &parsed.sequence)
	return parsed, err
}

// errUnusable marks the error of an object that is missing or damaged, as opposed to that of a store that is down.
var errUnusable = errors.New("the object is unusable")

// unusableError is an error that is errUnusable.
type unusableError struct{ error }

func (unusableError) Is(target error) bool { return target == errUnusable }

// repository is the store of one cluster's continuous backup. No object in it is ever changed.
type repository struct{ store archive.Store }

// base is a full backup in a repository.
type base struct {
	// id is the position of an increment that was stored before the cut, and a random suffix.
	id       string
	position position
	manifest *meridianv1.BackupManifest
	// isManifestInDoubt is true after a failed write of the manifest that the store may still complete, at any later time.
	isManifestInDoubt bool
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

func (r repository) readObject(object archive.Object) ([]byte, error) {
	if object.SizeBytes == 0 {
		// A bucket refuses an empty range.
		return nil, nil
	}
	content := bytes.NewBuffer(make([]byte, 0, object.SizeBytes+bytes.MinRead))
	if err := r.readRange(object.Name, 0, object.SizeBytes, content); err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}

func (r repository) readRange(name string, offset, length int64, output io.Writer) error {
	err := r.store.ReadObject(name, offset, length, output)
	if err == nil {
		return nil
	}
	if err = fmt.Errorf("read %s: %w", name, err); errors.Is(err, fs.ErrNotExist) {
		return unusableError{err}
	}
	return err
}

// listBases returns the manifests, oldest first. It ignores other objects, such as those that a file manager adds.
func (r repository) listBases() ([]archive.Object, error) {
	objects, err := r.store.ListObjects(baseDirectory, "")
	return slices.DeleteFunc(objects, func(object archive.Object) bool {
		_, err := parsePosition(object.Name)
		return err != nil || !strings.HasSuffix(object.Name, baseSuffix)
	}), err
}

// readBase returns the base of an object of listBases, also with an error, and then without its manifest.
func (r repository) readBase(object archive.Object) (*base, error) {
	found := &base{id: strings.TrimSuffix(path.Base(object.Name), baseSuffix)}
	found.position, _ = parsePosition(object.Name)
	encoded, err := r.readObject(object)
	if err != nil {
		return found, err
	}
	if found.manifest, err = decodeManifest(encoded); err != nil {
		return found, unusableError{fmt.Errorf("%s: %w", object.Name, err)}
	}
	return found, nil
}

// listIncrements returns the increments from first on, of all chains.
func (r repository) listIncrements(first position) ([]archive.Object, error) {
	// The name without its last digit is below that of first, and of at most nine earlier increments.
	name := first.getIncrementName()
	objects, err := r.store.ListObjects(incrementDirectory, name[:len(name)-1])
	return slices.DeleteFunc(objects, func(object archive.Object) bool {
		parsed, err := parsePosition(object.Name)
		return err != nil || object.Name != parsed.getIncrementName() || object.Name < name
	}), err
}

// writeIncrement stores the S2 block of increment after that block's SHA-256 digest, and returns that content.
func (r repository) writeIncrement(at position, increment *meridianv1.BackupIncrement) ([]byte, error) {
	encoded, err := increment.MarshalVT()
	if err != nil {
		return nil, err
	}
	content := make([]byte, sha256.Size+s2.MaxEncodedLen(len(encoded)))
	block := s2.Encode(content[sha256.Size:], encoded)
	digest := sha256.Sum256(block)
	content = content[:copy(content, digest[:])+len(block)]
	if err := r.store.CreateObject(at.getIncrementName(), content); err != nil {
		return nil, fmt.Errorf("write %s: %w", at.getIncrementName(), err)
	}
	return content, nil
}

// readIncrementDigest returns the digest with which an increment starts.
func (r repository) readIncrementDigest(at position) ([]byte, error) {
	return r.readObject(archive.Object{Name: at.getIncrementName(), SizeBytes: sha256.Size})
}

func (r repository) readIncrement(object archive.Object) (*meridianv1.BackupIncrement, error) {
	content, err := r.readObject(object)
	if err != nil {
		return nil, err
	}
	increment, err := decodeIncrement(content)
	if err != nil {
		return nil, unusableError{fmt.Errorf("%s: %w", object.Name, err)}
	}
	if err := verifyFormatVersion(increment.FormatVersion); err != nil {
		return nil, permanentError{fmt.Errorf("%s: %w", object.Name, err)}
	}
	return increment, nil
}

func decodeIncrement(content []byte) (*meridianv1.BackupIncrement, error) {
	block := content[min(sha256.Size, len(content)):]
	if digest := sha256.Sum256(block); !bytes.HasPrefix(content, digest[:]) {
		return nil, errors.New("the object is damaged: its content does not have its SHA-256 digest")
	}
	encoded, err := s2.Decode(nil, block)
	increment := new(meridianv1.BackupIncrement)
	if err == nil {
		err = increment.UnmarshalVT(encoded)
	}
	return increment, err
}

// deleteObjects deletes those objects of directory that isObsolete accepts by their name in it, oldest first.
func (r repository) deleteObjects(directory string, isObsolete func(name string) bool) error {
	objects, err := r.store.ListObjects(directory, "")
	for _, object := range objects {
		if _, nameError := parsePosition(object.Name); err == nil && nameError == nil && isObsolete(path.Base(object.Name)) {
			err = r.store.DeleteObject(object.Name)
		}
	}
	return err
}
