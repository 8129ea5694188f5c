// Package clusterdir names the files that `meridian init` and `meridian dev` write, and that the other
// subcommands read by default.
package clusterdir

import "path/filepath"

const (
	// DefaultPath is the cluster directory of a subcommand that is given none.
	DefaultPath = "meridian-data"
	// DefaultClientAddress is where a node serves clients unless it is told otherwise.
	DefaultClientAddress = "127.0.0.1:7400"
	// IdentityFileName is the file that a node's data directory has once the node belongs to a cluster.
	IdentityFileName = "identity"
)

// Roles lists the roles for which a cluster directory has a credentials file.
var Roles = []string{"operator", "service", "instance", "reader"}

// GetCredentialPath returns the credentials file of role in directory.
func GetCredentialPath(directory, role string) string { return filepath.Join(directory, role+".json") }

// GetJoinTokenPath returns the file in directory that holds the first join token.
func GetJoinTokenPath(directory string) string { return filepath.Join(directory, "join-token") }

// GetRestoredCredentialDirectory returns the subdirectory of directory in which a restore writes the backup's other credentials.
func GetRestoredCredentialDirectory(directory string) string {
	return filepath.Join(directory, "restored-credentials")
}
