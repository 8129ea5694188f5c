package workload

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	zeroPaddedPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
	// In another notation, the point of 200.000 separates thousands.
	decimalPointPattern = regexp.MustCompile(`^[-+]?[0-9_]*\.[0-9_]*$`)
)

// checkNumbers refuses the numbers in node that the YAML library would change: it reads a leading 0 as octal, and truncates a
// fraction for an integer. node has been decoded into a value of targetType, and name is its key.
func checkNumbers(node *yaml.Node, targetType reflect.Type, name string) error {
	if node = resolveAlias(node); targetType.Kind() == reflect.Pointer {
		targetType = targetType.Elem()
	}
	if targetType == reflect.TypeFor[Distribution]() {
		if targetType = reflect.TypeFor[map[string]int64](); node.Kind == yaml.ScalarNode {
			targetType = targetType.Elem()
		}
	}
	if node.Kind == yaml.ScalarNode {
		return checkScalar(node, reflect.Zero(targetType), name)
	}
	for index, child := range node.Content {
		childType, childName := targetType, name
		switch {
		case node.Kind == yaml.SequenceNode && targetType.Kind() == reflect.Slice:
			childType = targetType.Elem()
		case node.Kind == yaml.MappingNode && index%2 == 0:
			continue
		case node.Kind == yaml.MappingNode && node.Content[index-1].Tag != "!!merge":
			childName = resolveAlias(node.Content[index-1]).Value
			childType = findMemberType(targetType, childName)
		}
		if err := checkNumbers(child, childType, childName); err != nil {
			return err
		}
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node { return cmp.Or(node.Alias, node) }

// findMemberType returns the type of the value of key in a map or a struct.
func findMemberType(container reflect.Type, key string) reflect.Type {
	if container.Kind() == reflect.Map {
		return container.Elem()
	}
	if container.Kind() != reflect.Struct {
		return reflect.TypeFor[string]()
	}
	for _, field := range reflect.VisibleFields(container) {
		if tag := field.Tag.Get("yaml"); tag == key || tag == "" && strings.ToLower(field.Name) == key {
			return field.Type
		}
	}
	return reflect.TypeFor[string]()
}

func checkScalar(node *yaml.Node, target reflect.Value, name string) error {
	isInteger := target.CanInt() || target.CanUint()
	number, err := strconv.ParseFloat(strings.ReplaceAll(node.Value, "_", ""), 64)
	switch {
	case err != nil || !isInteger && !target.CanFloat():
	case zeroPaddedPattern.MatchString(node.Value):
		return fmt.Errorf("line %d: %s is %s, which YAML may read as octal: remove the leading zeros", node.Line, name, node.Value)
	case isInteger && (decimalPointPattern.MatchString(node.Value) || number != math.Trunc(number)):
		return fmt.Errorf("line %d: %s is %s, expected an integer without a decimal point", node.Line, name, node.Value)
	}
	return nil
}
