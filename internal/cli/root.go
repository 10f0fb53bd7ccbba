// Package cli implements the fathom command.
package cli

import (
	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/cli/daemons"
)

var constructors []func() *cobra.Command

// register adds a top-level command.
func register(constructor func() *cobra.Command) { constructors = append(constructors, constructor) }

// NewRootCommand returns the fathom command with all subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "fathom",
		Short:         "Private tenant networks: daemons, client commands and a local cluster",
		Long:          "Fathom runs private tenant networks. Client commands read the endpoints, CA and\ntoken from --config or $FATHOM_CONFIG.\n\n" + exitCodeHelp,
		Version:       getBuildVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(daemons.NewCommands()...)
	for _, construct := range constructors {
		root.AddCommand(construct())
	}
	return root
}
