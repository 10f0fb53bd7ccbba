package cli

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
)

func TestRenamedPortIsKnownByItsNewName(t *testing.T) {
	cluster := startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create peer -t acme --host host-2 --wait", "{}")
	created := requireSuccess(t, "port create web -t acme --host host-1 --wait", "{}")
	requireSuccess(t, "route create egress -t acme --prefix 0.0.0.0/0 --next-hop web", "{}")
	staleExport := runCommand(t, "tenant export acme", "").stdout
	pageToken := requireSuccess(t, "port list -t acme --page-size 1", "{}")["next_page_token"]

	for range 2 {
		renamed := requireSuccess(t, "port update web -t acme --new-name front --wait --request-id rename",
			`{"name": "front", "host": "host-1", "generation": 1, "in_force": true}`)
		require.Equal(t, created["id"], renamed["id"])
	}
	requireFailure(t, "port get web -t acme", ExitFailure, "no such port")
	requireFailure(t, "port update front -t acme --new-name peer", ExitNotSaved, `new_name "peer"`)
	requireTable(t, fmt.Sprintf("port list -t acme --page-token %s", pageToken), `front .* host-1`)
	requireSuccess(t, "route get egress -t acme", `{"next_hop": "front"}`)
	requireSuccess(t, "wait -t acme --port front", `{"in_force": true}`)
	requireTable(t, "port list --host host-1", `front .* attached`)
	requireTable(t, "audit list -t acme", `web.*front`)
	requireTable(t, "tenant export acme", `(?s)name: front.*next_hop: front`)

	// An export from before the rename neither deletes the bound port nor creates its former name.
	runCommand(t, "apply -f -", staleExport)
	require.Equal(t, created["id"], requireSuccess(t, "port get front -t acme", "{}")["id"])
	requireFailure(t, "port get web -t acme", ExitFailure, "no such port")

	config, err := client.LoadConfig(cluster.GetClientConfigPath())
	require.NoError(t, err)
	s := &session{tenant: "acme"}
	s.client, err = client.New(config)
	require.NoError(t, err)
	isRenamed := false
	ports, err := fetchPortsWithUniqueNames(t.Context(), func(ctx context.Context, _ uint32, token string) (pageResponse, error) {
		if token != "" && !isRenamed {
			isRenamed = true
			requireSuccess(t, "port update front -t acme --new-name back", "{}")
			requireSuccess(t, "port update peer -t acme --new-name front", "{}")
		}
		return s.fetchPorts(ctx, 1, token)
	})
	require.NoError(t, err)
	require.Len(t, ports, 2)
	require.Equal(t, []string{"back", "front"}, []string{ports[0].Name, ports[1].Name})
}

func TestExpectedBoundVersionGuardsMovesAndDeletions(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create vm -t acme --host host-1", `{"bound_version": 2}`)
	requireFailure(t, "port move vm -t acme --host host-2 --expected-bound-version 0", ExitNotSaved, "has bound_version 2")
	requireSuccess(t, "port move vm -t acme --host host-2 --expected-bound-version 2", `{"bound_version": 3}`)
	requireFailure(t, "port delete vm -t acme --expected-bound-version 2", ExitNotSaved, "has bound_version 3")
	requireSuccess(t, "port delete vm -t acme --expected-bound-version 3", "{}")
}
