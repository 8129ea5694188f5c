package command

import (
	"encoding/binary"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const locationRangeBytes = 16

// DrawLocations is the logged and stored form of a list of location ranges: the first and the last of each, in 8 bytes.
type DrawLocations []byte

func decodeLocationRange(encoded []byte) (first, last uint64) {
	return binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[locationRangeBytes/2:])
}

// Contains reports whether location is in one of the ranges.
func (d DrawLocations) Contains(location uint64) bool {
	for encoded := range slices.Chunk(d, locationRangeBytes) {
		if first, last := decodeLocationRange(encoded); first <= location && location <= last {
			return true
		}
	}
	return false
}

// ListRanges returns the ranges in their public form.
func (d DrawLocations) ListRanges() (ranges []*meridianv1.LocationRange) {
	for encoded := range slices.Chunk(d, locationRangeBytes) {
		first, last := decodeLocationRange(encoded)
		ranges = append(ranges, &meridianv1.LocationRange{First: first, Last: last})
	}
	return ranges
}

func (c *Compiler) compileSetDrawLocations(set *meridianv1.SetDrawLocations) {
	operation := c.addOperation(OperationSetDrawLocations, "set_draw_locations", set.GetAccount())
	c.forbidSession()
	c.useAccount("account", operation.Account)
	if !c.requireAtMost("locations", len(set.GetLocations()), MaxDrawRangeCount, "ranges") {
		return
	}
	for index, locations := range set.GetLocations() {
		first, last := locations.GetFirst(), locations.GetLast()
		if first == 0 || first > last {
			c.rejectArgument(fmt.Sprintf("locations[%d]", index), "is %d to %d, expected 1 <= first <= last", first, last)
		}
		operation.Attributes = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(operation.Attributes, first), last)
	}
}
