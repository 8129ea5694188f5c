package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/dovetailforge/meridian/internal/base/textfile"
	"github.com/dovetailforge/meridian/workloads"
)

// ListNames returns the names of the built-in workloads.
func ListNames() []string {
	names, _ := fs.Glob(workloads.Files, "*.yaml") // The pattern is valid.
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, ".yaml")
	}
	return names
}

func readBuiltIn(name string) ([]byte, error) {
	return workloads.Files.ReadFile(strings.ToLower(name) + ".yaml")
}

// Load returns the built-in workload with that name, or else the workload in that file.
func Load(nameOrPath string) (*Workload, error) {
	content, err := readBuiltIn(nameOrPath)
	if err != nil {
		if content, err = textfile.ReadFile(nameOrPath); err != nil {
			return nil, fmt.Errorf("workload %q is neither one of %s nor a readable file: %w",
				nameOrPath, strings.Join(ListNames(), ", "), err)
		}
	}
	workload := &Workload{Name: nameOrPath}
	if err = workload.decode(content); err == nil {
		if err = workload.Prepare(); err != nil && workload.Extends == "" {
			firstError, _, _ := strings.Cut(err.Error(), "\n")
			err = fmt.Errorf("without extends it must set every field, but %s: add `extends: peak` to inherit the missing ones", firstError)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", nameOrPath, err)
	}
	return workload, nil
}

// decode applies the workload that content extends, and then content itself.
func (w *Workload) decode(content []byte) error {
	var header struct {
		Extends string `yaml:"extends"`
	}
	if err := yaml.Unmarshal(content, &header); err != nil {
		return err
	}
	if header.Extends != "" {
		base, err := readBuiltIn(header.Extends)
		if err != nil {
			return fmt.Errorf("extends is %q, expected one of %s", header.Extends, strings.Join(ListNames(), ", "))
		}
		if err := w.decode(base); err != nil {
			return err
		}
	}
	// A stream is decoded over a copy of the inherited stream of its name, except that a mix is
	// replaced whole. The YAML library would discard the inherited fields of a map's value.
	inherited := maps.Clone(w.Streams)
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(w); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return errors.New("the file has more than one YAML document")
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return err
	}
	if err := checkNumbers(&document, reflect.TypeFor[Workload](), ""); err != nil {
		return err
	}
	return w.mergeStreams(inherited, content)
}

// Streams maps names to streams. In a file, null removes an inherited stream.
type Streams map[string]*Stream

func (w *Workload) mergeStreams(inherited Streams, content []byte) error {
	var document struct {
		Streams map[string]yaml.Node `yaml:"streams"`
	}
	if err := yaml.Unmarshal(content, &document); err != nil {
		return err
	}
	for name, node := range document.Streams {
		own, base := w.Streams[name], inherited[name]
		switch {
		case own == nil && base == nil:
			return fmt.Errorf("streams.%s is null, but removes nothing: the inherited streams are %q", name, SortKeys(inherited))
		case own == nil:
			delete(w.Streams, name)
		case base != nil:
			if own.Mix != nil {
				base.Mix = nil
			}
			if own.ReadMix != nil {
				base.ReadMix = nil
			}
			if err := node.Decode(base); err != nil {
				return err
			}
			w.Streams[name] = base
		}
	}
	return nil
}

// Scale multiplies the population, the rates and the sizes of faults by factor.
func (w *Workload) Scale(factor float64) {
	// A count stays at or above floor, unless it was below it to begin with.
	scaleCount := func(count *int, floor int) {
		*count = max(int(math.Round(float64(*count)*factor)), min(*count, floor))
	}
	world := &w.World
	minPlayersPerInstance := min(50, world.OnlinePlayers/max(1, world.Instances))
	scaleCount(&world.Instances, 8)
	scaleCount(&world.OnlinePlayers, minPlayersPerInstance*world.Instances)
	scaleCount(&world.Commodities, 100)
	scaleCount(&world.Corporations, 10)
	w.ScaleStoredAccounts(factor)
	w.Rate *= factor
	w.Cluster.MemoryGiB *= factor
	for _, stream := range w.Streams {
		stream.Rate *= factor
	}
	for name, group := range w.ActorGroups {
		scaleCount(&group.Count, max(2, group.ServiceClients))
		w.ActorGroups[name] = group
	}
	for index := range w.Faults {
		scaleCount(&w.Faults[index].InstanceCount, 2)
		scaleCount(&w.Faults[index].ItemCount, 1)
	}
}

// ScaleStoredAccounts multiplies the stored items and wallets by factor.
func (w *Workload) ScaleStoredAccounts(factor float64) {
	w.World.StoredItems = int64(float64(w.World.StoredItems) * factor)
	w.World.StoredWallets = int64(float64(w.World.StoredWallets) * factor)
}

// SetDuration changes the run's duration. A shorter run compresses the phases and the fault schedule
// in proportion, so that it still contains all of them.
func (w *Workload) SetDuration(duration time.Duration) {
	factor := min(1, float64(duration)/float64(w.Duration))
	compress := func(value *time.Duration) { *value = time.Duration(float64(*value) * factor) }
	w.Duration = duration
	for _, stream := range w.Streams {
		for index := range stream.Phases {
			compress(&stream.Phases[index].At)
		}
	}
	for index := range w.Faults {
		compress(&w.Faults[index].At)
		compress(&w.Faults[index].Duration)
	}
}

// HasFault reports whether the schedule has a fault of one of faultTypes.
func (w *Workload) HasFault(faultTypes ...string) bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return slices.Contains(faultTypes, fault.Type) })
}
