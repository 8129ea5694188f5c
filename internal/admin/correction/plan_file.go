package correction

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/textfile"
)

// Write writes the plan as indented JSON.
func (p *Plan) Write(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(p)
}

// ReadPlan returns the plan in the file at path, which an operator may have edited.
func ReadPlan(path string) (*Plan, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder, plan := json.NewDecoder(bytes.NewReader(content)), new(Plan)
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(plan); err == nil && len(bytes.TrimSpace(content[decoder.InputOffset():])) > 0 {
		err = errors.New("more text follows its end")
	}
	if err != nil {
		err = addLineNumber(content, err)
	} else {
		err = plan.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid plan: %w", path, err)
	}
	return plan, nil
}

var (
	// numberFieldPattern matches the name and the value of each field of a step that has a number in a string.
	numberFieldPattern  = regexp.MustCompile(`"(quantity|amount|account|item_id|order_id)"\s*:\s*("[^"]*"|[^\s,}]+)`)
	quotedNumberPattern = regexp.MustCompile(`^"-?\d+"$`)
)

// addLineNumber adds the line to err, an error of decoding content, where that is known. The decoder gives no offset for a number in a string.
func addLineNumber(content []byte, err error) error {
	getLine := func(offset int64) int {
		return 1 + bytes.Count(content[:min(max(offset-1, 0), int64(len(content)))], []byte("\n"))
	}
	if syntaxError, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
		return fmt.Errorf("line %d: %w", getLine(syntaxError.Offset), err)
	}
	for _, match := range numberFieldPattern.FindAllSubmatchIndex(content, -1) {
		if name, value := content[match[2]:match[3]], content[match[4]:match[5]]; !quotedNumberPattern.Match(value) {
			return fmt.Errorf(`line %d: %s is %s, expected an integer in quotes, such as "4"`, getLine(int64(match[5])), name, value)
		}
	}
	if typeError, isType := errors.AsType[*json.UnmarshalTypeError](err); isType {
		return fmt.Errorf("line %d: %s cannot be the JSON %s", getLine(typeError.Offset), cmp.Or(typeError.Field, "a plan"), typeError.Value)
	}
	return err
}

func (p *Plan) validate() error {
	if p.Timestamp <= 0 {
		return fmt.Errorf("timestamp is %d, expected the value that the plan was written with", p.Timestamp)
	}
	isListed := map[ID]bool{}
	for _, step := range p.Steps {
		hasInvalidQuantity := slices.ContainsFunc(step.Burns, func(burn Burn) bool {
			return burn.Quantity == nil || slices.ContainsFunc(burn.Holdings, func(held Holding) bool { return held.Quantity < 0 })
		}) || slices.ContainsFunc(slices.Concat(step.Restorations, step.ItemChargebacks), func(restoration Restoration) bool { return restoration.Quantity < 0 })
		switch {
		case step.Account == 0:
			return errors.New("a step has no account")
		case isListed[step.Account]:
			return fmt.Errorf("account %d has two steps", step.Account)
		case hasInvalidQuantity:
			return fmt.Errorf("the step of account %d has a missing or negative quantity", step.Account)
		}
		isListed[step.Account] = true
	}
	return p.Selection.Validate()
}
