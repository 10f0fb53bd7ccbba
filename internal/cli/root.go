// Package cli implements the fathom command.
package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/cli/daemons"
	"fathom.example/fathom/internal/model/feature"
)

// NewRootCommand returns the fathom command with all subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "fathom",
		Short: "Private tenant networks: daemons, client commands and a local cluster",
		Long: "Fathom runs private tenant networks. Client commands read the endpoints, CA and\n" +
			"token from --config or $FATHOM_CONFIG.\n\n" + exitCodeHelp,
		Version:       feature.GetRelease() + " (" + runtime.Version() + ")",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(daemons.NewCommands()...)
	root.AddCommand(newResourceCommands()...)
	root.AddCommand(
		newAddressPoolCommand(),
		newAgentCommand(),
		newApplyCommand(),
		newAuditCommand(),
		newCertificateCommand(),
		newClusterCommand(),
		newDevCommand(),
		newDropCommand(),
		newFlowCommand(),
		newHostCommand(),
		newKeyCommand(),
		newPortCommand(),
		newQuotaCommand(),
		newStatusCommand(),
		newTenantCommand(),
		newTokenCommand(),
		newTraceCommand(),
		newUplinkCommand(),
		newServerCommand(),
		newUsageCommand(),
		newLatencyCommand(),
		newWaitCommand(),
	)
	return root
}
