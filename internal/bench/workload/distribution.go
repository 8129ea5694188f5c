package workload

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"

	"go.yaml.in/yaml/v3"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

// quantileCount is the resolution of a log-normal distribution. It is a power of two.
const quantileCount = 4096

// Distribution is a distribution of integers from Min to Max: log-normal if Median is set, and
// uniform otherwise. In YAML, a plain integer is a constant.
type Distribution struct {
	Min, Max, Median, P99 int64
	// quantiles tabulates a log-normal distribution, so that a draw is one array access.
	quantiles []int64
}

// UnmarshalYAML replaces the whole distribution, so that no inherited field remains.
func (d *Distribution) UnmarshalYAML(node *yaml.Node) error {
	*d = Distribution{}
	if node.Kind == yaml.ScalarNode {
		err := node.Decode(&d.Min)
		d.Max = d.Min
		return err
	}
	var values map[string]int64
	if err := node.Decode(&values); err != nil {
		return err
	}
	fields := map[string]*int64{"min": &d.Min, "max": &d.Max, "median": &d.Median, "p99": &d.P99}
	for _, name := range SortKeys(values) {
		if fields[name] == nil {
			return fmt.Errorf("line %d: unknown distribution field %q, expected min, max, median or p99", node.Line, name)
		}
		*fields[name] = values[name]
	}
	return nil
}

// prepare checks that the distribution lies within [lowest, highest] and tabulates it.
func (d *Distribution) prepare(lowest, highest int64) error {
	if d.Min < lowest || d.Max > highest || d.Min > d.Max {
		return fmt.Errorf("min %d and max %d, expected %d <= min <= max <= %d", d.Min, d.Max, lowest, highest)
	}
	if d.Median == 0 && d.P99 == 0 {
		return nil
	}
	if d.Median <= 0 || d.P99 < d.Median {
		return fmt.Errorf("median %d and p99 %d, expected 0 < median <= p99", d.Median, d.P99)
	}
	computeScore := func(probability float64) float64 { return math.Sqrt2 * math.Erfinv(2*probability-1) }
	sigma := math.Log(float64(d.P99)/float64(d.Median)) / computeScore(0.99)
	d.quantiles = make([]int64, quantileCount)
	for index := range d.quantiles {
		value := float64(d.Median) * math.Exp(sigma*computeScore((float64(index)+0.5)/quantileCount))
		d.quantiles[index] = int64(min(max(math.Round(value), float64(d.Min)), float64(d.Max)))
	}
	return nil
}

// findQuantile returns the value at the cumulative probability fraction / 2^64.
func (d *Distribution) findQuantile(fraction uint64) int64 {
	if d.quantiles != nil {
		return d.quantiles[fraction/(1<<64/quantileCount)]
	}
	offset, _ := bits.Mul64(fraction, uint64(d.Max-d.Min+1))
	return d.Min + int64(offset)
}

// GetMedian returns the value that half of the draws exceed.
func (d *Distribution) GetMedian() int64 { return d.findQuantile(1 << 63) }

// Draw returns a random value.
func (d *Distribution) Draw(random *rand.Rand) int64 { return d.findQuantile(random.Uint64()) }

// WeightedSampler draws indexes in proportion to their weights in O(1), by Walker's alias method.
type WeightedSampler struct{ columns []aliasColumn }

// aliasColumn yields its own index with the probability threshold / 2^32, and otherwise alias.
type aliasColumn struct{ threshold, alias uint32 }

// NewWeightedSampler returns a sampler for weights, which must have a positive sum.
func NewWeightedSampler(weights []float64) *WeightedSampler {
	total := sumWeights(weights)
	columns := make([]aliasColumn, len(weights))
	heights := make([]float64, len(weights))
	var short, tall []uint32
	classify := func(index uint32) {
		if heights[index] < 1 {
			short = append(short, index)
		} else {
			tall = append(tall, index)
		}
	}
	for index, weight := range weights {
		heights[index] = weight * float64(len(weights)) / total
		columns[index].alias = uint32(index)
		classify(uint32(index))
	}
	for len(short) > 0 && len(tall) > 0 {
		receiver, donor := short[len(short)-1], tall[len(tall)-1]
		short, tall = short[:len(short)-1], tall[:len(tall)-1]
		columns[receiver] = aliasColumn{uint32(heights[receiver] * math.MaxUint32), donor}
		heights[donor] -= 1 - heights[receiver]
		classify(donor)
	}
	return &WeightedSampler{columns}
}

// Draw returns a random index.
func (s *WeightedSampler) Draw(random *rand.Rand) int { return s.findIndex(random.Uint64()) }

// DrawAll fills indexes with independent draws, whose cache misses overlap.
func (s *WeightedSampler) DrawAll(random *rand.Rand, indexes []uint64) {
	for position := range indexes {
		indexes[position] = random.Uint64()
		cpucache.Prefetch(&s.columns[s.findColumn(indexes[position])])
	}
	for position, value := range indexes {
		indexes[position] = uint64(s.findIndex(value))
	}
}

func (s *WeightedSampler) findColumn(value uint64) uint64 {
	return (value >> 32) * uint64(len(s.columns)) >> 32
}

func (s *WeightedSampler) findIndex(value uint64) int {
	index := s.findColumn(value)
	if column := s.columns[index]; uint32(value) >= column.threshold {
		return int(column.alias)
	}
	return int(index)
}

// computeZipfWeights returns the weights of the ranks 1 to count, normalized to a sum of 1.
func computeZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
	}
	total := sumWeights(weights)
	for index := range weights {
		weights[index] /= total
	}
	return weights
}

func sumWeights(weights []float64) (total float64) {
	for _, weight := range weights {
		total += weight
	}
	return total
}
