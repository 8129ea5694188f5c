package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// errUnknownBase reports a manifest that a catalog has never listed. That catalog may be of another volume, and is loaded again.
var errUnknownBase = errors.New("the location has a base that the catalog does not know")

// deleteGarbage deletes the objects that no record of c needs, as far as selectProvenGarbage allows, and returns the parts among them.
// Increments are listed only with hasRetention.
//
// It lists the objects before it verifies the epoch of c: a later writer stores its own epoch before any object, so none of its
// objects is deleted. That writer may still have a base that c has not, and take it as a parent. But it reads the parent's
// manifest after it has stored its epoch, and the epoch is verified again between the deletions of the manifests and of the parts.
// So either it finds no parent, or the parts stay.
func (r repository) deleteGarbage(ctx context.Context, c *catalog, hasRetention bool) (deletedParts []archive.Object, err error) {
	garbage, holds := map[string][]archive.Object{}, []archive.Object(nil)
	for _, directory := range repositoryDirectories {
		if directory == incrementDirectory && !hasRetention {
			continue
		}
		objects, err := r.store.ListObjects(directory, "")
		if err != nil {
			return nil, err
		}
		if directory == baseDirectory {
			holds = slices.DeleteFunc(slices.Clone(objects), func(object archive.Object) bool { return !strings.Contains(object.Name, holdInfix) })
		}
		garbage[directory] = slices.DeleteFunc(objects, func(object archive.Object) bool { return !c.isGarbage(object.Name) })
	}
	if _, err := c.listUnrecordedManifests(garbage[baseDirectory]); err != nil {
		return nil, err
	}
	parts := r.excludeSharedParts(c, garbage[basePartDirectory])
	// Without its manifest, a base needs neither its parts nor its increments.
	if err := r.deleteInEpoch(ctx, c, garbage[baseDirectory]); err != nil {
		return nil, err
	}
	parts, increments, err := r.selectProvenGarbage(c, parts, garbage[incrementDirectory], holds)
	if err := r.deleteInEpoch(ctx, c, slices.Concat(increments, parts, garbage[catalogDirectory])); err != nil {
		return nil, err
	}
	for _, directory := range repositoryDirectories {
		err = errors.Join(err, r.store.DeleteAbandonedFiles(directory))
	}
	return parts, err
}

// listUnrecordedManifests returns the manifests among objects that have no record, or errUnknownBase unless c has removed each.
func (c *catalog) listUnrecordedManifests(objects []archive.Object) (manifests []archive.Object, _ error) {
	for _, object := range objects {
		// A load gives each such name a record.
		if id := parseBaseName(object.Name).id; isManifestName(object.Name) && c.findRecord(id) == nil {
			if manifests = append(manifests, object); !slices.Contains(c.removedBaseIDs, id) {
				return nil, fmt.Errorf("%s: %w", object.Name, errUnknownBase)
			}
		}
	}
	return manifests, nil
}

// selectProvenGarbage returns those of parts and increments, which c does not need, that no other base and no hold can need either.
//
// c may have been built from incomplete listings, and the listing of the manifests and holds may be empty or end early. So that
// counts only up to its last manifest, and only if it reaches the newest verified base. holds, from an earlier listing, count even if it omits them.
func (r repository) selectProvenGarbage(c *catalog, parts, increments, holds []archive.Object) (_, _ []archive.Object, _ error) {
	if len(parts)+len(increments) == 0 {
		return nil, nil, nil
	}
	listed, err := r.store.ListObjects(baseDirectory, "")
	if err != nil {
		return nil, nil, err
	}
	if remaining, err := c.listUnrecordedManifests(listed); err != nil {
		return nil, nil, err
	} else if len(remaining) > 0 {
		return nil, nil, fmt.Errorf("%s: %w", remaining[0].Name, errIncompleteListing)
	}
	var lastListedID string
	for _, object := range listed {
		if isManifestName(object.Name) {
			lastListedID = parseBaseName(object.Name).id
		}
	}
	if index := findLastIndex(c.Bases, record.isVerified); index >= 0 && lastListedID < c.Bases[index].BaseID {
		lastListedID = ""
	}
	isOwnerGone := func(id string) bool {
		return slices.Contains(c.FailedBaseIDs, id) || lastListedID != "" && slices.Contains(c.removedBaseIDs, id) ||
			id < lastListedID && r.isAbsent(base{id: id}.getManifestName())
	}
	parts, err = r.excludeHeldParts(parts, slices.Concat(listed, slices.DeleteFunc(holds, func(hold archive.Object) bool { return slices.Contains(listed, hold) })))
	isGoneByOwnerID := map[string]bool{}
	parts = slices.DeleteFunc(parts, func(part archive.Object) bool {
		ownerID, _ := parsePartName(part.Name)
		if _, isKnown := isGoneByOwnerID[ownerID]; !isKnown {
			isGoneByOwnerID[ownerID] = isOwnerGone(ownerID)
		}
		return !isGoneByOwnerID[ownerID]
	})
	return parts, slices.DeleteFunc(increments, func(increment archive.Object) bool {
		at, _ := parsePosition(increment.Name)
		return lastListedID == "" || c.Bases[0].First.isBefore(at)
	}), err
}

func (r repository) deleteInEpoch(ctx context.Context, c *catalog, objects []archive.Object) error {
	if err := r.verifyEpoch(c); err != nil {
		return err
	}
	return r.deleteListedObjects(ctx, objects)
}

func excludeNames(objects []archive.Object, names []string) []archive.Object {
	slices.Sort(names)
	return slices.DeleteFunc(objects, func(object archive.Object) bool {
		_, isNamed := slices.BinarySearch(names, object.Name)
		return isNamed
	})
}

func (r repository) deleteListedObjects(ctx context.Context, objects []archive.Object) error {
	return runOnAll(ctx, len(objects), concurrentRequestCount, func(ctx context.Context, index int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return r.store.DeleteObject(objects[index].Name)
	})
}

// excludeSharedParts returns those of parts, whose owners have no record, to which no base of c refers.
//
// A base has no such part that its parent has not, so only the manifests of the bases without a recorded parent are read. If
// one cannot be, or is not written yet, all parts stay that its record may refer to.
func (r repository) excludeSharedParts(c *catalog, parts []archive.Object) []archive.Object {
	for _, recorded := range c.Bases {
		mayReferTo := func(part archive.Object) bool { return recorded.mayReferTo(part.Name) }
		if c.findRecord(recorded.ParentID) != nil || !slices.ContainsFunc(parts, mayReferTo) {
			continue
		}
		found, err := r.readRecordedBase(recorded)
		if err != nil {
			parts = slices.DeleteFunc(parts, mayReferTo)
			continue
		}
		var names []string
		for _, part := range found.listParts() {
			names = append(names, part.Name)
		}
		parts = excludeNames(parts, names)
	}
	return parts
}

// mayReferTo reports whether the base of the record may have the part with name from another base.
func (r record) mayReferTo(name string) bool {
	at, _ := parsePosition(name)
	// An earlier release drops ParentID and OldestOwner, and a record from a listing may lack them.
	mayHaveParent := r.ParentID != "" || !r.isUnfinished()
	return mayHaveParent && strings.HasPrefix(path.Base(name), sharedPartPrefix) && !at.isBefore(r.OldestOwner) && !r.First.isBefore(at)
}

// isGarbage reports whether name is that of a backup's object that has no record. Other files, such as those that a
// file manager adds, are not garbage.
func (c *catalog) isGarbage(name string) bool {
	if path.Dir(name) == catalogDirectory {
		version, _ := parseCatalogName(name)
		return version > 0 && version+retainedCatalogCount <= c.getVersion()
	}
	at, err := parsePosition(name)
	if err != nil || strings.Contains(name, holdInfix) {
		return false
	}
	if path.Dir(name) == incrementDirectory {
		return len(c.Runs) > 0 && at.isBefore(c.Runs[0].First)
	}
	ownerID, _ := parsePartName(name)
	return c.findRecord(ownerID) == nil
}
