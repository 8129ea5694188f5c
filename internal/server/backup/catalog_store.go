package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// retainedCatalogCount versions of the catalog stay in the store, so that an earlier one can replace a damaged one.
const retainedCatalogCount = 3

// errCatalogReplaced reports that the newest version at the location is not one that this command has read or written.
var errCatalogReplaced = errors.New("another command has written the catalog, or the location has lost it")

const catalogVersionFormat = "%012d"

// getCatalogName includes cluster, so that a listing identifies a location whose objects cannot be read.
func getCatalogName(version uint64, cluster ClusterIdentity) string {
	return path.Join(catalogDirectory, fmt.Sprintf(catalogVersionFormat+".%s.%s", version, cluster.ClusterID, cluster.FormationID))
}

// parseCatalogName returns version 0 for any other name.
func parseCatalogName(name string) (version uint64, _ ClusterIdentity) {
	fields := strings.Split(path.Base(name), ".")
	if len(fields) != 3 {
		return 0, ClusterIdentity{}
	}
	version, _ = strconv.ParseUint(fields[0], 10, 64)
	return version, ClusterIdentity{fields[1], fields[2]}
}

func (c *catalog) getVersion() uint64 {
	version, _ := parseCatalogName(c.stored.Name)
	return version
}

// listCatalogs returns the versions from firstVersion on, oldest first, or the error of verifyLocation for any of them.
func (r repository) listCatalogs(firstVersion uint64, cluster ClusterIdentity) (catalogs []archive.Object, _ error) {
	objects, err := r.store.ListObjects(catalogDirectory, path.Join(catalogDirectory, fmt.Sprintf(catalogVersionFormat, firstVersion)))
	for _, object := range objects {
		if version, stored := parseCatalogName(object.Name); version > 0 {
			catalogs, err = append(catalogs, object), cmp.Or(err, cluster.verifyLocation(stored))
		}
	}
	return catalogs, err
}

func (r repository) readCatalog(object archive.Object) (*catalog, error) {
	content, err := r.readObject(object)
	if err != nil {
		return nil, err
	}
	encoded, err := decodeObject(content)
	found := &catalog{stored: object}
	if err == nil {
		err = json.Unmarshal(encoded, found)
	}
	if err != nil {
		return nil, unusableError{fmt.Errorf("%s: %w", object.Name, err)}
	}
	if err := verifyFormatVersion(found.FormatVersion); err != nil {
		return nil, permanentError{fmt.Errorf("%s: %w", object.Name, err)}
	}
	return found, nil
}

// readNewestCatalog returns the newest usable version, or an empty catalog. Either continues the newest listed version.
// cluster may be the zero value.
func (r repository) readNewestCatalog(cluster ClusterIdentity) (*catalog, error) {
	objects, err := r.listCatalogs(0, cluster)
	if err != nil || len(objects) == 0 {
		return new(catalog), err
	}
	newest := objects[len(objects)-1]
	for _, object := range slices.Backward(objects[max(0, len(objects)-retainedCatalogCount):]) {
		if found, err := r.readCatalog(object); err == nil {
			if found.stored = newest; object != newest {
				// A later version may have had them as complete.
				found.Bases = slices.DeleteFunc(found.Bases, record.isUnfinished)
			}
			return found, nil
		} else if !errors.Is(err, errUnusable) && !isColdStorageError(err) {
			return nil, err
		}
	}
	_, stored := parseCatalogName(newest.Name)
	return &catalog{ClusterIdentity: stored, stored: newest}, nil
}

// verifyEpoch returns errCatalogReplaced unless the newest version is c.stored, or a later one of the same writer and epoch,
// as after a write whose reply was lost. It updates c.stored.
func (r repository) verifyEpoch(c *catalog) error {
	objects, err := r.listCatalogs(c.getVersion(), c.ClusterIdentity)
	if err != nil {
		return err
	}
	var newest archive.Object
	if len(objects) > 0 {
		newest = objects[len(objects)-1]
	}
	if newest.Name == c.stored.Name && newest.SizeBytes == c.stored.SizeBytes {
		return nil
	}
	if newest.Name > c.stored.Name {
		if found, err := r.readCatalog(newest); err == nil && found.WriterID == c.WriterID && found.Epoch == c.Epoch {
			c.stored = newest
			return nil
		}
	}
	return errCatalogReplaced
}

// writeCatalog stores c as the next version, which only one command can create. The name of a deleted version can be
// created again, so the write counts only if no later version exists afterwards.
func (r repository) writeCatalog(c *catalog) error {
	c.FormatVersion = catalogFormatVersion
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	version, content := c.getVersion()+1, encodeObject(encoded)
	name := getCatalogName(version, c.ClusterIdentity)
	if err := r.store.CreateObject(name, content); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	c.stored = archive.Object{Name: name, SizeBytes: int64(len(content))}
	if err = r.verifyEpoch(c); isPermanent(err) {
		// A command of another cluster has started at the same time.
		_ = r.store.DeleteObject(name)
	} else if err == nil && version > retainedCatalogCount {
		// deleteGarbage makes up for a failure.
		_ = r.store.DeleteObject(getCatalogName(version-retainedCatalogCount, c.ClusterIdentity))
	}
	return err
}

// loadCatalog returns the newest catalog with the bases and increments that it lacks, or the error of verifyLocation. cluster may be the zero value.
func (r repository) loadCatalog(cluster ClusterIdentity) (*catalog, error) {
	c, err := r.readNewestCatalog(cluster)
	if err != nil {
		return nil, err
	}
	manifests, err := r.listBases()
	if err != nil {
		return nil, err
	}
	increments, err := r.listIncrements(c.getLast().getNext())
	if err != nil {
		return nil, err
	}
	if c.ClusterID == "" {
		if c.ClusterIdentity, err = r.findCluster(manifests, increments); err != nil {
			return nil, err
		}
	}
	if err := cluster.verifyLocation(c.ClusterIdentity); err != nil {
		return nil, err
	}
	c.ClusterIdentity = c.merge(cluster)
	r.addListedBases(c, manifests)
	c.addListedIncrements(increments)
	return c, nil
}

// addListedBases reconciles c.Bases with manifests.
func (r repository) addListedBases(c *catalog, manifests []archive.Object) {
	isListed := map[string]bool{}
	for _, object := range manifests {
		found := parseBaseName(object.Name)
		isListed[found.id] = true
		if recorded := c.findRecord(found.id); recorded != nil && !recorded.isUnfinished() {
			continue
		} else if recorded != nil {
			c.forgetBase(found.id)
		}
		// The retention needs the times. After a failed read, the verification sets them.
		added := record{BaseID: found.id, First: found.position, Last: found.position, State: stateUnverified}
		if read, err := r.disableRetries().readBase(object); err == nil {
			added.StartTime, added.EndTime = getTimeRange(listCuts(read.manifest))
			added.WriteTime, added.ParentID = time.Unix(0, read.manifest.CompleteTime), read.manifest.ParentBaseId
		}
		c.addBase(added)
		c.FailedBaseIDs = slices.DeleteFunc(c.FailedBaseIDs, func(id string) bool { return id == found.id })
	}
	for index, recorded := range c.Bases {
		if !isListed[recorded.BaseID] && recorded.isVerified() {
			c.Bases[index].State = stateUnverified
		} else if recorded.State == stateUploading {
			c.Bases[index].State, c.Bases[index].WriteTime = stateAbandoned, time.Now()
		}
	}
}

// findCluster identifies a location without a catalog by its newest readable manifest, or else by an increment. It
// returns the zero value for an empty one. It reads each object once, since any other can replace one that fails.
func (r repository) findCluster(manifests, increments []archive.Object) (_ ClusterIdentity, firstError error) {
	r = r.disableRetries()
	for _, object := range slices.Backward(manifests) {
		found, err := r.readBase(object)
		if firstError = cmp.Or(firstError, err); err == nil {
			return GetIdentity(found.manifest), nil
		}
	}
	// The oldest come first: a power loss of the store takes the newest.
	for _, object := range increments[:min(len(increments), maxRunLength)] {
		increment, err := r.readIncrement(object)
		if firstError = cmp.Or(firstError, err); err == nil {
			return ClusterIdentity{ClusterID: increment.ClusterId}, nil
		}
	}
	if firstError != nil {
		return ClusterIdentity{}, fmt.Errorf("its cluster is unknown, since no manifest or increment is intact: repair the store or use an empty location: %w", firstError)
	}
	return ClusterIdentity{}, nil
}
