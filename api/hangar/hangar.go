// Package hangar defines the attributes that put a container at a location. The format is part of the API.
//
// They are "location=" and the location in decimal, without leading zeros. A ";" and any bytes of the game's own may follow.
package hangar

import (
	"bytes"
	"strconv"
)

const (
	prefix    = "location="
	separator = ";"
)

// MakeAttributes returns the attributes of a hangar at location. gameAttributes may be empty.
func MakeAttributes(location uint64, gameAttributes []byte) []byte {
	attributes := strconv.AppendUint([]byte(prefix), location, 10)
	if len(gameAttributes) > 0 {
		attributes = append(append(attributes, separator...), gameAttributes...)
	}
	return attributes
}

// ParseLocation returns the location that attributes name, or 0 if they are not those of a hangar.
func ParseLocation(attributes []byte) uint64 {
	field, _, _ := bytes.Cut(attributes, []byte(separator))
	digits, hasPrefix := bytes.CutPrefix(field, []byte(prefix))
	if !hasPrefix || len(digits) == 0 || digits[0] == '0' {
		return 0
	}
	location, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil {
		return 0
	}
	return location
}
