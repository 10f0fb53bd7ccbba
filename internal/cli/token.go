package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

const tokenColumns = "name id tenant access host create_time expire_time revoked"

const maxTokenLifetime = 100 * 365 * 24 * time.Hour

func newTokenCommand() *cobra.Command {
	s := &session{}
	list := s.newListCommand("List tokens", output.Table{List: "tokens", Columns: tokenColumns},
		func(ctx context.Context, size uint32, token string) (pageResponse, error) {
			return s.client.ListTokens(ctx, &fathomv1.ListTokensRequest{PageSize: size, PageToken: token})
		})
	return newGroupCommand(
		"token",
		"Manage API tokens (operators only)",
		newTokenCreateCommand(),
		newTokenRevokeCommand(),
		list,
	)
}

func (s *session) printToken(response *fathomv1.TokenWriteResponse, err error) error {
	if err != nil {
		return err
	}
	tables := []output.Table{{Columns: tokenColumns + " version"}}
	if response.Secret != "" {
		tables = append(tables, output.Table{Columns: "secret"})
	}
	return s.printObject(flattenField(output.FromMessage(response), "token"), tables...)
}

func newTokenCreateCommand() *cobra.Command {
	s := &session{}
	var isOperator, isScheduler, isReadOnly bool
	var lifetime time.Duration
	var newConfigPath, host string
	var tenants []string
	command := s.newCommand(
		"create NAME",
		"Create a token and print its secret, which cannot be read later",
		func(ctx context.Context, arguments []string) error {
			request := &fathomv1.CreateTokenRequest{RequestId: s.requestID, Name: arguments[0]}
			switch {
			case host != "":
				request.Host, request.Tenants = host, tenants
			case len(tenants) > 1:
				return newUsageError("--tenant %q: only a token with --host has several tenants", strings.Join(tenants, ","))
			default:
				request.Tenant = cmp.Or(tenants...)
			}
			request.Operator = isOperator || isScheduler
			request.LifetimeSeconds = uint32(lifetime / time.Second)
			if s.flags.Changed("expires-in") && (lifetime < time.Second || lifetime > maxTokenLifetime) {
				return newUsageError("--expires-in %q: must be from 1s to %s", lifetime, maxTokenLifetime)
			}
			if isScheduler {
				request.Access = "scheduler"
			} else if isReadOnly {
				request.Access = "read-only"
			}
			if _, err := os.Stat(newConfigPath); err == nil {
				return newUsageError("--write-config %q: the file exists", newConfigPath)
			}
			response, err := s.client.CreateToken(ctx, request)
			if err := s.printToken(response, err); err != nil || newConfigPath == "" {
				return err
			}
			config := s.client.Config()
			config.Token = response.Secret
			if err := config.Save(newConfigPath); err != nil {
				return fmt.Errorf("the token is created, but --write-config %q failed: %w", newConfigPath, err)
			}
			return nil
		},
	)
	s.addRequestIDFlag()
	s.flags.StringSliceVarP(&tenants, "tenant", "t", nil, "tenant `name`; with --host, a list")
	s.completeFlag(command, "tenant", "tenants", s.fetchTenants)
	s.flags.BoolVar(&isOperator, "operator", false, "grant access to every tenant and to hosts")
	s.flags.StringVar(
		&newConfigPath, "write-config", "", "also write a client configuration with the new token to this `file`",
	)
	s.flags.BoolVar(
		&isScheduler, "scheduler", false, "grant what a VM scheduler needs: changing and binding ports of every tenant",
	)
	s.flags.StringVar(&host, "host", "",
		"grant only what fathom-cni needs: this host's ports in the tenants of --tenant")
	s.flags.BoolVar(&isReadOnly, "read-only", false, "permit no change")
	s.flags.DurationVar(&lifetime, "expires-in", 0, "lifetime of the token, such as 720h (default unlimited)")
	command.MarkFlagsOneRequired("tenant", "operator", "scheduler")
	command.MarkFlagsMutuallyExclusive("tenant", "operator", "scheduler")
	command.MarkFlagsMutuallyExclusive("read-only", "scheduler", "host")
	command.MarkFlagsMutuallyExclusive("host", "operator", "scheduler")
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	s := &session{}
	command := s.newCommand("revoke NAME", "Revoke a token", func(ctx context.Context, arguments []string) error {
		return s.printToken(
			s.client.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: s.requestID, Name: arguments[0]}),
		)
	})
	command.Aliases = []string{"delete"}
	s.addRequestIDFlag()
	return command
}
