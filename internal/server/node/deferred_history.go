package node

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
)

// startDeferredFS wraps base, and fetches the history that a restore has left in its backup. Both last as long as the process,
// since a node that is stopping still answers queries.
func (p *process) startDeferredFS(base vfs.FS) *deferred.FS {
	ctx := context.Background()
	p.files = deferred.NewFS(ctx, base, func(location string) (deferred.ObjectReader, error) { return archive.OpenStore(ctx, location) })
	p.files.OnSyncFailure = p.fail
	// The data of a sandbox is deleted when it stops.
	if !p.config.isSandbox {
		directory := filepath.Join(p.config.DataDirectory, hostDirectoryName)
		if p.identity.Topology.GetSettings().GetRestore() != nil {
			p.files.FindPlaceholders(directory)
		}
		go p.files.FetchFiles(directory, p.logger)
	}
	return p.files
}
