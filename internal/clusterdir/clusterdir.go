// Package clusterdir defines the cluster directory: the credentials and client addresses that
// `meridian init` and `meridian dev` write, and that the other subcommands read by default.
package clusterdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	// DefaultPath is the cluster directory of a subcommand that is given none.
	DefaultPath = "meridian-data"
	// DefaultClientAddress is where a node serves clients unless it is told otherwise.
	DefaultClientAddress = "127.0.0.1:7400"

	addressesFileName = "addresses"
)

// GetCredentialPath returns the file in directory that holds the initial credential of role.
func GetCredentialPath(directory, role string) string {
	return filepath.Join(directory, role+".credential")
}

// WriteAddresses stores the nodes' client addresses in directory, one on each line.
func WriteAddresses(directory string, addresses []string) error {
	return os.WriteFile(filepath.Join(directory, addressesFileName), []byte(strings.Join(addresses, "\n")+"\n"), 0o600)
}

// ReadAddresses returns the addresses stored in directory, or DefaultClientAddress if it has none.
func ReadAddresses(directory string) ([]string, error) {
	data, err := os.ReadFile(filepath.Join(directory, addressesFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return []string{DefaultClientAddress}, nil
	}
	return strings.Fields(strings.TrimPrefix(string(data), "\ufeff")), err
}
