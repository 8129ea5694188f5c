package overload

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/dovetailforge/meridian/internal/verify/simulator/mutation"
)

var runsMutations = flag.Bool("mutate", false, "build with each rule of testdata/mutations.yaml disabled, and expect its test to fail")

// Without -mutate, it checks only that each mutation still matches its file.
func TestDisabledRuleFailsItsTest(t *testing.T) {
	var rules []mutation.Mutation
	moduleDirectory, err := filepath.Abs("../../../..")
	if err != nil {
		t.Fatal(err)
	}
	if encoded, err := os.ReadFile("testdata/mutations.yaml"); err != nil || yaml.Unmarshal(encoded, &rules) != nil || len(rules) == 0 {
		t.Fatalf("%d rules in testdata/mutations.yaml, error %v", len(rules), err)
	}
	for _, rule := range rules {
		t.Run(rule.Name, func(t *testing.T) {
			t.Parallel()
			if _, err := rule.WriteOverlay(moduleDirectory, t.TempDir()); err != nil {
				t.Fatal(err)
			}
			if !*runsMutations {
				return
			}
			packages := []string{"./internal/server/admission", "./internal/server/gateway", "./internal/verify/simulator/overload", "./internal/base/reservation"}
			if err := rule.ExpectTestFailure(t.Context(), moduleDirectory, t.TempDir(), packages...); err != nil {
				t.Error(err)
			}
		})
	}
}
