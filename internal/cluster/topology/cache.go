package topology

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// cacheTickCount is the least number of ticks between two writes of the cache file, unless a credential is revoked or a merge starts.
const cacheTickCount = 10

// ReadCache returns the State that an Agent cached at path, or initial if that is missing, unusable or older. isLost
// reports a file that is damaged or belongs to another cluster.
func ReadCache(fs vfs.FS, path string, initial State, logger *slog.Logger) (_ State, isLost bool) {
	cached := &meridianv1.Topology{}
	payload, err := ReadFile(fs, path)
	if err == nil {
		err = cached.UnmarshalVT(payload)
	}
	if found, expected := cached.Settings.GetClusterId(), initial.Settings.GetClusterId(); err == nil && found != expected {
		err = fmt.Errorf("file %s belongs to cluster %q, expected %q", path, found, expected)
	}
	if found, expected := cached.Settings.GetFormationId(), initial.Settings.GetFormationId(); err == nil && found != expected {
		err = fmt.Errorf("file %s belongs to formation %q, expected %q", path, found, expected)
	}
	if err == nil {
		return initial.adopt(cached), false
	}
	if isLost = !errors.Is(err, os.ErrNotExist); isLost {
		logger.Warn("ignoring the cached topology", "error", err)
	}
	return initial, isLost
}

// cacheWriter writes the cache file on a queue of its own, so that a hung disk does not stop the Agent. Its fields
// belong to the Agent's queue.
type cacheWriter struct {
	agent *Agent
	queue platform.Queue
	// saved is the State in the file, and dueTick the earliest tick for the next write.
	saved     State
	dueTick   int64
	isWriting bool
}

// handleChanges saves a revocation or a started merge without delay.
func (w *cacheWriter) handleChanges(changes *meridianv1.Topology) {
	hasRevocation := slices.ContainsFunc(changes.Credentials, func(record *meridianv1.CredentialRecord) bool { return record.Credential.GetRevoked() })
	if hasRevocation || (State{changes}).hasStartedMerge() {
		w.dueTick = 0
		w.saveIfDue()
	}
}

// hasSavedMerge reports whether the file has the started merge mergeID.
func (w *cacheWriter) hasSavedMerge(mergeID uint64) bool {
	return w.saved.Topology != nil && w.saved.hasStartedMerge() && w.saved.findMergingShard().Merge.Id == mergeID
}

// hasUnsavedState is false while the cache is lost: the damaged file is the record of that for the next process.
func (w *cacheWriter) hasUnsavedState() bool {
	return w.agent.State() != w.saved && w.agent.GetFreshness() != FreshnessLost
}

func (w *cacheWriter) saveIfDue() {
	a := w.agent
	if w.isWriting || a.tick < w.dueTick || !w.hasUnsavedState() {
		return
	}
	state := a.State()
	w.isWriting, w.dueTick = true, a.tick+cacheTickCount
	w.queue.Post(func() {
		isSaved := w.writeState(state)
		a.queue.Post(func() {
			if w.isWriting = false; isSaved {
				w.saved = state
			}
			w.saveIfDue()
		})
	})
}

func (w *cacheWriter) writeState(state State) (isSaved bool) {
	options := &w.agent.options
	err := WriteFile(options.FS, options.CachePath, encodeMessage(state))
	if errors.Is(err, ErrSyncFailed) {
		options.Runtime.Fatal(fmt.Errorf("cache the topology: %w", err))
	} else if err != nil {
		options.Logger.Warn("cannot cache the topology", "path", options.CachePath, "error", err)
	}
	return err == nil
}

// close saves the State, and calls done on the writer's queue.
func (w *cacheWriter) close(done func()) {
	state, isUnsaved := w.agent.State(), w.hasUnsavedState()
	w.queue.Post(func() {
		if isUnsaved {
			w.writeState(state)
		}
		w.queue.Close()
		done()
	})
}
