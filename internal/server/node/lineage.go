package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/durable"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/lineage"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/cluster/transport"
)

const (
	lineagesFileName = "lineages"
	// supersededFileName names a lineage of the directory that another process has superseded.
	supersededFileName = "superseded"
	// addressLookupTimeout limits the question to other nodes about this node's present address.
	addressLookupTimeout = time.Second
)

// openLineage opens the position file, and continues the node's lineage if that file vouches for the directory.
// Otherwise the directory may be a copy, and gets a new lineage unless the node is running elsewhere.
func (p *process) openLineage(ctx context.Context, options transport.Options) (err error) {
	directory := p.config.DataDirectory
	if p.lineages, err = lineage.Open(vfs.Default, filepath.Join(directory, lineagesFileName), options.NodeID, p.runtime, p.logger); err != nil {
		return err
	}
	markPath := filepath.Join(directory, supersededFileName)
	if mark, err := os.ReadFile(markPath); err == nil && string(mark) == p.formatLineage() {
		return p.describeSupersession(markPath)
	}
	var positionError error
	p.positions, positionError = acquireLock(ctx, func() (*replica.SharedPositionStore, error) {
		return replica.OpenSharedPositionStore(directory, p.authority.ClusterID(), options.NodeID)
	})
	if positionError == nil {
		p.logger.Info("keeping the log position in shared memory", "position_file", p.positions.Path)
		recorded := p.positions.GetLineage()
		if recorded != 0 && recorded == p.lineages.GetCurrent(options.NodeID) {
			if p.positions.IsSuperseded() {
				return p.recordSupersession()
			}
			return nil
		}
	}
	addresses, err := p.findDeclaredAddresses(ctx)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		if transport.IsNodeRunning(ctx, options, address) {
			return fmt.Errorf("node %d is already running at %s, so %s is a copy of its data directory: to add a node, start it with --join and an empty directory",
				options.NodeID, address, directory)
		}
	}
	if ctx.Err() != nil {
		// An interrupted probe does not show that the node runs nowhere else.
		return ctx.Err()
	}
	if errors.Is(positionError, replica.ErrPositionInUse) {
		return fmt.Errorf("node %d is already running on this machine, from a copy of %s: %w", options.NodeID, directory, positionError)
	}
	if started := p.lineages.StartLineage(); positionError == nil {
		p.positions.StartLineage(started)
	} else {
		p.logger.Warn("no shared memory: after each restart the replicas will wait for their peers", "error", positionError)
	}
	select {
	case err := <-p.failures:
		return err
	default:
		return nil
	}
}

// findDeclaredAddresses returns the node's peer address in the cached topology, and in any newer one that other nodes have.
// It also applies their keys: a running original may present a certificate of a rotation that this directory has missed.
func (p *process) findDeclaredAddresses(ctx context.Context) (addresses []string, err error) {
	var mutex sync.Mutex
	addAddress := func(records *meridianv1.Topology) {
		mutex.Lock()
		defer mutex.Unlock()
		err = errors.Join(err, p.authority.ApplyState(p.cached.SelectAuthority(records)))
		address := topology.State{Topology: records}.FindNode(p.identity.Node).GetLocation().GetPeerAddress()
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	addAddress(p.cached.Topology)
	if p.hasJoined {
		return addresses, err
	}
	request := &meridianv1.PeerAddresses{TopologyVersion: p.cached.Version}
	p.newSeedLookup().askSeeds(ctx, p.listContacts(p.cached), request, addressLookupTimeout, func(_ string, response *meridianv1.PeerAddresses) {
		if response.TopologyChanges != nil {
			addAddress(response.TopologyChanges)
		}
	})
	return addresses, err
}

// handleSupersession stops the node, and keeps it from starting again.
func (p *process) handleSupersession(peer platform.NodeID) {
	p.fail(fmt.Errorf("node %d refused this process: %w", peer, p.recordSupersession()))
}

// recordSupersession marks the data directory, or the position file if that fails, and returns the error that ends the process.
func (p *process) recordSupersession() error {
	path := filepath.Join(p.config.DataDirectory, supersededFileName)
	if p.positions != nil {
		p.positions.MarkSuperseded()
	}
	err := durable.WriteFile(path, []byte(p.formatLineage()))
	switch {
	case p.positions == nil:
	case err != nil:
		path = p.positions.Path
	default:
		// Once the operator has deleted the file, the directory must start a new lineage.
		p.positions.EndLineage()
	}
	return errors.Join(p.describeSupersession(path), err)
}

func (p *process) formatLineage() string {
	return fmt.Sprintf("%016x\n", p.lineages.GetCurrent(platform.NodeID(p.identity.Node)))
}

func (p *process) describeSupersession(markPath string) error {
	return fmt.Errorf("another process has taken over node %d, from a copy of %s: to run the node from this directory again, stop that process and delete %s",
		p.identity.Node, p.config.DataDirectory, markPath)
}
