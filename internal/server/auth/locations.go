package auth

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const allLocationsName = "all"

// AllLocations returns the locations of an instance credential that is valid everywhere.
func AllLocations() []*meridianv1.LocationRange {
	return []*meridianv1.LocationRange{{First: 1, Last: math.MaxUint64}}
}

// HasLocation reports whether location is in one of the ranges of credential.
func HasLocation(credential *meridianv1.Credential, location uint64) bool {
	for _, locations := range credential.Locations {
		if locations.First <= location && location <= locations.Last {
			return true
		}
	}
	return false
}

// ParseLocations parses elements such as "all", "7" and "1000-1999".
func ParseLocations(elements []string) (ranges []*meridianv1.LocationRange, err error) {
	for _, element := range elements {
		if strings.EqualFold(strings.TrimSpace(element), allLocationsName) {
			ranges = append(ranges, AllLocations()...)
			continue
		}
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 64)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 64)
		if errors.Join(firstErr, lastErr) != nil {
			return nil, fmt.Errorf("location %q: expected a number, FIRST-LAST or %s", element, allLocationsName)
		}
		ranges = append(ranges, &meridianv1.LocationRange{First: first, Last: last})
	}
	return ranges, nil
}

// FormatLocations returns the elements that ParseLocations reads, joined by commas.
func FormatLocations(ranges []*meridianv1.LocationRange) string {
	elements := make([]string, len(ranges))
	for index, locations := range ranges {
		switch {
		case locations.EqualVT(AllLocations()[0]):
			elements[index] = allLocationsName
		case locations.First == locations.Last:
			elements[index] = strconv.FormatUint(locations.First, 10)
		default:
			elements[index] = fmt.Sprintf("%d-%d", locations.First, locations.Last)
		}
	}
	return strings.Join(elements, ",")
}
