package acceptance

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// expectCommandOutput runs a meridian subcommand, and returns the submatches of pattern in its output.
func (s *scenario) expectCommandOutput(pattern string, arguments ...string) []string {
	s.Helper()
	output, err := exec.Command(clustertest.GetBinary(s), append(arguments, "--cluster-dir", s.cluster.Directory())...).CombinedOutput()
	submatches := regexp.MustCompile(pattern).FindStringSubmatch(string(output))
	if submatches == nil {
		s.Fatalf("meridian %v printed %q (%v), expected a match of %q", arguments, output, err, pattern)
	}
	return submatches
}

func testRevokedCredentialStaysRevoked(s *scenario) {
	location, path := s.createAccount(0).Account, filepath.Join(s.TempDir(), "zone.json")
	creation := []string{"credential", "create", "zone", "--role", "instance", "--locations", fmt.Sprint(location), "--output", path}
	s.waitUntilHealthy()
	id := s.expectCommandOutput(`Wrote credential (\d+)`, creation...)[1]
	s.expectCommandOutput("file exists", creation...)
	credentials, err := client.LoadCredentials(path)
	s.requireNoError(err)
	ledger, err := client.Dial(s.Context(), client.Options{Credentials: credentials})
	s.requireNoError(err)
	defer ledger.Close()
	if _, err := ledger.OpenSession(s.Context(), client.SessionOptions{Location: location + 1}); client.GetCode(err) != meridianv1.Code_CODE_PERMISSION_DENIED {
		s.Fatalf("session at another location: %v, expected CODE_PERMISSION_DENIED", err)
	}
	_, err = ledger.OpenSession(s.Context(), client.SessionOptions{Location: location})
	s.requireNoError(err)

	s.expectCommandOutput("Revoked", "credential", "revoke", id)
	s.waitUntil(func() error {
		if _, err := ledger.GetBalance(s.Context(), location, currency); client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
			return fmt.Errorf("read after revocation has code %v, expected CODE_UNAUTHENTICATED", client.GetCode(err))
		}
		return nil
	})
	s.crashAllNodes()
	s.waitUntilHealthy()
	s.expectCommandOutput(fmt.Sprintf(`%s +zone +instance +%d +revoked`, id, location), "credential", "list")
	for _, address := range s.cluster.Addresses() {
		credentials.Addresses = []string{address}
		if _, err := client.Dial(s.Context(), client.Options{Credentials: credentials}); client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
			s.Errorf("node %s after a restart: %v, expected CODE_UNAUTHENTICATED", address, err)
		}
	}
}
