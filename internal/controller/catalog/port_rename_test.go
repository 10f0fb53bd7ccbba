package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

func formatPortRename(name, newName string) string {
	return fmt.Sprintf(`{"update_port": {"name": %q, "new_name": %q}}`, name, newName)
}

func TestRenamedPortKeepsItsIDBindingAndRoutes(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	expected := mustWrite(t, shard, `{"create_port": {"name": "old", "host": "host-1", "tags": ["web"]}}`,
		`{"create_route": {"name": "default", "prefix": "0.0.0.0/0", "next_hop": "old"}}`).Results[0].GetPort()
	expected.Name = "new"

	result := mustWrite(t, shard, formatPortRename("old", " new "))
	require.True(t, expected.EqualVT(result.Results[0].GetPort()), result.Results[0])
	require.Empty(t, result.LeftHostIDs)
	require.True(t, expected.EqualVT(shard.GetPortByID(expected.Id)))
	route, err := GetResource[fathomv1.Route](shard, "acme", "default")
	require.NoError(t, err)
	require.Equal(t, "new", route.NextHop)
	require.NotEqual(t, expected.Id, createPort(t, shard, "old").Id)
}

func TestPortsExchangeNamesInOneWrite(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	first, second := createPort(t, shard, "a"), createPort(t, shard, "b")
	mustWrite(t, shard, formatPortRename("a", "temporary"), formatPortRename("b", "a"), formatPortRename("temporary", "b"))
	require.Equal(t, []string{"b", "a"}, []string{shard.PortName(first.Id), shard.PortName(second.Id)})
}

func TestRefusedPortRenameChangesNothing(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	createPort(t, shard, "a")
	createPort(t, shard, "b")
	expected := dumpShard(t, shard)
	_, cursor, err := shard.ListPorts("acme", Page{Limit: 1})
	require.NoError(t, err)
	for operation, refusal := range map[string]struct {
		code    input.Code
		message string
	}{
		formatPortRename("a", "b"):                                                   {input.AlreadyExists, `new_name "b"`},
		formatPortRename("a", "drop"):                                                {input.InvalidArgument, `new_name "drop": is reserved`},
		formatPortRename("a", "c~1"):                                                 {input.InvalidArgument, `new_name "c~1"`},
		`{"update_port": {"name": "a", "update_fields": ["new_name"]}}`:              {input.InvalidArgument, `new_name ""`},
		`{"update_port": {"name": "a", "new_name": "c", "update_fields": ["tags"]}}`: {input.InvalidArgument, "does not list new_name"},
	} {
		_, err := tryWrite(t, shard, operation)
		requireRefusal(t, err, refusal.code, refusal.message)
	}
	_, err = runDryAtVersion(t, shard, feature.Latest, formatPortRename("a", "c"))
	require.NoError(t, err)
	require.Equal(t, expected, dumpShard(t, shard))

	mustWrite(t, shard, formatPortRename("a", "a"))
	_, _, err = shard.ListPorts("acme", Page{After: cursor})
	require.NoError(t, err, "no name has changed")
}

func TestPageTokenFromBeforeAPortRenameIsRefused(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	for _, name := range []string{"c", "d", "e", "f", "g"} {
		createPort(t, shard, name)
	}
	for _, rename := range []string{formatPortRename("g", "b"), formatPortRename("f", "a")} {
		_, cursor, err := shard.ListPorts("acme", Page{Limit: 2})
		require.NoError(t, err)
		mustWrite(t, shard, rename)
		shard = loadChunks(t, shard.Capture().Chunks(), NewLoader(1))
		_, _, err = shard.ListPorts("acme", Page{After: cursor})
		requireRefusal(t, err, input.Conflict, "a port has been renamed")
		require.Len(t, listAll(t, func(page Page) ([]*fathomv1.Port, string, error) { return shard.ListPorts("acme", page) }), 5)
	}
	for _, cursor := range []string{"~7", "a~", "a~x", "a~1~1", "!"} {
		_, _, err := shard.ListPorts("acme", Page{After: cursor})
		requireRefusal(t, err, input.InvalidArgument, "not the next_page_token")
	}
}

func TestUpdateFieldsOfAPortLackNewNameBeforeVersion5(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	createPort(t, shard, "a")
	_, err := runDryAtVersion(t, shard, feature.Version4, `{"update_port": {"name": "a", "update_fields": ["new_name"]}}`)
	require.EqualError(t, err, `update_fields "new_name": must be one of `+
		"addresses, mac, tags, ip_forwarding, max_bits_per_second, max_packets_per_second")
}
