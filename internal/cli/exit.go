package cli

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"fathom.example/fathom/client"
)

// Exit codes of the fathom command.
const (
	ExitFailure        = 1
	ExitUsage          = 2
	ExitNotSaved       = 3
	ExitOutcomeUnknown = 4
	ExitHostsPending   = 5
)

const exitCodeHelp = `Exit codes:
  0  success
  1  failure other than those below
  2  invalid command line
  3  not saved: the write had no effect
  4  outcome unknown: repeat the command with the printed --request-id
  5  saved, but hosts or gateways are pending`

// exitError is an error with a specific exit code.
type exitError struct {
	error
	code int
}

func newUsageError(format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), ExitUsage}
}

// Main runs the command line of the process and returns its exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// After the first signal, a second one ends the process immediately.
	context.AfterFunc(ctx, stop)
	return Execute(ctx, NewRootCommand())
}

// Execute runs root, prints any error to its standard error, and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command) int {
	hasStarted := false
	visitCommands(root, func(command *cobra.Command) {
		command.Flags().VisitAll(recordFlagValues)
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				if err := checkFlagValues(command); err != nil {
					return err
				}
				hasStarted = true
				return run(command, arguments)
			}
		} else if command.HasParent() && command.HasSubCommands() {
			// Without this, cobra answers an unknown subcommand with help and success.
			command.Args = refuseUnknownSubcommand
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	stderr := root.ErrOrStderr()
	fmt.Fprintln(stderr, "fathom:", err)
	code := ExitFailure
	if exit, ok := errors.AsType[exitError](err); ok {
		code = exit.code
	} else if !hasStarted {
		code = ExitUsage
	} else if errors.Is(err, client.ErrNotSaved) {
		code = ExitNotSaved
	} else if failure, ok := errors.AsType[*client.WriteError](err); ok {
		if failure.RequestID != "" {
			fmt.Fprintf(stderr, "Repeat the command with --request-id %q to learn the result.\n", failure.RequestID)
		}
		code = ExitOutcomeUnknown
	}
	if code == ExitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return code
}

// visitCommands calls visit for command and then for its descendants.
func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		visitCommands(child, visit)
	}
}
