package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/base/durable"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
)

// InitOptions describes a new cluster.
type InitOptions struct {
	// DataDirectory is that of the first node. It must be empty or not exist.
	DataDirectory string
	// ClusterDirectory receives the credentials files and the join token.
	ClusterDirectory string
	// Addresses is written to the credentials files.
	Addresses                           []string
	NodeCount, ShardCount, ReplicaCount uint32
	// JoinTokenLifetime is 0 for a token that never expires.
	JoinTokenLifetime time.Duration
	// Restore, if it is not nil, is the backup from which the shards start.
	Restore *meridianv1.RestoreSource
	// OldCredentials is those of the backup. The valid ones are issued anew, with the same names and scopes.
	OldCredentials []*meridianv1.Credential
	isSandbox      bool
}

// Init creates a cluster's secrets, its credentials and the data directory of its first node, and returns
// the cluster's ID. It uses no network. The shards start once NodeCount nodes are running.
func Init(options InitOptions) (clusterID string, err error) {
	authority, err := auth.NewAuthority()
	if err != nil {
		return "", err
	}
	// Every node would otherwise fail at its start.
	if _, err := authority.IssueNodeIdentity(firstNodeID, options.Addresses...); err != nil {
		return "", err
	}
	files, credentials, err := issueInitialCredentials(authority, options)
	if err != nil {
		return "", err
	}
	state, err := topology.NewUnformedState(&meridianv1.ClusterSettings{
		ClusterId: authority.ClusterID(), ReplicaCount: options.ReplicaCount, InitialNodeCount: options.NodeCount, InitialShardCount: options.ShardCount,
		Restore: options.Restore, Sandbox: options.isSandbox, ClientAddresses: options.Addresses,
	}, credentials)
	if err != nil {
		return "", err
	}
	if err := PrepareInitDirectories(options); err != nil {
		return "", err
	}
	identity := &meridianv1.NodeIdentity{Node: firstNodeID, Topology: state.Topology, Seeds: options.Addresses}
	if identity.Authority, err = authority.Encode(); err != nil {
		return "", err
	}
	if err := errors.Join(files(), writeIdentity(options.DataDirectory, identity)); err != nil {
		return "", err
	}
	markInitialized(options.DataDirectory, authority.ClusterID())
	return authority.ClusterID(), nil
}

// issueInitialCredentials returns a credential for each role, and a function that writes their files.
func issueInitialCredentials(authority *auth.Authority, options InitOptions) (writeFiles func() error, credentials []*meridianv1.Credential, err error) {
	var writes []func() error
	for _, name := range clusterdir.Roles {
		credential := &meridianv1.Credential{Name: name, Role: meridianv1.Role(meridianv1.Role_value["ROLE_"+strings.ToUpper(name)])}
		if credential.Role == meridianv1.Role_ROLE_INSTANCE {
			credential.Locations = auth.AllLocations()
		}
		credentials = append(credentials, credential)
	}
	now := authority.GetTime()
	restored := selectRestoredCredentials(options.OldCredentials, credentials, now)
	for _, credential := range credentials {
		file, err := authority.RestoreCredentials(credential, options.Addresses)
		if err != nil {
			return nil, nil, err
		}
		writes = append(writes, func() error {
			return file.Save(clusterdir.GetCredentialPath(options.ClusterDirectory, credential.Name))
		})
	}
	credentials = append(credentials, selectInvalidCredentials(options.OldCredentials, now)...)
	for name, credential := range restored {
		file, err := authority.RestoreCredentials(credential, options.Addresses)
		if err != nil {
			return nil, nil, fmt.Errorf("restore credential %q: %w", name, err)
		}
		directory := clusterdir.GetRestoredCredentialDirectory(options.ClusterDirectory)
		credentials = append(credentials, credential)
		writes = append(writes, func() error {
			return errors.Join(durable.CreateDirectory(directory), file.Save(clusterdir.GetCredentialPath(directory, name)))
		})
	}
	token, credential, err := issueJoinToken(authority, options.JoinTokenLifetime)
	return func() error {
		// A restore may write a file for each of 100,000 instances, whose syncs the file system can combine.
		const concurrentWriteCount = 64
		var group errgroup.Group
		group.SetLimit(concurrentWriteCount)
		for _, write := range writes {
			group.Go(write)
		}
		return errors.Join(durable.WriteFile(clusterdir.GetJoinTokenPath(options.ClusterDirectory), []byte(token+"\n")), group.Wait())
	}, append(credentials, credential), err
}

// issueJoinToken also returns the token's credential, so that it can be listed and revoked.
func issueJoinToken(authority *auth.Authority, lifetime time.Duration) (string, *meridianv1.Credential, error) {
	credential := &meridianv1.Credential{Name: "join", Role: meridianv1.Role_ROLE_JOIN}
	if lifetime != 0 {
		credential.ExpireTime = authority.GetTime().Add(lifetime).UnixNano()
	}
	token, err := authority.IssueToken(credential)
	if err == nil {
		token, err = auth.FormatJoinToken(authority.CertificatePEM(), token)
	}
	return token, credential, err
}

// issueRequestedJoinToken is issueJoinToken for an operator's request. It returns a gRPC status error for an invalid one.
func issueRequestedJoinToken(authority *auth.Authority, request *meridianv1.CreateJoinTokenRequest) (string, *meridianv1.Credential, error) {
	if request.LifetimeSeconds == 0 {
		return "", nil, status.Error(codes.InvalidArgument, "lifetime_seconds is 0, expected at least 1")
	}
	return issueJoinToken(authority, time.Duration(request.LifetimeSeconds)*time.Second)
}

// PrepareInitDirectories creates the directories of Init, or reports why Init would refuse them.
func PrepareInitDirectories(options InitOptions) error {
	operatorPath := clusterdir.GetCredentialPath(options.ClusterDirectory, "operator")
	if _, err := os.Stat(operatorPath); err == nil {
		return fmt.Errorf("%s exists: the cluster directory belongs to another cluster", operatorPath)
	}
	if err := directories.RequireEmpty(options.DataDirectory, lockFileName, joinNonceFileName); err != nil {
		return fmt.Errorf("data directory: %w", err)
	}
	return errors.Join(durable.CreateDirectory(options.ClusterDirectory), durable.CreateDirectory(options.DataDirectory))
}

func writeIdentity(dataDirectory string, identity *meridianv1.NodeIdentity) error {
	encoded, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	// The identity holds the cluster's root secret.
	if err := os.Chmod(dataDirectory, 0o700); err != nil {
		return err
	}
	return topology.WriteFile(vfs.Default, filepath.Join(dataDirectory, clusterdir.IdentityFileName), encoded)
}

// readIdentity returns nil if the data directory is that of a new node.
func readIdentity(dataDirectory string) (*meridianv1.NodeIdentity, error) {
	encoded, err := topology.ReadFile(vfs.Default, filepath.Join(dataDirectory, clusterdir.IdentityFileName))
	identity := &meridianv1.NodeIdentity{}
	if err == nil {
		err = identity.UnmarshalVT(encoded)
	} else if _, hostError := os.Stat(filepath.Join(dataDirectory, hostDirectoryName)); errors.Is(err, fs.ErrNotExist) && hostError != nil {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the node's identity: %w; move %s aside and start the node with --join to rebuild it", err, dataDirectory)
	}
	return identity, nil
}
