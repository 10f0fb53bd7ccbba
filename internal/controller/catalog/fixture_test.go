package catalog

import (
	"fmt"
	"iter"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

var testHostIDs = map[string]uint64{"host-1": 1 << 8, "host-2": 2 << 8, "host-3": 3 << 8}

// parseOperations decodes operations from their JSON form in the API.
func parseOperations(t require.TestingT, texts ...string) []*fathomv1.Operation {
	operations := make([]*fathomv1.Operation, len(texts))
	for i, text := range texts {
		operations[i] = &fathomv1.Operation{}
		require.NoError(t, protojson.Unmarshal([]byte(text), operations[i]), text)
	}
	return operations
}

func tryWrite(t require.TestingT, shard *Shard, operations ...string) (Result, error) {
	return shard.Write(Request{Tenant: "acme", Operations: parseOperations(t, operations...), HostIDs: testHostIDs})
}

func mustWrite(t require.TestingT, shard *Shard, operations ...string) Result {
	result, err := tryWrite(t, shard, operations...)
	require.NoError(t, err)
	return result
}

// newTestShard returns a shard with the tenant "acme".
func newTestShard(t require.TestingT, subnets ...string) *Shard {
	shard := NewShard(1)
	_, err := shard.Write(Request{Tenant: "acme", Operations: []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: subnets}}},
	}})
	require.NoError(t, err)
	return shard
}

func createPort(t require.TestingT, shard *Shard, name string) *fathomv1.Port {
	return mustWrite(t, shard, fmt.Sprintf(`{"create_port": {"name": %q}}`, name)).Results[0].GetPort()
}

func requireRefusal(t require.TestingT, err error, code input.Code, message string) {
	var refusal *input.Error
	require.ErrorAs(t, err, &refusal)
	require.ErrorContains(t, err, message)
	require.Equal(t, code, refusal.Code, err)
}

type chunkLoader[T any] interface {
	Load([]byte) error
	Finish() (T, error)
}

func loadChunks[T any](t require.TestingT, chunks iter.Seq2[[]byte, error], loader chunkLoader[T]) T {
	for chunk, err := range chunks {
		require.NoError(t, err)
		require.NoError(t, loader.Load(chunk))
	}
	loaded, err := loader.Finish()
	require.NoError(t, err)
	return loaded
}

// listAll follows the cursors of list through pages of 3 items.
func listAll[T any](t require.TestingT, list func(Page) ([]T, string, error)) []T {
	var all []T
	for page := (Page{Limit: 3}); ; {
		items, next, err := list(page)
		require.NoError(t, err)
		all = append(all, items...)
		page.After = next
		if next == "" {
			return all
		}
	}
}

// dumpShard returns everything that the read API shows.
func dumpShard(t require.TestingT, shard *Shard) string {
	var dump []any
	for _, tenant := range listAll(t, shard.ListTenants) {
		dump = append(dump, tenant)
		for _, kind := range registeredKinds {
			for entry := range shard.names.iterate(makeScope(tenant.Id, kind.ID), "") {
				message, err := shard.describeResource(kind, tenant.Name, entry.name)
				require.NoError(t, err)
				dump = append(dump, message)
			}
		}
		dump = append(dump,
			listAll(t, func(page Page) ([]*fathomv1.Subnet, string, error) { return shard.ListSubnets(tenant.Name, page) }),
			listAll(t, func(page Page) ([]*fathomv1.Port, string, error) { return shard.ListPorts(tenant.Name, page) }),
			listAll(t, func(page Page) ([]*fathomv1.Route, string, error) {
				return ListResources[fathomv1.Route](shard, tenant.Name, page)
			}))
	}
	for _, name := range []string{"host-1", "host-2", "host-3"} {
		dump = append(dump, shard.ListPortsOnHost(testHostIDs[name]))
	}
	return fmt.Sprint(dump...)
}
