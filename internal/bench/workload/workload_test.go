package workload

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func loadText(t *testing.T, text string) (*Workload, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "workload.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func mustLoad(t *testing.T, name string) *Workload {
	t.Helper()
	workload, err := Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func assertNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s is %g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestBuiltInWorkloadsAreValidAtEveryScale(t *testing.T) {
	for _, name := range ListNames() {
		for _, factor := range []float64{1, 0.01, 0.00001} {
			workload := mustLoad(t, strings.ToUpper(name))
			workload.Scale(factor)
			workload.SetDuration(5 * time.Second)
			if err := workload.Prepare(); err != nil {
				t.Errorf("%s at scale %g: %v", name, factor, err)
			}
		}
	}
}

func TestByteOrderMarkAndCRLFGiveTheSameWorkload(t *testing.T) {
	const text = "extends: peak\n\nrate: 5\nstreams:\n  peak:\n    mix: {loot: 1}\n"
	expected, err := loadText(t, text)
	if err != nil {
		t.Fatal(err)
	}
	actual, err := loadText(t, "\uFEFF"+strings.ReplaceAll(text, "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	actual.Name = expected.Name
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("workload %+v, expected %+v", actual, expected)
	}
	if stream := actual.Streams["peak"]; len(stream.Mix) != 1 || len(stream.ReadMix) != 7 || stream.Share != 1 {
		t.Errorf("stream %+v, expected its own mix and the inherited read mix and share", stream)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                               "empty",
		"extends: peek":                  `extends is "peek"`,
		"extends: peak\nRate: 5":         "line 2: field Rate not found",
		"extends: peak\nrate: -1":        "rate is -1",
		"extends: peak\n---\nrate: 1":    "more than one YAML document",
		"extends: peak\nduration: a day": "line 2",
		"extends: peak\nstreams: {peak: {mixx: {}}}":                                 "field mixx not found",
		"extends: peak\nstreams: {peak: {mix: {lot: 1}}}":                            `a key of streams.peak.mix is "lot"`,
		"extends: peak\nstreams: {peak: {mix: {sell: 1}}}":                           "needs actors whose stock",
		"extends: peak\nactions: {amount: {mean: 4}}":                                `line 2: unknown distribution field "mean"`,
		"extends: peak\nactions: {amount: {min: 4, max: 3}}":                         "actions.amount has min 4 and max 3",
		"extends: peak\nfaults: [{type: kill_nodes, target: x}]":                     `faults[0].target is "x"`,
		"extends: peak\nworld: {instances: 0100}":                                    "line 2: instances is 0100",
		"extends: peak\nrate: 0100":                                                  "line 2: rate is 0100",
		"extends: peak\nworld: {corporations: 2.500}":                                "line 2: corporations is 2.500",
		"extends: peak\nworld: {stored_items: 200.000}":                              "line 2: stored_items is 200.000",
		"extends: peak\nworld: {stored_items: 1.25e1}":                               "line 2: stored_items is 1.25e1",
		"extends: peak\nactions: {amount: 4.5}":                                      "line 2: amount is 4.5",
		"extends: peak\nactions: {amount: {min: 1, max: 010}}":                       "line 2: max is 010",
		"extends: peak\nfaults: [{instance_count: 1.5}]":                             "line 2: instance_count is 1.5",
		"extends: peak\nworld: {<<: {instances: 1.5}}":                               "line 2: instances is 1.5",
		"extends: peak\nstreams: {&name world: {rate: 1}}\n*name : {instances: 1.5}": "line 3: instances is 1.5",
		"extends: peak\nstreams: {Peak: null}":                                       "streams.Peak is null, but removes nothing",
	} {
		if _, err := loadText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("workload %q: error %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestCountActionsFollowsPhases(t *testing.T) {
	workload := mustLoad(t, "market-crash")
	workload.SetDuration(12 * time.Second)
	actionCount, activeTime := workload.CountActions(workload.Streams["sells"])
	if actionCount != 150_000 || activeTime != 6*time.Second {
		t.Errorf("%g sells in %v, expected 150000 in 6s", actionCount, activeTime)
	}
}

func TestWeightedSamplerFollowsWeights(t *testing.T) {
	const drawCount = 400_000
	weights := []float64{0, 5, 1, 0, 14}
	sampler, random := NewWeightedSampler(weights), rand.New(rand.NewPCG(1, 2))
	counts := make([]float64, len(weights))
	for range drawCount {
		counts[sampler.Draw(random)]++
	}
	for index, weight := range weights {
		assertNear(t, "a count", counts[index], drawCount*weight/20, 0.03)
	}
}

func TestPeakWorldHasTheSpecifiedShape(t *testing.T) {
	world := NewWorld(mustLoad(t, "peak"))
	assertNear(t, "the mean item count", 200e6/float64(world.PlayerCount), 60, 0.01)
	seatCount, playerCount, weight := 0, 0, 0.0
	for _, location := range world.Locations {
		seatCount += len(location.SeatWeights)
		playerCount += location.PlayerCount
		weight += location.Weight
	}
	if seatCount != 400_000 || playerCount != world.PlayerCount {
		t.Errorf("%d seats and %d players, expected 400000 and %d", seatCount, playerCount, world.PlayerCount)
	}
	assertNear(t, "the total weight", weight, 1, 1e-9)
	populationRatio := float64(len(world.Locations[0].SeatWeights)) / float64(len(world.Locations[9].SeatWeights))
	assertNear(t, "the population ratio of ranks 1 and 10", populationRatio, math.Pow(10, 0.7), 0.01)
	killSizes := world.Actions.Kill.ItemCount.quantiles
	if median, p99 := killSizes[quantileCount/2], killSizes[quantileCount*99/100]; median != 9 || p99 != 57 {
		t.Errorf("kill size median %d and p99 %d, expected 9 and 57", median, p99)
	}
}

func TestGeneratedAccountsAreDeterministicAndMatchTheParameters(t *testing.T) {
	workload := mustLoad(t, "peak")
	workload.Scale(0.002)
	world := NewWorld(workload)
	players, generator := world.ListSegments()[0], world.NewGenerator()
	expected := generator.Generate(players, 77).CloneVT()
	var itemCount, walletCount, attributeCount, nestedCount float64
	for index := range players.AccountCount {
		content := generator.Generate(players, players.FirstAccount+uint64(index))
		walletCount += float64(len(content.Wallets))
		for itemIndex, containerIndex := range content.Items.ContainerIndexes {
			itemCount++
			attributeCount += float64(min(1, content.Items.AttributeLengths[itemIndex]))
			if containerIndex != 0 && content.Items.ContainerIndexes[containerIndex-1] != 0 {
				nestedCount++
			}
		}
	}
	if actual := generator.Generate(players, 77); !actual.EqualVT(expected) {
		t.Errorf("account 77 is %v, expected %v", actual, expected)
	}
	assertNear(t, "the item count", itemCount, 400_000, 0.002)
	assertNear(t, "the wallet count", walletCount, 8000, 0)
	assertNear(t, "the fraction with attributes", attributeCount/itemCount, 0.1, 0.03)
	if nestedCount < itemCount/5 {
		t.Errorf("%g of %g items are in nested containers, expected at least a fifth", nestedCount, itemCount)
	}
}

func TestIncompleteWorkloadWithoutExtendsNamesTheCause(t *testing.T) {
	if _, err := loadText(t, "rate: 100\n"); err == nil || !strings.Contains(err.Error(), "extends: peak") || strings.Contains(err.Error(), "to -1") {
		t.Errorf("error %v, expected advice to extend peak", err)
	}
	if _, err := loadText(t, "extends: peak\nworld: {price: 0}\n"); err == nil || strings.Contains(err.Error(), "1 to -1") {
		t.Errorf("error %v, expected one without an empty range", err)
	}
}
