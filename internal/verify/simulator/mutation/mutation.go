// Package mutation plants bugs in the production code, to show that the simulator's checks catch them.
// It builds with the go command's -overlay flag, so the source tree never contains a bug or a switch for one.
package mutation

import (
	"context"
	_ "embed" // For mutations.yaml.
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/dovetailforge/meridian/internal/verify/simulator"
)

//go:embed mutations.yaml
var mutationsYAML []byte

// Mutation is one planted bug: a replacement of text in one source file.
type Mutation struct {
	Name string
	// Target is the simulation that must catch the bug.
	Target simulator.Target
	// File is relative to the root of the module. It must contain Original exactly once.
	File              string
	Original, Mutated string
	// ExpectedViolation is part of the violation that counts as catching the bug. Any other failure, such
	// as one of liveness, does not show that the check of the broken promise works.
	ExpectedViolation string `yaml:"expected_violation"`
	// Test, if not empty, names a Go test that fails with the bug.
	Test string
	// TestPackage is the directory of Test, if that is not the directory of File.
	TestPackage string `yaml:"test_package"`
}

// List returns all mutations.
func List() ([]Mutation, error) {
	var mutations []Mutation
	err := yaml.Unmarshal(mutationsYAML, &mutations)
	return mutations, err
}

// Apply returns source, the content of m.File, with the bug.
func (m Mutation) Apply(source string) (string, error) {
	if count := strings.Count(source, m.Original); count != 1 {
		return "", fmt.Errorf("mutation %s: %s contains %q %d times, expected once", m.Name, m.File, m.Original, count)
	}
	return strings.Replace(source, m.Original, m.Mutated, 1), nil
}

// WriteOverlay writes to outputDirectory the argument of the go command's -overlay flag that plants the bug in the
// module at moduleDirectory, and returns its path.
func (m Mutation) WriteOverlay(moduleDirectory, outputDirectory string) (string, error) {
	sourcePath := filepath.Join(moduleDirectory, m.File)
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return "", err
	}
	mutated, err := m.Apply(string(source))
	if err != nil {
		return "", err
	}
	mutatedPath, overlayPath := filepath.Join(outputDirectory, "mutated.go"), filepath.Join(outputDirectory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	return overlayPath, errors.Join(err, os.WriteFile(mutatedPath, []byte(mutated), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

// ExpectTestFailure runs m.Test in packages with the bug, and returns an error unless it fails.
func (m Mutation) ExpectTestFailure(ctx context.Context, moduleDirectory, outputDirectory string, packages ...string) error {
	overlayPath, err := m.WriteOverlay(moduleDirectory, outputDirectory)
	if err != nil {
		return err
	}
	test := exec.CommandContext(ctx, "go", append([]string{"test", "-vet=off", "-overlay", overlayPath, "-run", "^" + m.Test + "$"}, packages...)...)
	test.Dir = moduleDirectory
	if output, _ := test.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+m.Test) {
		return fmt.Errorf("mutation %s: %s did not fail:\n%s", m.Name, m.Test, output)
	}
	return nil
}

// BuildSimulator builds the simulator command of the module at moduleDirectory with the bug, and returns
// the path of the executable. It writes only to outputDirectory and the build cache.
func (m Mutation) BuildSimulator(ctx context.Context, moduleDirectory, outputDirectory string) (string, error) {
	overlayPath, err := m.WriteOverlay(moduleDirectory, outputDirectory)
	if err != nil {
		return "", err
	}
	executable := filepath.Join(outputDirectory, "simulator")
	build := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", executable, "./cmd/simulator")
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("mutation %s: go build: %w\n%s", m.Name, err, output)
	}
	return executable, nil
}
