package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// A part is an object with a piece of one file. Its name has the ID of its owner, the base that wrote it, and its digest. A base
// refers only to its own parts and to those of its parent. No name is ever written twice, so a deletion that was delayed
// cannot hit a part that a later base has written. See journal/design/incremental-bases.md.

const (
	// basePartBytes is the largest size of a part.
	basePartBytes = 16 << 20
	// sharedPartPrefix starts the name of a part. An earlier release would delete one whose name starts with a position, with its owner.
	sharedPartPrefix = "shared-"
)

func digestPart(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func (b base) getPartName(digest string) string {
	return path.Join(basePartDirectory, sharedPartPrefix+b.id+"."+digest)
}

// parsePartName also accepts the name of a manifest or of a concatenated part, whose digest is no digest.
func parsePartName(name string) (ownerID, digest string) {
	ownerID, digest, _ = strings.Cut(strings.TrimPrefix(path.Base(name), sharedPartPrefix), ".")
	return ownerID, digest
}

// isIncremental reports whether the base may share parts with others.
func (b base) isIncremental() bool { return b.manifest.FormatVersion >= incrementalFormatVersion }

// listParts returns each object that the base needs once, apart from its manifest.
func (b base) listParts() (parts []*meridianv1.BackupPart) {
	if !b.isIncremental() {
		return b.listConcatenatedParts()
	}
	for _, shard := range b.manifest.Shards {
		for _, file := range shard.Files {
			parts = append(parts, file.Parts...)
		}
	}
	slices.SortFunc(parts, func(left, right *meridianv1.BackupPart) int { return strings.Compare(left.Name, right.Name) })
	return slices.CompactFunc(parts, (*meridianv1.BackupPart).EqualVT)
}

// partListing is a listing of all parts of a location.
type partListing struct {
	objects []archive.Object
	// objectsByDigest has only the parts of complete bases.
	objectsByDigest map[string][]archive.Object
}

func (r repository) listParts() (*partListing, error) {
	manifests, err := r.listBases()
	if err != nil {
		return nil, err
	}
	listing := &partListing{objectsByDigest: map[string][]archive.Object{}}
	listing.objects, err = r.store.ListObjects(basePartDirectory, "")
	for _, object := range listing.objects {
		ownerID, digest := parsePartName(object.Name)
		if _, isComplete := searchObjects(manifests, base{id: ownerID}.getManifestName()); isComplete && len(digest) == 2*sha256.Size {
			listing.objectsByDigest[digest] = append(listing.objectsByDigest[digest], object)
		}
	}
	return listing, err
}

// findPart returns errUnusable unless part is listed with its size.
func (l *partListing) findPart(part *meridianv1.BackupPart) (archive.Object, error) {
	index, isListed := searchObjects(l.objects, part.Name)
	if !isListed {
		return archive.Object{}, newMissingObjectError(part.Name)
	} else if actualBytes := l.objects[index].SizeBytes; actualBytes < part.SizeBytes {
		return archive.Object{}, unusableError{fmt.Errorf("%s is damaged: it has %d bytes, expected %d", part.Name, actualBytes, part.SizeBytes)}
	}
	found := l.objects[index]
	found.SizeBytes = part.SizeBytes
	return found, nil
}

// findCopies returns the objects that may have the content of part, or the error of findPart if there are none. The base that
// follows a damage writes the part again, and so repairs source. It is deleted after source.
func (l *partListing) findCopies(source *base, part *meridianv1.BackupPart) (copies []archive.Object, _ error) {
	found, err := l.findPart(part)
	if err == nil {
		copies = append(copies, found)
	}
	_, digest := parsePartName(part.Name)
	for _, other := range l.objectsByDigest[digest] {
		if at, _ := parsePosition(other.Name); source.position.isBefore(at) && other.SizeBytes == part.SizeBytes {
			copies, err = append(copies, other), nil
		}
	}
	return copies, err
}

// verifyBase returns errUnusable unless each part of source has a copy.
func (l *partListing) verifyBase(source *base) error {
	for _, part := range source.listParts() {
		if _, err := l.findCopies(source, part); err != nil {
			return err
		}
	}
	return nil
}

// isDamage reports whether err, that of a read, is about its object and not about the store.
func isDamage(err error) bool { return errors.Is(err, errUnusable) || isColdStorageError(err) }

// partCheck is the result of the last read of a part. It is the zero value if there was none.
type partCheck struct {
	writeTime, readTime time.Time
	damage              error
}

// partChecks has what one command has found out about the parts, so that a part is not read for each base that has it. It
// is safe for concurrent use.
type partChecks struct{ checksByName sync.Map }

func (c *partChecks) getCheck(name string) partCheck {
	stored, _ := c.checksByName.Load(name)
	check, _ := stored.(partCheck)
	return check
}

func (c *partChecks) addWrittenPart(name string) {
	c.checksByName.Store(name, partCheck{writeTime: time.Now(), readTime: time.Now()})
}

// selectCopy returns the first of copies without a known damage, or else the first.
func (c *partChecks) selectCopy(copies []archive.Object) archive.Object {
	return copies[max(0, slices.IndexFunc(copies, func(object archive.Object) bool { return c.getCheck(object.Name).damage == nil }))]
}

// readPart returns the verified content of the first intact one of copies, or the first damage.
func (c *partChecks) readPart(source repository, copies ...archive.Object) (_ []byte, firstDamage error) {
	selected := c.selectCopy(copies)
	for _, object := range slices.Concat([]archive.Object{selected}, slices.DeleteFunc(slices.Clone(copies), func(other archive.Object) bool { return other == selected })) {
		content, err := source.readObject(object)
		if _, digest := parsePartName(object.Name); err == nil && digestPart(content) != digest {
			err = unusableError{fmt.Errorf("%s is damaged: it has the SHA-256 digest %s", object.Name, digestPart(content))}
		}
		if err != nil && !isDamage(err) {
			return nil, err
		}
		check := c.getCheck(object.Name)
		if check.readTime.IsZero() {
			check.writeTime = time.Unix(0, object.ModificationTime)
		}
		check.readTime, check.damage = time.Now(), err
		if c.checksByName.Store(object.Name, check); err == nil {
			return content, nil
		} else if firstDamage == nil {
			firstDamage = err
		}
	}
	return nil, firstDamage
}
