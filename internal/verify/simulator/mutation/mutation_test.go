package mutation

import (
	"os"
	"path/filepath"
	"testing"
)

// A mutation that no longer matches its file would otherwise go unnoticed until the next full run.
func TestEveryMutationChangesItsFile(t *testing.T) {
	mutations, err := List()
	if err != nil || len(mutations) == 0 {
		t.Fatalf("%d mutations, error %v", len(mutations), err)
	}
	for _, m := range mutations {
		source, err := os.ReadFile(filepath.Join("..", "..", "..", "..", m.File))
		if err != nil {
			t.Fatal(err)
		}
		if mutated, err := m.Apply(string(source)); err != nil || mutated == string(source) {
			t.Errorf("update mutation %s in mutations.yaml: it does not change %s: %v", m.Name, m.File, err)
		}
	}
}

func TestApplyRefusesAmbiguousText(t *testing.T) {
	if _, err := (Mutation{Original: "return"}).Apply("return; return"); err == nil {
		t.Fatal("no error for text that occurs twice")
	}
}
