package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

func TestRefusalNamesFieldAndValueAndChangesNothing(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24", "fd00::/64")
	mustWrite(t, shard,
		`{"create_port": {"name": "web", "host": "host-1", "addresses": ["10.0.0.10"], "tags": ["web"]}}`,
		`{"create_route": {"name": "lan", "prefix": "192.168.1.0/24", "next_hop": "web"}}`,
		`{"create_rule": {"name": "ssh", "direction": "ingress", "action": "deny", "protocol": "tcp", "ports": ["22"]}}`)
	expectedState := dumpShard(t, shard)
	makePort := func(fields string) string { return `{"create_port": {"name": "new", ` + fields + `}}` }
	makeRule := func(fields string) string {
		return `{"create_rule": {"name": "new", "direction": "ingress", "action": "allow", ` + fields + `}}`
	}
	for _, test := range []struct {
		operation string
		code      input.Code
		message   string
	}{
		{`{}`, input.InvalidArgument, `kind "": the operation is empty`},
		{`{"create_tenant": {}}`, input.AlreadyExists, `tenant "acme"`},
		{`{"update_tenant": {"quota": {"max_rules": 10001}}}`, input.InvalidArgument, `quota.max_rules "10001"`},
		{`{"create_port": {}}`, input.InvalidArgument, `name "": is required`},
		{`{"create_port": {"name": "web"}}`, input.AlreadyExists, `name "web"`},
		{`{"create_port": {"name": "a\u001b[2J"}}`, input.InvalidArgument, `name "a\x1b[2J"`},
		{`{"create_port": {"name": "Drop"}}`, input.InvalidArgument, `name "Drop": is reserved`},
		{
			`{"create_port": {"name": "` + strings.Repeat("a", 1000) + `"}}`, input.InvalidArgument,
			`aaa...": must be 1 to 63`,
		},
		{makePort(`"host": "host-9"`), input.NotFound, `host "host-9"`},
		{makePort(`"mac": "01:00:5e:00:00:01"`), input.InvalidArgument, `mac "01:00:5e:00:00:01"`},
		{makePort(`"tags": ["a b"]`), input.InvalidArgument, `tags "a b"`},
		{
			makePort(`"tags": ["x"], "addresses": ["10.0.0.10"]`), input.AlreadyExists,
			`addresses "10.0.0.10": is in use by port web`,
		},
		{makePort(`"addresses": ["010.0.0.5"]`), input.InvalidArgument, `addresses "010.0.0.5"`},
		{makePort(`"addresses": ["::ffff:10.0.0.5"]`), input.InvalidArgument, `use 10.0.0.5`},
		{makePort(`"addresses": ["fd00::5%eth0"]`), input.InvalidArgument, `use fd00::5`},
		{makePort(`"addresses": ["10.0.0.5", " 10.0.0.5"]`), input.InvalidArgument, `listed twice`},
		{makePort(`"addresses": ["10.0.1.5"]`), input.FailedPrecondition, `not in any subnet`},
		{makePort(`"addresses": ["192.168.1.5"]`), input.FailedPrecondition, `not in any subnet`},
		{makePort(`"addresses": ["10.0.0.0"]`), input.FailedPrecondition, `is reserved`},
		{makePort(`"addresses": ["10.0.0.1"]`), input.FailedPrecondition, `is reserved`},
		{makePort(`"addresses": ["10.0.0.255"]`), input.FailedPrecondition, `is reserved`},
		{makePort(`"subnets": ["missing"]`), input.NotFound, `subnets "missing"`},
		{makePort(`"subnets": ["a","b","c","d","e","f","g","h","i"]`), input.InvalidArgument, `the limit is 8`},
		{`{"update_port": {"name": "web"}}`, input.InvalidArgument, `changes nothing`},
		{`{"update_port": {"name": "web", "update_fields": ["host"]}}`, input.InvalidArgument, `update_fields "host"`},
		{
			`{"update_port": {"name": "web", "update_fields": ["mac"], "tags": ["a"]}}`, input.InvalidArgument,
			`does not list tags`,
		},
		{
			`{"update_port": {"name": "web", "update_fields": ["addresses"]}}`, input.InvalidArgument,
			`at least one address`,
		},
		{`{"move_port": {"name": "web"}}`, input.InvalidArgument, `host "": is required`},
		{`{"move_port": {"name": "web", "host": "host-2", "unbind": true}}`, input.InvalidArgument, `host "host-2"`},
		{
			`{"move_port": {"name": "web", "host": "host-2", "expected_generation": 0}}`, input.Conflict,
			`is at generation 1`,
		},
		{`{"delete_port": {"name": "db"}}`, input.NotFound, `name "db": no such port`},
		{`{"create_subnet": {"name": "new", "prefix": "10.1.0.5/24"}}`, input.InvalidArgument, `use 10.1.0.0/24`},
		{
			`{"create_subnet": {"name": "new", "prefix": "::ffff:10.1.0.0/120"}}`, input.InvalidArgument,
			`use 10.1.0.0/24`,
		},
		{
			`{"create_subnet": {"name": "new", "prefix": "10.1.0.0/24", "router_address": "10.1.0.254"}}`,
			input.InvalidArgument, `is output only`,
		},
		{`{"update_subnet": {"name": "subnet-1", "new_name": "subnet-2"}}`, input.AlreadyExists, `new_name "subnet-2"`},
		{`{"create_subnet": {"name": "new", "prefix": "10.1.0.0/31"}}`, input.InvalidArgument, `too small`},
		{
			`{"create_subnet": {"name": "new", "prefix": "127.1.0.0/16"}}`, input.InvalidArgument,
			`reserved range 127.0.0.0/8`,
		},
		{`{"create_subnet": {"name": "new", "prefix": "10.0.0.0/8"}}`, input.AlreadyExists, `overlaps subnet subnet-1`},
		{
			`{"create_subnet": {"name": "new", "prefix": "192.168.0.0/16"}}`, input.FailedPrecondition,
			`contains route lan`,
		},
		{`{"update_subnet": {"name": "subnet-1", "prefix": "10.0.0.0/25"}}`, input.FailedPrecondition, `can only grow`},
		{`{"delete_subnet": {"name": "subnet-1"}}`, input.FailedPrecondition, `ports still use 1`},
		{`{"create_rule": {"name": "new", "action": "allow"}}`, input.InvalidArgument, `direction ""`},
		{makeRule(`"priority": 65536`), input.InvalidArgument, `priority "65536"`},
		{makeRule(`"protocol": "256"`), input.InvalidArgument, `protocol "256"`},
		{makeRule(`"protocol": "0"`), input.InvalidArgument, `protocol "0"`},
		{makeRule(`"ports": ["22"]`), input.InvalidArgument, `requires protocol tcp or udp`},
		{makeRule(`"protocol": "tcp", "ports": ["65536"]`), input.InvalidArgument, `ports "65536"`},
		{makeRule(`"protocol": "tcp", "ports": ["022"]`), input.InvalidArgument, `ports "022"`},
		{makeRule(`"protocol": "tcp", "ports": ["90-80"]`), input.InvalidArgument, `use 80-90`},
		{makeRule(`"remote_prefixes": ["10.0.0.5"]`), input.InvalidArgument, `use 10.0.0.5/32`},
		{makeRule(`"remote_prefixes": [""]`), input.InvalidArgument, `remote_prefixes ""`},
		{`{"update_rule": {"rule": {"name": "ssh", "protocol": "icmp"}}}`, input.InvalidArgument, `ports "22"`},
		{`{"update_rule": {}}`, input.InvalidArgument, `name ""`},
		{
			`{"create_route": {"name": "new", "prefix": "10.0.0.8/29", "next_hop": "web"}}`, input.FailedPrecondition,
			`inside subnet subnet-1`,
		},
		{
			`{"create_route": {"name": "new", "prefix": "192.168.1.0/24", "next_hop": "drop"}}`, input.AlreadyExists,
			`route lan`,
		},
		{`{"update_route": {"name": "lan", "prefix": "0.0.0.0/0", "next_hop": "db"}}`, input.NotFound, `next_hop "db"`},
	} {
		_, err := tryWrite(t, shard, test.operation)
		requireRefusal(t, err, test.code, test.message)
		require.Equal(t, expectedState, dumpShard(t, shard), test.operation)
	}
}

func TestOperationList(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	const create = `{"create_port": {"name": "web"}}`
	_, err := tryWrite(t, shard, create, create)
	requireRefusal(t, err, input.AlreadyExists, `operations[1].name "web"`)
	_, err = tryWrite(t, shard, create, `{"delete_tenant": {}}`)
	requireRefusal(t, err, input.InvalidArgument, "only operation")
	_, err = tryWrite(t, shard, create, `{"create_tenant": {}}`)
	requireRefusal(t, err, input.InvalidArgument, "first operation")
	_, err = shard.Write(Request{Tenant: "acme", Operations: make([]*fathomv1.Operation, input.MaxOperationsPerWrite+1)})
	requireRefusal(t, err, input.InvalidArgument, `operations "1001"`)
	_, err = shard.Write(Request{
		Tenant:          "acme",
		Operations:      parseOperations(t, create),
		ExpectedVersion: new(uint64(2)),
	})
	requireRefusal(t, err, input.Conflict, "at version 1")
	result, err := shard.Write(
		Request{Tenant: " acme\n", Operations: parseOperations(t, create), ExpectedVersion: new(uint64(1))},
	)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Version)
}

func TestOrdinarySpellingsAreNormalized(t *testing.T) {
	shard := newTestShard(t)
	created := mustWrite(t, shard, `{"create_rule": {"name": "\ufeffweb\r\n", "direction": " Ingress", "action": "DENY ",
		"protocol": "TCP", "ports": ["443", " 80 - 81", "443-443"], "remote_prefixes": ["FD00:0::/64", " 10.0.0.0/8"],
		"target_tags": ["b", "a ", "b"]}}`).Results[0].GetRule()
	expected := &fathomv1.FirewallRule{
		Id:             created.Id,
		Name:           "web",
		Direction:      "ingress",
		Action:         "deny",
		Priority:       new(uint32(input.DefaultRulePriority)),
		Protocol:       "tcp",
		Ports:          []string{"80-81", "443"},
		RemotePrefixes: []string{"10.0.0.0/8", "fd00::/64"},
		TargetTags:     []string{"a", "b"},
	}
	stored, err := shard.GetRule("acme", "web")
	require.NoError(t, err)
	require.EqualExportedValues(t, expected, created)
	require.EqualExportedValues(t, expected, stored)
}

func TestAllocationTakesLowestFreeAddressOfEachFamily(t *testing.T) {
	shard := newTestShard(t, "fd00::/64", "10.0.1.0/30", "10.0.0.0/29")
	mustWrite(t, shard, `{"create_port": {"name": "fixed", "addresses": ["10.0.0.3", "fd00::1:0:2"]}}`)
	for i, ipv4 := range []string{"10.0.0.2", "10.0.0.4", "10.0.0.5", "10.0.0.6", "10.0.1.2"} {
		require.Equal(t, []string{ipv4, fmt.Sprintf("fd00::%d", i+2)},
			createPort(t, shard, fmt.Sprint("port-", i)).Addresses)
	}
	_, err := tryWrite(t, shard, `{"create_port": {"name": "extra"}}`)
	requireRefusal(t, err, input.QuotaExceeded, "no subnet of this address family has a free address")
	mustWrite(t, shard, `{"delete_port": {"name": "port-1"}}`)
	require.Equal(t, []string{"10.0.0.4", "fd00::3"}, createPort(t, shard, "extra").Addresses)
}

func TestAllocatorAcrossLevels(t *testing.T) {
	const count = 64*64*64 + 70
	indexes := allocator{}
	for expected := range uint32(count) {
		require.Equal(t, expected, indexes.findLowestFree(7))
		indexes.setUsed(7, expected, true)
	}
	for index := count - 1; index >= 0; index-- {
		indexes.setUsed(7, uint32(index), false)
		require.EqualValues(t, index, indexes.findLowestFree(7))
	}
	require.Zero(t, indexes.words.Len())
}

func TestQuota(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"update_tenant": {"quota": {"max_subnets": 1, "max_ports": 1}}}`,
		`{"update_tenant": {"quota": {"max_rules": 1, "max_routes": 1}}}`,
		`{"create_port": {"name": "web"}}`,
		`{"create_route": {"name": "all", "prefix": "0.0.0.0/0", "next_hop": "DROP"}}`)
	for _, resource := range []string{"subnet", "port", "rule", "route"} {
		_, err := tryWrite(t, shard, `{"create_`+resource+`": {"name": "new"}}`)
		requireRefusal(t, err, input.QuotaExceeded, "quota of 1 "+resource)
	}
}

func TestGenerationAndBoundVersion(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	for _, step := range []struct {
		operation string
		// Host ID, generation and bound version.
		expected [3]uint64
	}{
		{`{"create_port": {"name": "web"}}`, [3]uint64{0, 0, 0}},
		{`{"move_port": {"name": "web", "host": "host-1"}}`, [3]uint64{256, 1, 3}},
		{`{"move_port": {"name": "web", "host": "host-1"}}`, [3]uint64{256, 1, 3}},
		{`{"update_port": {"name": "web", "tags": ["a"]}}`, [3]uint64{256, 1, 3}},
		{`{"move_port": {"name": "web", "host": "host-2", "expected_generation": 1}}`, [3]uint64{512, 2, 6}},
		{`{"move_port": {"name": "web", "unbind": true}}`, [3]uint64{0, 3, 7}},
	} {
		port := mustWrite(t, shard, step.operation).Results[0].GetPort()
		require.Equal(t, step.expected, [3]uint64{
			port.HostId, uint64(port.Generation), port.BoundVersion,
		}, step.operation)
	}
}

func TestRouteDropsAfterItsNextHopIsRecreated(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(
		t, shard, `{"create_port": {"name": "nat"}}`,
		`{"create_route": {"name": "out", "prefix": "0.0.0.0/0", "next_hop": "nat"}}`,
		`{"delete_port": {"name": "nat"}}`, `{"create_port": {"name": "nat"}}`,
	)
	route, err := GetResource[fathomv1.Route](shard, "acme", "out")
	require.NoError(t, err)
	require.Equal(t, input.DropNextHop, route.NextHop)
	require.True(t, route.NextHopDeleted)
}

func TestRestoreReusesNoVersionIDOrGeneration(t *testing.T) {
	const epoch = 1_800_000_000_000_000
	const move = `{"move_port": {"name": "web", "host": "host-2"}}`
	original := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, original, `{"create_port": {"name": "web", "host": "host-1"}}`)
	restored := loadChunks(t, original.Capture().Chunks(), NewLoader(1))
	discarded := mustWrite(t, original, move, `{"create_port": {"name": "db"}}`)

	restored.JumpEpoch(epoch)
	restored = loadChunks(t, restored.Capture().Chunks(), NewLoader(1))
	result := mustWrite(t, restored, move, `{"create_port": {"name": "db"}}`)
	require.EqualValues(t, epoch+1, result.Version)
	require.Greater(t, result.Results[0].GetPort().Generation, discarded.Results[0].GetPort().Generation)
	require.Equal(t, model.MakeID(epoch, 1), result.Results[1].GetPort().Id)
	require.True(t, restored.Replica().IsDeleted(discarded.Results[1].GetPort().Id))
	for version, expected := range map[uint64]bool{2: false, 3: true, epoch - 1: true, epoch: false} {
		require.Equal(t, expected, restored.IsVersionDiscarded(result.TenantID, version), version)
	}
}
