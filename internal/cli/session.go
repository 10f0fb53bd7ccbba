package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
)

// session is one run of a client command.
type session struct {
	client *client.Client
	flags  *pflag.FlagSet
	stdin  io.Reader
	stdout io.Writer
	stderr io.Writer

	configPath string
	format     cliflag.OutputFormat
	timeout    time.Duration
	// timeoutIsWait means that --timeout limits only the wait for a version, not each call.
	timeoutIsWait bool
	// tenant and requestID are set by addTenantFlag and addRequestIDFlag.
	tenant, requestID string
}

type runFunc func(ctx context.Context, arguments []string) error

func newGroupCommand(name, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: short}
	command.AddCommand(children...)
	return command
}

// newCommand returns a command that connects s to the cluster and calls run. It
// takes one argument for each word of use after the first.
func (s *session) newCommand(use, short string, run runFunc) *cobra.Command {
	command := &cobra.Command{
		Use:               use,
		Short:             short,
		Args:              checkArguments,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              s.makeRunner(run),
	}
	s.flags = command.Flags()
	s.flags.StringVar(&s.configPath, "config", "", "client configuration `file` (default $"+client.ConfigVariable+")")
	s.addOutputFlag(command)
	s.flags.DurationVar(&s.timeout, "timeout", client.DefaultTimeout,
		"limit on each call with its retries, and on a wait")
	return command
}

// newOfflineCommand is newCommand for a command that uses only local files.
func (s *session) newOfflineCommand(use, short string, run runFunc) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			s.stdout, s.stderr = command.OutOrStdout(), command.ErrOrStderr()
			return run(command.Context(), arguments)
		},
	}
	s.flags = command.Flags()
	s.addOutputFlag(command)
	return command
}

func (s *session) addOutputFlag(command *cobra.Command) {
	s.format = "table"
	command.Flags().VarP(&s.format, "output", "o", "output format: table or json")
	completeChoices(command, "output", "table", "json")
}

// requireFlags makes the named flags of command mandatory and marks them in the help text.
func requireFlags(command *cobra.Command, names ...string) {
	cliflag.MarkRequired(command, names...)
	for _, name := range names {
		command.Flag(name).Usage += " (required)"
	}
}

func (s *session) makeRunner(run runFunc) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		s.stdin = command.InOrStdin()
		s.stdout = command.OutOrStdout()
		s.stderr = command.ErrOrStderr()
		if err := s.checkFlags(); err != nil {
			return err
		}
		if err := s.connect(); err != nil {
			return err
		}
		defer s.client.Close()
		ctx := command.Context()
		if s.requestID != "" {
			ctx = client.WithEarlierAttempt(ctx)
		}
		return run(ctx, arguments)
	}
}

func (s *session) checkFlags() error {
	if s.timeout < 0 || s.timeout > input.MaxWaitTimeout || s.timeout == 0 && !s.timeoutIsWait {
		return newUsageError("--timeout %q: must be positive and at most %s", s.timeout, input.MaxWaitTimeout)
	}
	return nil
}

func (s *session) connect() error {
	config, err := client.LoadConfig(s.configPath)
	if err != nil {
		return err
	}
	if s.flags.Changed("timeout") && !s.timeoutIsWait {
		config.Timeout = min(s.timeout, client.MaxTimeout)
	}
	s.client, err = client.New(config)
	return err
}

func (s *session) getConfigDirectory() string {
	return filepath.Dir(cmp.Or(s.configPath, os.Getenv(client.ConfigVariable)))
}

func (s *session) addTenantFlag(command *cobra.Command) {
	s.flags.StringVarP(&s.tenant, "tenant", "t", "", "tenant `name`")
	s.completeFlag(command, "tenant", "tenants", s.fetchTenants)
}

func (s *session) addRequiredTenantFlag(command *cobra.Command) {
	s.addTenantFlag(command)
	requireFlags(command, "tenant")
}

func (s *session) addRequestIDFlag() {
	s.flags.StringVar(
		&s.requestID, "request-id", "",
		"idempotency `key`: a retry with the same key and content returns the first result (default random)",
	)
}

// printObject prints object as JSON or as tables.
func (s *session) printObject(object output.Object, tables ...output.Table) error {
	if s.format == "json" {
		return object.WriteJSON(s.stdout)
	}
	return object.WriteTables(s.stdout, tables...)
}

// printResponse returns a function that prints the result of a call, or returns its error.
func (s *session) printResponse(tables ...output.Table) func(proto.Message, error) error {
	return func(response proto.Message, err error) error {
		if err != nil {
			return err
		}
		return s.printObject(output.FromMessage(response), tables...)
	}
}

// decimalFlag is an unsigned flag that, unlike pflag's, does not read "010" as octal.
type decimalFlag[T uint32 | uint64] struct{ value *T }

func addDecimalFlag[T uint32 | uint64](flags *pflag.FlagSet, value *T, name, usage string) {
	flags.Var(decimalFlag[T]{value}, name, usage)
}

func (f decimalFlag[T]) Set(text string) error {
	text = input.Trim(text)
	number, err := strconv.ParseUint(text, 10, 64)
	*f.value = T(number)
	if err != nil || f.String() != text {
		return errors.New("must be a decimal number in range, without a sign or leading zeros")
	}
	return nil
}

func (f decimalFlag[T]) String() string { return strconv.FormatUint(uint64(*f.value), 10) }
func (f decimalFlag[T]) Type() string   { return "number" }

// getOptional returns value if the user set the flag, and otherwise nil.
func getOptional[T any](s *session, flag string, value T) *T {
	if !s.flags.Changed(flag) {
		return nil
	}
	return &value
}

func (s *session) printWarning(format string, arguments ...any) {
	fmt.Fprintf(s.stderr, "fathom: warning: "+format+"\n", arguments...)
}
