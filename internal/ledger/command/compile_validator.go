package command

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// fieldScope locates the message under validation: path, or path[index].member in a list.
type fieldScope struct {
	path, member string
	index        int
	isElement    bool
}

// validator keeps the first rejection of a request, so that checks are written in sequence without
// an error test after each. It formats a field's path only on rejection.
type validator struct {
	failure *meridianv1.Error
	scope   fieldScope
	sorted  []uint64
}

func (v *validator) enterMessage(path string) { v.scope = fieldScope{path: path} }

func (v *validator) enterElement(path string, index int) {
	v.scope = fieldScope{path: path, index: index, isElement: true}
}

// reject records a rejection of field, or of the scope itself if field is empty.
func (v *validator) reject(code meridianv1.Code, field, format string, arguments ...any) {
	if v.failure != nil {
		return
	}
	path := v.scope.path
	if v.scope.isElement {
		path = fmt.Sprintf("%s[%d]", path, v.scope.index)
	}
	parts := slices.DeleteFunc([]string{path, v.scope.member, field}, func(part string) bool { return part == "" })
	v.failure = &meridianv1.Error{Code: code, Message: strings.Join(parts, ".") + " " + fmt.Sprintf(format, arguments...)}
}

func (v *validator) rejectArgument(field, format string, arguments ...any) {
	v.reject(meridianv1.Code_CODE_INVALID_ARGUMENT, field, format, arguments...)
}

func (v *validator) requireID(field string, id uint64) {
	if id == 0 {
		v.rejectArgument(field, "is 0, expected a nonzero value")
	}
}

func (v *validator) requirePositive(field string, value int64) {
	if value <= 0 {
		v.rejectArgument(field, "is %d, expected a positive value", value)
	}
}

func (v *validator) requireNonNegative(field string, value int64) {
	if value < 0 {
		v.rejectArgument(field, "is %d, expected 0 or a positive value", value)
	}
}

// requireAtMost reports whether count, a number of unit, is within limit.
func (v *validator) requireAtMost(field string, count, limit int, unit string) bool {
	if count > limit {
		v.reject(meridianv1.Code_CODE_LIMIT_EXCEEDED, field, "has %d %s, the limit is %d", count, unit, limit)
	}
	return count <= limit
}

// requireDistinctIDs rejects ids unless they are nonzero, distinct and at most limit.
func (v *validator) requireDistinctIDs(field string, ids []uint64, limit int) {
	if !v.requireAtMost(field, len(ids), limit, "elements") {
		return
	}
	if index := slices.Index(ids, 0); index >= 0 {
		v.requireID(fmt.Sprintf("%s[%d]", field, index), 0)
	}
	v.sorted = append(v.sorted[:0], ids...)
	if id, found := findDuplicate(v.sorted); found {
		v.rejectArgument(field, "lists %d twice", id)
	}
}

// findDuplicate sorts values and returns the least one that occurs twice.
func findDuplicate(values []uint64) (uint64, bool) {
	slices.Sort(values)
	for index := 1; index < len(values); index++ {
		if values[index] == values[index-1] {
			return values[index], true
		}
	}
	return 0, false
}
