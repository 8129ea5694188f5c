package node

import (
	"context"

	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// openArchiver runs before the node joins, so that a wrong flag registers no node. The archive's calls end with ctx until
// detachArchiver, and then with stopArchiver.
func (p *process) openArchiver(ctx context.Context) error {
	identity, err := readIdentity(p.config.DataDirectory)
	if err != nil {
		return err
	}
	config := p.config.Archive
	config.DataDirectory, config.NodeState = p.config.DataDirectory, archive.NodeRestarting
	if identity == nil {
		config.NodeState = archive.NodeJoining
	} else if (topology.State{Topology: identity.Topology}).IsUnformed() && !p.hasCoreFiles() {
		config.NodeState = archive.NodeUnformed
	}
	archiveContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	p.stopArchiver, p.detachArchiver = stop, context.AfterFunc(ctx, stop)
	p.archiver, err = archive.Open(archiveContext, config, p.config.Logger)
	return err
}
