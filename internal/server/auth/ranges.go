package auth

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	allIDsName = "all"
	// maxRangeCount bounds each list of ranges in a credential.
	maxRangeCount = 64
)

// Range is a *meridianv1.LocationRange or a *meridianv1.IdRange.
type Range interface {
	GetFirst() uint64
	GetLast() uint64
}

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

// IsInScope reports whether ranges, a list of a meridianv1.CredentialScope, allows id. An empty list allows every ID.
func IsInScope(ranges []*meridianv1.IdRange, id uint64) bool {
	for _, allowed := range ranges {
		if allowed.First <= id && id <= allowed.Last {
			return true
		}
	}
	return len(ranges) == 0
}

// validateRanges requires that each of ranges contains an ID from 1 to maxID.
func validateRanges[R Range](field string, ranges []R, maxID uint64) error {
	if len(ranges) > maxRangeCount {
		return fmt.Errorf("%s has %d ranges: expected at most %d", field, len(ranges), maxRangeCount)
	}
	for _, ids := range ranges {
		if first, last := ids.GetFirst(), ids.GetLast(); first == 0 || first > min(last, maxID) {
			return fmt.Errorf("%s range %d-%d: expected 1 <= first <= last, and first <= %d", field, first, last, maxID)
		}
	}
	return nil
}

// ParseRanges parses elements such as "all", "7" and "1000-1999".
func ParseRanges(elements []string) (ranges []*meridianv1.IdRange, err error) {
	for _, element := range elements {
		if strings.EqualFold(strings.TrimSpace(element), allIDsName) {
			ranges = append(ranges, &meridianv1.IdRange{First: 1, Last: math.MaxUint64})
			continue
		}
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 64)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 64)
		if errors.Join(firstErr, lastErr) != nil {
			return nil, fmt.Errorf("%q: expected a number, FIRST-LAST or %s", element, allIDsName)
		}
		ranges = append(ranges, &meridianv1.IdRange{First: first, Last: last})
	}
	return ranges, nil
}

// ParseLocations is ParseRanges for the locations of an instance.
func ParseLocations(elements []string) (locations []*meridianv1.LocationRange, err error) {
	ranges, err := ParseRanges(elements)
	if err != nil {
		return nil, fmt.Errorf("location %w", err)
	}
	for _, ids := range ranges {
		locations = append(locations, &meridianv1.LocationRange{First: ids.First, Last: ids.Last})
	}
	return locations, nil
}

// FormatRanges returns the elements that ParseRanges reads, joined by commas.
func FormatRanges[R Range](ranges []R) string {
	elements := make([]string, len(ranges))
	for index, ids := range ranges {
		switch first, last := ids.GetFirst(), ids.GetLast(); {
		case first == 1 && last == math.MaxUint64:
			elements[index] = allIDsName
		case first == last:
			elements[index] = strconv.FormatUint(first, 10)
		default:
			elements[index] = fmt.Sprintf("%d-%d", first, last)
		}
	}
	return strings.Join(elements, ",")
}
