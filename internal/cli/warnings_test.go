package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLikelyMistakesAreReported(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create web -t acme --tag web", "{}")
	const manifest = "{tenant: acme, rules: [{name: r, direction: ingress, action: deny, remote_tags: [web, bd]}]}"
	for _, test := range []struct{ line, expectedWarning string }{
		{"rule create r -t acme --direction ingress --action deny --target-tag web", ""},
		{"rule update r -t acme --target-tag web,wbe", `tag "wbe": no port has it`},
		{"apply -f - --dry-run", `tag "bd": no port has it`},
		{"certificate revoke gateway gatway-1", `name "gatway-1": no running gateway has it`},
		{"certificate revoke gateway gateway-1", ""},
	} {
		result := runCommand(t, test.line, manifest)
		require.Zero(t, result.exitCode, result.stderr)
		require.Contains(t, result.stderr, test.expectedWarning)
		require.Equal(t, test.expectedWarning == "", result.stderr == "", result.stderr)
		require.NotContains(t, result.stderr, `"web"`)
	}
	for _, address := range []string{"192.0.2.1", "192.0.2.1.", "2001:db8::1"} {
		requireFailure(t, "certificate update --api-name "+address, ExitNotSaved, "must be a DNS name")
	}
}
