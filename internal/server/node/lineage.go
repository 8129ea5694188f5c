package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/lineage"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
)

const lineagesFileName = "lineages"

// openLineage opens the position file, and continues the node's lineage if that file vouches for the directory.
// Otherwise the directory may be a copy, and gets a new lineage unless the node is running elsewhere.
func (p *process) openLineage(ctx context.Context, options transport.Options) (err error) {
	directory := p.config.DataDirectory
	if p.lineages, err = lineage.Open(vfs.Default, filepath.Join(directory, lineagesFileName), options.NodeID, p.logger); err != nil {
		return err
	}
	var positionError error
	p.positions, positionError = acquireLock(ctx, func() (*replica.SharedPositionStore, error) {
		return replica.OpenSharedPositionStore(directory, p.authority.ClusterID(), options.NodeID)
	})
	if positionError == nil {
		p.logger.Info("keeping the log position in shared memory", "position_file", p.positions.Path)
		if recorded := p.positions.GetLineage(); recorded != 0 && recorded == p.lineages.GetCurrent(options.NodeID) {
			if p.positions.IsSuperseded() {
				return p.describeSupersession()
			}
			return nil
		}
	}
	if p.declaredPeerAddress != "" && transport.IsNodeRunning(ctx, options, p.declaredPeerAddress) {
		return fmt.Errorf("node %d is already running at %s, so %s is a copy of its data directory: to add a node, start it with --join and an empty directory",
			options.NodeID, p.declaredPeerAddress, directory)
	}
	if errors.Is(positionError, replica.ErrPositionInUse) {
		return fmt.Errorf("node %d is already running on this machine, from a copy of %s: %w", options.NodeID, directory, positionError)
	}
	if started := p.lineages.StartLineage(); positionError == nil {
		p.positions.StartLineage(started)
	} else {
		p.logger.Warn("no shared memory: after each restart the replicas will wait for their peers", "error", positionError)
	}
	return nil
}

// handleSupersession stops the node, and keeps it from starting again in the same lineage.
func (p *process) handleSupersession(peer platform.NodeID) {
	if p.positions != nil {
		p.positions.MarkSuperseded()
	}
	p.fail(fmt.Errorf("node %d refused this process: %w", peer, p.describeSupersession()))
}

func (p *process) describeSupersession() error {
	advice := "stop that process"
	if p.positions != nil {
		advice += " and delete " + p.positions.Path
	}
	return fmt.Errorf("another process has taken over node %d, from a copy of %s: to run the node from this directory again, %s",
		p.identity.Node, p.config.DataDirectory, advice)
}
