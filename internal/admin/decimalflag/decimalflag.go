// Package decimalflag makes the integer flags of a command decimal. The library reads 010 as octal.
package decimalflag

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*$`)
	// decimalPattern captures the sign, and the digits without leading zeros.
	decimalPattern = regexp.MustCompile(`^([-+]?)0*(\d+)$`)
)

type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	match := decimalPattern.FindStringSubmatch(strings.ReplaceAll(text, "_", ""))
	if match == nil {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(match[1] + match[2])
}

// WrapFlags applies to every integer flag of command and its subcommands.
func WrapFlags(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerTypePattern.MatchString(flag.Value.Type()) {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
	for _, subcommand := range command.Commands() {
		WrapFlags(subcommand)
	}
}
