package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// In minFormatVersion, the nodes did not verify their files, and no increment has EntryDigest values.
	minFormatVersion = 1
	// From catalogFormatVersion on, a continuous backup has a catalog, and an increment may have cuts and lack the credentials.
	catalogFormatVersion = 3
	// From incrementalFormatVersion on, bases share their parts. The catalog and the increments keep catalogFormatVersion, so
	// that an earlier release can still restore a time before its upgrade was finalized.
	incrementalFormatVersion = 4
	// formatVersion is the latest. selectFormatVersion returns the one of a base.
	formatVersion    = incrementalFormatVersion
	manifestFileName = "manifest.json"
)

func getShardDirectory(directory string, shard uint32) string {
	return filepath.Join(directory, fmt.Sprint("shard-", shard))
}

// digestPlaceholder is the value of manifest_sha256 while that is computed.
var digestPlaceholder = strings.Repeat("0", 2*sha256.Size)

// replaceDigest replaces the value of manifest_sha256. Inside a JSON string, the quotes of the pattern would be escaped.
func replaceDigest(encoded []byte, value string) []byte {
	return regexp.MustCompile(`("manifest_sha256":\s*")[^"]*`).ReplaceAll(encoded, []byte("${1}"+value))
}

func digestManifest(encoded []byte) (string, error) {
	var compact bytes.Buffer
	err := json.Compact(&compact, replaceDigest(encoded, digestPlaceholder))
	return fmt.Sprintf("%x", sha256.Sum256(compact.Bytes())), err
}

func encodeManifest(manifest *meridianv1.BackupManifest) ([]byte, error) {
	manifest = manifest.CloneVT()
	manifest.ManifestSha256 = digestPlaceholder
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, Multiline: true}.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	digest, err := digestManifest(encoded)
	return replaceDigest(encoded, digest), err
}

func decodeManifest(encoded []byte) (*meridianv1.BackupManifest, error) {
	manifest := new(meridianv1.BackupManifest)
	if err := protojson.Unmarshal(encoded, manifest); err != nil {
		return nil, err
	}
	if err := verifyFormatVersion(manifest.FormatVersion); err != nil {
		return nil, err
	}
	if expected := manifest.ManifestSha256; expected != "" || manifest.FormatVersion > minFormatVersion {
		if actual, err := digestManifest(encoded); err != nil || actual != expected {
			return nil, errors.New("it is damaged or was edited: its content does not have its manifest_sha256")
		}
		manifest.ManifestSha256 = ""
	}
	for _, shard := range manifest.Shards {
		if !slices.ContainsFunc(shard.Files, func(file *meridianv1.BackupFile) bool { return shardserver.IsRowFile(file.Path) }) {
			return nil, fmt.Errorf("it lists no rows of shard %d: the backup is incomplete", shard.Cut.GetShard())
		}
	}
	return manifest, verifyCoverage(listCuts(manifest))
}

func verifyFormatVersion(version uint32) error {
	if version < minFormatVersion || version > formatVersion {
		return fmt.Errorf("format version %d is not supported, expected %d to %d", version, minFormatVersion, formatVersion)
	}
	return nil
}

// selectFormatVersion returns the latest format that every release which may run the shards of cuts can read.
func selectFormatVersion(cuts []*meridianv1.ShardCut) uint32 {
	version := clusterversion.Latest
	for _, cut := range cuts {
		version = min(version, clusterversion.Version(cut.GetClusterVersion()))
	}
	return max(version, clusterversion.FirstRolling).Formats().Base
}

// verifyNodeVersions returns a permanent error if one of cuts is from a node whose release lacks the guarantees of catalogFormatVersion.
func verifyNodeVersions(cuts []*meridianv1.ShardCut) error {
	for _, cut := range cuts {
		if clusterversion.Version(cut.ClusterVersion) < clusterversion.FirstRolling {
			return permanentError{fmt.Errorf("the leader of shard %d runs an earlier release: back it up with the binary of that release, or upgrade it", cut.Shard)}
		}
	}
	return nil
}

func writeManifest(directory string, manifest *meridianv1.BackupManifest) error {
	encoded, err := encodeManifest(manifest)
	if err != nil {
		return err
	}
	output := fileSetWriter{output: vfs.Default, directory: directory}
	defer output.abandonFile()
	if err := output.writePart(manifestFileName, encoded); err != nil {
		return err
	}
	return output.finishFile()
}

// Backup is a complete backup in a directory.
type Backup struct {
	// Directory is absolute.
	Directory string
	Manifest  *meridianv1.BackupManifest
	// digest identifies the backup by its manifest's content.
	digest []byte
	// hasUnverifiedSeal is set by Replay for a sealed point whose base has minFormatVersion, which Manifest does not show.
	hasUnverifiedSeal bool
}

// Open reads the manifest of the backup in directory.
func Open(directory string) (*Backup, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	encoded, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: it is not a complete backup", directory, manifestFileName)
	}
	digest := sha256.Sum256(encoded)
	opened := &Backup{Directory: directory, digest: digest[:]}
	if err == nil {
		opened.Manifest, err = decodeManifest(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("%s of %s: %w", manifestFileName, directory, err)
	}
	return opened, nil
}

func listCuts(manifest *meridianv1.BackupManifest) (cuts []*meridianv1.ShardCut) {
	for _, shard := range manifest.Shards {
		cuts = append(cuts, shard.Cut)
	}
	return cuts
}

// IsSealed reports whether the cluster was sealed when the backup was taken, so that it lacks no action.
func (b *Backup) IsSealed() bool { return areSealed(listCuts(b.Manifest)) }

// MayHaveUndecidedActions reports whether the backup is sealed, but may have actions that the old cluster acknowledged after its cut.
func (b *Backup) MayHaveUndecidedActions() bool {
	return b.hasUnverifiedSeal || b.IsSealed() && b.Manifest.FormatVersion == minFormatVersion
}

// NeedsArchive reports whether the backup refers to segments or indexes in the archive of its cluster. It is false with an error.
func (b *Backup) NeedsArchive(ctx context.Context) (bool, error) {
	if b.hasDroppedSegments() {
		return true, nil
	}
	// Only the rows list the archived indexes, which a restored replica reads once it has deleted its own.
	var probe archiveProbe
	_, err := b.VerifyArchive(ctx, &probe)
	if probe.wasRead.Load() {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("cannot tell whether the backup needs the old nodes' redundant archive: %w", err)
	}
	return false, nil
}

// archiveProbe is an archive that fails each read.
type archiveProbe struct {
	history.ObjectStore
	wasRead atomic.Bool
}

func (p *archiveProbe) ReadObject(string, int64, int64, io.Writer) error {
	p.wasRead.Store(true)
	return history.ErrArchiveUnavailable
}

func (b *Backup) hasDroppedSegments() bool {
	return slices.ContainsFunc(b.Manifest.Shards, func(shard *meridianv1.ShardBackup) bool {
		var names []string
		for _, file := range shard.Files {
			names = append(names, filepath.Base(file.Path))
		}
		return history.HasDroppedSegments(names)
	})
}

func areSealed(cuts []*meridianv1.ShardCut) bool {
	return !slices.ContainsFunc(cuts, func(cut *meridianv1.ShardCut) bool { return !cut.Sealed })
}

// GetSource returns what the settings of a restored cluster hold of the backup. needsArchive is the result of NeedsArchive.
func (b *Backup) GetSource(needsArchive bool) *meridianv1.RestoreSource {
	slotMap := new(command.SlotMap)
	for _, cut := range listCuts(b.Manifest) {
		slots := command.SlotRange{First: command.Slot(cut.FirstSlot), Last: command.Slot(cut.LastSlot)}
		slotMap.Ranges = append(slotMap.Ranges, command.ShardRange{Shard: command.ShardID(cut.Shard), Slots: slots})
		slotMap.Version = max(slotMap.Version, cut.SlotMapVersion)
	}
	return &meridianv1.RestoreSource{
		Directory: b.Directory, ManifestSha256: b.digest, SlotMap: slotMap.Append(nil), NeedsArchive: needsArchive,
		RestoreId:          query.MinRestoreID + rand.Uint32N(math.MaxUint32-query.MinRestoreID),
		AncestorClusterIds: append(slices.Clone(b.Manifest.AncestorClusterIds), b.Manifest.ClusterId),
	}
}
