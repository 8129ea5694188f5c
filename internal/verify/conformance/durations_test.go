package conformance

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const manualPath = "../../../docs/sdk.md"

// documentedDuration is a row of the manual's table of durations, which is the only statement of their values.
type documentedDuration struct {
	minValue, maxValue float64
	unit               string
}

// sample is one measurement of a duration.
type sample struct {
	duration time.Duration
	// unit is the length of the row's unit, if that is no unit of time. factor is the expected multiple of the row's value, by default 1.
	unit   time.Duration
	factor float64
}

// durationCheck measures one row. All samples of a trial must agree with it.
type durationCheck struct {
	measure      func(t *testing.T, tested sdk) []sample
	needsRouting bool
}

func readDocumentedDurations(t *testing.T) map[string]documentedDuration {
	manual, err := os.ReadFile(manualPath)
	requireNoError(t, err)
	_, section, _ := strings.Cut(string(manual), "\n## Durations\n")
	section, _, _ = strings.Cut(section, "\n## ")
	parseNumber := func(text string) float64 {
		number, isValid := new(big.Rat).SetString(text)
		if !isValid {
			t.Fatalf("%s has the duration %q, expected a number or a fraction", manualPath, text)
		}
		value, _ := number.Float64()
		return value
	}
	rows := map[string]documentedDuration{}
	for _, cells := range regexp.MustCompile(`(?m)^\| ([^|]+) \| (\d\S*)(?: to (\S+))? ([^|]+) \|`).FindAllStringSubmatch(section, -1) {
		rows[cells[1]] = documentedDuration{parseNumber(cells[2]), parseNumber(cmp.Or(cells[3], cells[2])), cells[4]}
	}
	return rows
}

// checkSample allows for the time in which the test causes and observes an event.
func (d documentedDuration) checkSample(measured sample) error {
	const relativeTolerance, absoluteTolerance, maxFailoverJitter = 0.05, 40 * time.Millisecond, 1.25
	unit := float64(cmp.Or(map[string]time.Duration{"ms": time.Millisecond, "s": time.Second}[d.unit], measured.unit)) * cmp.Or(measured.factor, 1)
	minDuration, maxDuration := d.minValue*unit, d.maxValue*unit
	if strings.Contains(d.unit, "failover timeout") {
		maxDuration *= maxFailoverJitter
	}
	lowerBound := time.Duration(minDuration * (1 - relativeTolerance))
	upperBound := time.Duration(maxDuration*(1+relativeTolerance)) + absoluteTolerance
	if deviation := max(lowerBound-measured.duration, measured.duration-upperBound); deviation > 0 {
		return deviationError{fmt.Errorf("measured %v, expected %v to %v", measured.duration, time.Duration(minDuration), time.Duration(maxDuration)), deviation}
	}
	return nil
}

// The checks mostly wait, so more of them run at once than -parallel allows, and no other test runs beside them.
func TestDurationsAreThoseOfTheManual(t *testing.T) {
	rows := readDocumentedDurations(t)
	if documented, checked := slices.Sorted(maps.Keys(rows)), slices.Sorted(maps.Keys(durationChecks)); !slices.Equal(documented, checked) {
		t.Fatalf("%s has the durations %q, expected those with a check: %q", manualPath, documented, checked)
	}
	var checks sync.WaitGroup
	permits := make(chan struct{}, min(12*runtime.GOMAXPROCS(0), 48))
	for name, check := range durationChecks {
		for _, tested := range listSDKs() {
			if check.needsRouting && !tested.hasRouting {
				continue
			}
			permits <- struct{}{}
			checks.Go(func() {
				defer func() { <-permits }()
				t.Run(name+"/"+tested.name, func(t *testing.T) {
					runUnlessStalled(t, func(t *testing.T) (err error) {
						for _, measured := range check.measure(t, tested) {
							err = cmp.Or(err, rows[name].checkSample(measured))
						}
						return err
					})
				})
			})
		}
	}
	checks.Wait()
}
