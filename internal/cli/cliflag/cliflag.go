// Package cliflag holds the flag handling that fathom, its daemons and fathom-bench share.
package cliflag

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
)

// OutputFormat is the value of --output: "table" or "json".
type OutputFormat string

// Set implements pflag.Value.
func (f *OutputFormat) Set(text string) error {
	*f = OutputFormat(strings.ToLower(strings.TrimSpace(text)))
	if *f != "table" && *f != "json" {
		return errors.New("must be table or json")
	}
	return nil
}

func (f *OutputFormat) String() string { return string(*f) }

// Type implements pflag.Value.
func (f *OutputFormat) Type() string { return "format" }

// MarkRequired makes the named flags of command mandatory.
func MarkRequired(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
