package dial

import (
	"slices"
	"testing"
)

func TestRotationAdvancesOnlyAfterAFailure(t *testing.T) {
	const address = "ledger.test:1"
	targets := []string{"127.0.0.1:1", "[::1]:1", "127.0.0.2:1"}
	var rotation Rotation
	rotation.ReportFailure(address)
	for failureCount := range len(targets) + 1 {
		expected := slices.Concat(targets[failureCount:], targets[:failureCount])
		for range 2 {
			if ordered := rotation.orderTargets(address, targets); !slices.Equal(ordered, expected) {
				t.Fatalf("the order after %d failures is %v, expected %v", failureCount, ordered, expected)
			}
			rotation.recordConnection(address, expected[0])
			rotation.ReportFailure("other.test:1")
		}
		rotation.ReportFailure(address)
	}
}
