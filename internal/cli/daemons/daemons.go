// Package daemons defines the commands that run one role as a process.
package daemons

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/underlay"
)

// NewCommands returns the command of every role.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newControllerCommand(),
		newFrontendCommand(),
		newGatewayCommand(),
		newSimhostCommand(),
	}
}

// process is what a role receives from the flags that all daemons share.
type process struct {
	// CredentialsDirectory and Credentials are empty for a command without a role.
	CredentialsDirectory string
	Credentials          *auth.Credentials
	Monitor              *daemon.Monitor
	// Zone is empty if the operator named none.
	Zone string
}

var zonePattern = regexp.MustCompile(`^[a-z0-9._-]{0,63}$`)

func (p *process) setZone(value string) error {
	p.Zone = strings.ToLower(strings.TrimSpace(value))
	if !zonePattern.MatchString(p.Zone) {
		return errors.New("expected at most 63 letters, digits, dots, hyphens and underscores")
	}
	return nil
}

// newDaemonCommand returns a command with --metrics-address, --log-level, --zone and, unless role
// is empty, --credentials. The context of run ends at SIGTERM or SIGINT; the monitor serves until run returns.
func newDaemonCommand(name, summary string, role auth.Role, run func(context.Context, process) error) *cobra.Command {
	var shared process
	var metricsAddress, logLevel string
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := daemon.ConfigureLogging(logLevel)
			if err != nil {
				return err
			}
			defer daemon.FlushLog()
			shared.Monitor = daemon.NewMonitor()
			shared.Monitor.Registry.MustRegister(underlay.NewDeviceWaitCollector())
			if role != "" {
				shared.Credentials, err = auth.LoadCredentials(shared.CredentialsDirectory, role)
				if err != nil {
					return err
				}
				shared.Monitor.ExportCertificateExpiry(shared.Credentials)
			}
			listener, err := net.Listen("tcp", metricsAddress)
			if err != nil {
				return fmt.Errorf("metrics-address %q: %w", metricsAddress, err)
			}
			slog.Info("starting", "role", name, "metrics_address", listener.Addr().String())
			monitorContext, stopMonitor := context.WithCancel(context.Background())
			defer stopMonitor()
			go func() {
				if err := shared.Monitor.Serve(monitorContext, listener); err != nil {
					slog.Error("metrics server failed", "error", err)
				}
			}()
			return run(command.Context(), shared)
		},
	}
	flags := command.Flags()
	flags.StringVar(
		&metricsAddress, "metrics-address", "127.0.0.1:0",
		"IP:PORT of /healthz, /readyz, /metrics and /debug/pprof/ (not authenticated)",
	)
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.Func("zone", "`NAME` of the failure domain of this process, such as an availability zone", shared.setZone)
	if role != "" {
		flags.StringVar(&shared.CredentialsDirectory, "credentials", "", "directory with ca.crt, tls.crt and tls.key")
		cliflag.MarkRequired(command, "credentials")
	}
	return command
}
