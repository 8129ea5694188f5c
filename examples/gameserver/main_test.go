package main

import (
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestInstanceMinesAndSellsOnEachRun(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	for range 2 {
		var output strings.Builder
		if err := runInstance(t.Context(), cluster.CredentialPath("instance"), &output); err != nil {
			t.Fatal(err)
		}
		if strings.Count(output.String(), "mined item") != miningTickCount || strings.Count(output.String(), "sold item") != 1 {
			t.Fatalf("output %q, expected %d mined items and 1 sale", output.String(), miningTickCount)
		}
	}
}
