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
	instance, service, operator := cluster.CredentialPath("instance"), cluster.CredentialPath("service"), cluster.CredentialPath("operator")
	for _, paths := range []credentialPaths{{instance, "", ""}, {instance, service, ""}, {instance, service, operator}, {instance, service, operator}} {
		var output strings.Builder
		if err := runGame(t.Context(), paths, &output); err != nil {
			t.Fatal(err)
		}
		t.Log(output.String())
		serviceCount, operatorCount := min(len(paths.service), 1), min(len(paths.operator), 1)
		for text, expectedCount := range map[string]int{
			"mined item": miningCycleCount, "sold item": 1, "destroyed ship": 1, "moved and renamed stack": 1,
			"bought all 100 units for 300": 1, "received 100 units in container": 1, "the hangar holds 100 units": 1,

			"for a broker fee of 0": 1 - operatorCount, "at station=7 traded 100 units at 3, with a fee of 3": 1 - operatorCount,
			"for a broker fee of 3": operatorCount, "at station=7 traded 100 units at 3, with a fee of 6": operatorCount,

			"repaired ship": serviceCount, "accepted exchange": serviceCount, "delivered the package": serviceCount, "built a ship": serviceCount,
			"received 50 of currency 2 from a gift": serviceCount, "charged back": serviceCount,

			"the scope refused": operatorCount, "disconnected account 1002": operatorCount, "to 3 stacks, and confiscated 1 from": operatorCount,
		} {
			if count := strings.Count(output.String(), text); count != expectedCount {
				t.Errorf("the output with %+v has %q %d times, expected %d", paths, text, count, expectedCount)
			}
		}
	}
}
