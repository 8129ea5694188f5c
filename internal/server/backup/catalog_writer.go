package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

const (
	// A standby becomes the writer once the location has not changed for its timeout. That starts at minTakeoverTimeout and
	// doubles with each takeover, so that two commands with a slow store do not keep cancelling each other's bases.
	minTakeoverTimeout = 5 * incrementInterval
	maxTakeoverTimeout = 4 * checkInterval
	// stopTakeoverTimeout applies instead to a standby that is interrupted.
	stopTakeoverTimeout = 3 * incrementInterval
)

// errStandby reports that another command is the writer.
var errStandby = errors.New("another command writes to the location")

// writerRole is a command's relation to the catalog.
type writerRole int

const (
	// roleUnloaded has no valid catalog.
	roleUnloaded writerRole = iota
	// roleCandidate has a catalog with its own epoch, which it has not stored yet. It may delete, because a full location needs that.
	roleCandidate
	roleWriter
	// roleStandby has found the epoch of another command. It writes and deletes nothing.
	roleStandby
)

// catalogWriter owns the catalog of a command, and appends the increments. A command that starts takes a new epoch, and the
// earlier writer becomes a standby. A writer verifies its epoch before each increment and deletion, so a paused one can
// add at most one increment, at a name that the store gives to only one command.
type catalogWriter struct {
	repository repository
	logger     *slog.Logger
	cluster    ClusterIdentity
	// id is the ReaderID of a location that has none.
	id uint64
	// writerIDs has the WriterID of each load that made this command a candidate. With a single one, the catalog of another
	// volume at the location would pass for a later version of the present one.
	writerIDs map[uint64]bool
	// onUnload ends the work that is based on the catalog.
	onUnload func()
	checks   partChecks
	// isDirectory is true if the location may be a share.
	isDirectory bool

	role    writerRole
	catalog *catalog
	// isIncomplete is set once the location has listed a base that the catalog has never had.
	isIncomplete bool
	// commitTime is that of the last attempt to store the catalog. It is zeroed by a change that should not wait.
	commitTime time.Time
	// end is nil if the last chain cannot be continued. It is valid if isTailKnown is true, which a failed write ends.
	end         chainEnd
	isTailKnown bool
	// reservedChain is the ReservedChain that this command has set since it loaded the catalog, or 0.
	reservedChain uint64
	// changeTime is when a standby last saw the location change.
	changeTime      time.Time
	takeoverTimeout time.Duration
}

func newCatalogWriter(store archive.Store, cluster ClusterIdentity, logger *slog.Logger, onUnload func()) *catalogWriter {
	return &catalogWriter{
		repository: repository{store}, logger: logger, cluster: cluster, id: rand.Uint64() | 1, writerIDs: map[uint64]bool{}, onUnload: onUnload,
		catalog: new(catalog), takeoverTimeout: minTakeoverTimeout,
	}
}

// newReadRepository returns a repository whose reads tell an unreadable object from an outage. It is safe on any goroutine.
func (w *catalogWriter) newReadRepository(ctx context.Context) repository {
	return repository{w.newReadStore(ctx)}
}

func (w *catalogWriter) newReadStore(ctx context.Context) *readRetryingStore {
	store := w.repository.store
	return &readRetryingStore{Store: store, ctx: ctx, verifyStore: func() error { return archive.VerifyStore(store, catalogDirectory) }}
}

// readListedIncrement is for the last increment, whose loss opens a gap. It takes the object for lost only after retryTimeout.
func (w *catalogWriter) readListedIncrement(ctx context.Context, object archive.Object) (*meridianv1.BackupIncrement, error) {
	store := w.newReadStore(ctx)
	verifyStore := store.verifyStore
	store.retriesAbsence, store.verifyStore = true, func() error {
		// A later writer may have deleted the increment since the listing.
		if err := w.repository.verifyEpoch(w.catalog); err != nil {
			return err
		}
		return verifyStore()
	}
	return repository{store}.readIncrement(object)
}

// newVerifier is safe on any goroutine.
func (w *catalogWriter) newVerifier(ctx context.Context) *verifier {
	return &verifier{repository: w.newReadRepository(ctx), checks: &w.checks, clusterID: w.cluster.ClusterID, concurrency: concurrentRequestCount}
}

// load replaces the catalog. The command becomes a standby if that is of another command and mayYield is true, and otherwise a candidate.
func (w *catalogWriter) load(ctx context.Context, mayYield bool) error {
	loaded, err := w.newReadRepository(ctx).loadCatalog(w.cluster)
	if err != nil {
		return err
	}
	if w.isDirectory && loaded.isOlderVolume(w.catalog) {
		return errOlderVolume
	}
	if last := w.catalog.getLast(); loaded.getLast().isBefore(last) {
		logDamage(w.logger, newMissingObjectError(last.getIncrementName()))
	}
	loaded.ReaderID = cmp.Or(loaded.ReaderID, w.catalog.ReaderID)
	w.catalog, w.end, w.isTailKnown, w.reservedChain, w.isIncomplete = loaded, nil, false, 0, false
	if mayYield && loaded.WriterID != 0 && !w.writerIDs[loaded.WriterID] {
		if w.role != roleStandby {
			w.logger.Warn("another command writes to the location; this one takes over if that stops", "epoch", loaded.Epoch)
			w.role, w.changeTime = roleStandby, time.Now()
		}
		return nil
	}
	w.role, loaded.Epoch, loaded.WriterID = roleCandidate, loaded.Epoch+1, rand.Uint64()|1
	w.writerIDs[loaded.WriterID] = true
	return nil
}

// verifyRole returns nil if the command is the writer or a candidate, and the location has the catalog that it expects.
func (w *catalogWriter) verifyRole(ctx context.Context, isStopping bool) (err error) {
	if w.role == roleWriter || w.role == roleCandidate {
		if err = w.repository.verifyEpoch(w.catalog); !errors.Is(err, errCatalogReplaced) && !w.isIncomplete {
			return err
		}
		w.role, w.end = roleUnloaded, nil
		w.onUnload()
	}
	if w.role == roleUnloaded {
		err = w.load(ctx, true)
	} else {
		err = w.watchWriter(ctx, isStopping)
	}
	if err == nil && w.role == roleStandby {
		return errStandby
	}
	return err
}

// watchWriter makes a standby a candidate once the writer has been silent for the timeout.
func (w *catalogWriter) watchWriter(ctx context.Context, isStopping bool) error {
	catalogs, catalogError := w.repository.listCatalogs(w.catalog.getVersion()+1, w.cluster)
	increments, err := w.repository.listIncrements(w.catalog.getLast().getNext())
	if err = cmp.Or(catalogError, err); err != nil || len(catalogs)+len(increments) > 0 {
		// An outage of the store silences the writer too.
		if w.changeTime = time.Now(); err == nil && (len(catalogs) > 0 || isStopping) {
			return w.load(ctx, true)
		}
		w.catalog.addListedIncrements(increments)
		return err
	}
	if silence := time.Since(w.changeTime); silence < w.takeoverTimeout && (!isStopping || silence < stopTakeoverTimeout) {
		return nil
	}
	// A writer at a location that was emptied has lower names than those that were listed.
	version := w.catalog.getVersion()
	if err := w.load(ctx, true); err != nil || w.role != roleStandby || w.catalog.getVersion() != version {
		w.changeTime = time.Now()
		return err
	}
	w.logger.Info("the other command has stopped writing; taking over")
	w.takeoverTimeout = min(2*w.takeoverTimeout, maxTakeoverTimeout)
	return w.load(ctx, false)
}

// prepareAppend follows verifyRole. It makes a candidate the writer, and finds the end of the last chain.
func (w *catalogWriter) prepareAppend(ctx context.Context) error {
	if w.role == roleCandidate {
		err := archive.VerifyStore(w.repository.store, catalogDirectory)
		if err == nil {
			err = w.commit()
		}
		// A location to which nothing was ever written does not refuse temporarily.
		isRefused := isConfigurationError(err) && w.catalog.getVersion() == 0 && w.catalog.getHighestPosition() == position{} && w.catalog.ReaderID == 0
		if isRefused || errors.Is(err, archive.ErrConditionalWriteIgnored) {
			return permanentError{err}
		} else if err != nil {
			return err
		}
		w.role = roleWriter
	}
	if w.isTailKnown {
		return nil
	}
	return w.readTail(ctx)
}

// readTail records the increments that an earlier writer or a failed write has stored, and sets w.end.
func (w *catalogWriter) readTail(ctx context.Context) error {
	source, last := w.newReadRepository(ctx), w.catalog.getLast()
	objects, err := source.listIncrements(last)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(objects, func(object archive.Object) bool { return object.Name != last.getIncrementName() }); index >= 0 {
		w.end = nil
		w.catalog.addListedIncrements(objects[index:])
	}
	if last = w.catalog.getLast(); w.end == nil && last != (position{}) {
		var increment *meridianv1.BackupIncrement
		if err = newMissingObjectError(last.getIncrementName()); len(objects) > 0 {
			increment, err = w.readListedIncrement(ctx, objects[len(objects)-1])
		}
		switch err = source.confirmDamage(err); {
		case isDamage(err):
			logDamage(w.logger, err)
		case err != nil:
			return err
		case increment.ClusterId != w.cluster.ClusterID:
			return w.cluster.verifyLocation(ClusterIdentity{ClusterID: increment.ClusterId})
		case increment.FormatVersion == minFormatVersion:
			w.logger.Warn("the last increment has format version 1, which cannot be continued: the backup has a gap until a new base is complete")
		case !increment.EndsChain && w.catalog.getHighestPosition() == last:
			w.end = getChainEnd(increment)
		}
		w.catalog.ReaderID = cmp.Or(w.catalog.ReaderID, increment.GetReaderId())
	}
	w.catalog.ReaderID, w.isTailKnown = cmp.Or(w.catalog.ReaderID, w.id), true
	return nil
}

// appendIncrement stores increment after w.end, or as the first of a new chain if that is nil, and reads it back.
func (w *catalogWriter) appendIncrement(increment *meridianv1.BackupIncrement) (sizeBytes int, _ error) {
	at := w.catalog.getLast().getNext()
	if w.end == nil {
		if w.reservedChain <= at.chain {
			w.reservedChain = w.catalog.getHighestPosition().chain + 1
		}
		at, w.catalog.ReservedChain = position{chain: w.reservedChain}, w.reservedChain
		if err := w.commit(); err != nil {
			return 0, err
		}
	}
	increment.ReaderId = w.catalog.ReaderID
	content, err := w.repository.writeIncrement(at, increment)
	if err != nil {
		w.isTailKnown = false
		return 0, err
	}
	added := newIncrementRecord(at, increment, content)
	if added.State, added.WriteTime = stateUnverified, time.Now(); w.repository.verifyContent(at.getIncrementName(), content) == nil {
		added.State, added.VerifyTime = stateVerified, added.WriteTime
	}
	w.catalog.addIncrement(added)
	w.end = getChainEnd(increment)
	return len(content), nil
}

func (w *catalogWriter) commit() error {
	w.commitTime = time.Now()
	if err := w.repository.writeCatalog(w.catalog); err != nil {
		return fmt.Errorf("store the catalog: %w", err)
	}
	return nil
}

// applyVerification is the report function of verifier.verifyRecords.
func (w *catalogWriter) applyVerification(verified record, damage error) {
	if !w.catalog.applyVerification(verified) {
		return
	}
	if w.commitTime = (time.Time{}); damage != nil && verified.State != stateCold {
		logDamage(w.logger, fmt.Errorf("%v: %w", verified, damage))
	}
}

func logDamage(logger *slog.Logger, damage error) {
	logger.Error("the location has lost an object: the times that need it cannot be restored, and a new base is taken if they include the present", "error", damage)
}
