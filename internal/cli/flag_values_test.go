package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runWithValue runs line with value as its last argument.
func runWithValue(t *testing.T, line, value string) commandResult {
	var stdout, stderr strings.Builder
	root := NewRootCommand()
	root.SetArgs(append(strings.Fields(line), value))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	exitCode := Execute(t.Context(), root)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

func TestFlagValues(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme", "{}")
	const createRule = "rule create deny -t acme --direction ingress --action deny --dry-run -o json "
	t.Run("LineBreaksSeparateElements", func(t *testing.T) {
		for _, separator := range []string{",", "\n", "\r\n", "\r", ",\n", " \n\n ", "\n,"} {
			runWithValue(t, createRule+"--remote-prefix 10.0.0.0/24 --remote-prefix",
				"\ufeff10.0.1.0/24"+separator+"10.0.2.0/24\n",
			).requireFields(t, 0, `{"remote_prefixes": ["10.0.0.0/24", "10.0.1.0/24", "10.0.2.0/24"]}`)
		}
	})
	t.Run("EmptyValueIsRefused", func(t *testing.T) {
		for _, line := range []string{
			createRule + "--target-tag web --target-tag=", createRule + "--protocol= --protocol tcp",
			createRule + "--protocol \ufeff", createRule + "--target-tag web,",
			"cluster recover --data-dir absent --survivors a --backup=",
		} {
			requireFailure(t, line, ExitUsage, "the value is empty")
		}
	})
	t.Run("SecondValueIsRefused", func(t *testing.T) {
		for _, flags := range []string{"--protocol tcp --protocol udp", "--action allow", "-t other", "--dry-run=false"} {
			requireFailure(t, createRule+flags, ExitUsage, "takes one value")
		}
		requireSuccess(t, createRule+"--action deny --timeout 9s --timeout 20s", "{}")
	})
	t.Run("HostTokenHasEveryTenant", func(t *testing.T) {
		requireSuccess(t, "tenant create other", "{}")
		require.Len(t, requireSuccess(t, "token create cni --host host-1 -t acme -t other", "{}")["tenants"], 2)
		requireFailure(t, "token create two -t acme -t other", ExitUsage, "--host")
	})
	t.Run("ReadOnlyOperatorToken", func(t *testing.T) {
		requireSuccess(t, "token create auditor --operator --read-only", `{"access": "read-only", "tenant": ""}`)
		requireFailure(t, "token create cni-2 --host host-1 -t acme --read-only", ExitUsage, "read-only")
	})
	t.Run("HelpOmitsZeroDefaults", func(t *testing.T) {
		require.NotRegexp(t, `default (\[\]|0s)`, runCommand(t, "token create --help", "").stdout)
	})
}
