package main

import (
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestGameRunsEachJobOnEachRun(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	for runIndex, servicePath := range []string{"", cluster.CredentialPath("service"), cluster.CredentialPath("service")} {
		var output strings.Builder
		if err := runGame(t.Context(), cluster.CredentialPath("instance"), servicePath, &output); err != nil {
			t.Fatal(err)
		}
		serviceJobCount := min(len(servicePath), 1)
		for text, expectedCount := range map[string]int{
			"mined item": miningCycleCount, "sold item": 1, "destroyed ship": 1, "repaired ship": serviceJobCount, "accepted exchange": serviceJobCount,
			"delivered the package": serviceJobCount, "built a ship": serviceJobCount, "charged back": serviceJobCount,
			"notification: order": 1, "before this login: order": min(runIndex, 1), `at "station 4" traded 20 units at 10, with a fee of 2`: 1 + min(runIndex, 1),
		} {
			if count := strings.Count(output.String(), text); count != expectedCount {
				t.Errorf("output %q has %q %d times, expected %d", output.String(), text, count, expectedCount)
			}
		}
	}
}
