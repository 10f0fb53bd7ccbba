package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsNameAnUnconfirmedFenceAndItsRemedy(t *testing.T) {
	const remedy = "host silent has not confirmed its fence, and may still forward packets; " +
		"if it is shut down, run 'fathom host fence silent --stopped'"
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "host enroll silent --underlay-address 127.0.0.1:9 --credentials "+t.TempDir()+"/silent", "{}")
	requireSuccess(t, "port create db -t acme --host silent", "{}")

	fence := runCommand(t, "host fence silent -o json", "")
	fence.requireFields(t, 0, `{"fenced": true, "fence_unconfirmed": true}`)
	require.Contains(t, fence.stderr, remedy)
	move := runCommand(t, "port move db -t acme --host host-1 --wait --timeout 1s -o json", "")
	move.requireFields(t, ExitHostsPending, `{"in_force": false, "unconfirmed_fence_hosts": ["silent"]}`)
	require.Contains(t, move.stderr, remedy)
	requireTable(t, "host list", `FENCED +FENCE_UNCONFIRMED(?s:.*)\nsilent .* true +true +true `)
	require.Contains(t, runCommand(t, "status", "").stdout, "1 hosts have not confirmed their fence")

	fence = runCommand(t, "host fence silent --stopped -o json", "")
	fence.requireFields(t, 0, `{"fenced": true, "fence_unconfirmed": false}`)
	require.Empty(t, fence.stderr)
	requireSuccess(t, "wait -t acme --timeout 20s", `{"in_force": true, "unconfirmed_fence_hosts": []}`)
	require.NotContains(t, runCommand(t, "status", "").stdout, "silent")
}
