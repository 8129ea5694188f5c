package correction

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Write writes the plan as indented JSON.
func (p *Plan) Write(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(p)
}

// ReadPlan returns the plan in the file at path, which an operator may have edited.
func ReadPlan(path string) (*Plan, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return nil, err
	}
	decoder, plan := json.NewDecoder(bytes.NewReader(content)), new(Plan)
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(plan); err == nil && decoder.More() {
		err = errors.New("more text follows its end")
	}
	if syntaxError, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
		err = fmt.Errorf("line %d: %w", 1+bytes.Count(content[:max(syntaxError.Offset-1, 0)], []byte("\n")), err)
	} else if err == nil {
		err = plan.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid plan: %w", path, err)
	}
	return plan, nil
}

func (p *Plan) validate() error {
	if p.Timestamp <= 0 {
		return fmt.Errorf("timestamp is %d, expected the value that the plan was written with", p.Timestamp)
	}
	isListed := map[ID]bool{}
	for _, step := range p.Steps {
		hasInvalidQuantity := slices.ContainsFunc(step.Burns, func(burn Burn) bool { return burn.Quantity == nil }) ||
			slices.ContainsFunc(step.Restorations, func(restoration Restoration) bool { return restoration.Quantity < 0 })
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
