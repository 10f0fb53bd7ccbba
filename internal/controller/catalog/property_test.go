package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"fathom.example/fathom/internal/model"
)

// drawOperation returns an operation over few names and addresses, so that many conflict.
func drawOperation(t *rapid.T) string {
	choose := func(values ...string) string { return rapid.SampledFrom(values).Draw(t, "value") }
	name := choose("a", "b", "c", "d")
	host := choose("host-1", "host-2", "host-3")
	tags := choose(``, `"x"`, `"y"`, `"x", "z"`, `"p", "q", "r", "s", "x"`)
	addresses := choose(``, ``, `"10.0.0.2"`, `"10.0.0.3", "fd00::2"`, `"10.0.0.4", "10.0.1.2", "fd00::3", "fd00::4"`)
	prefix := choose("10.0.0.0/29", "10.0.0.0/24", "10.0.1.0/30", "10.0.0.0/8", "fd00::/64", "::/0")
	nextHop := choose("a", "b", "drop")
	return choose(
		fmt.Sprintf(
			`{"create_port": {"name": %q, "host": %q, "tags": [%s], "addresses": [%s]}}`, name, host, tags, addresses,
		),
		fmt.Sprintf(`{"create_port": {"name": %q, "tags": [%s]}}`, name, tags),
		fmt.Sprintf(`{"update_port": {"name": %q, "tags": [%s], "addresses": [%s]}}`, name, tags, addresses),
		fmt.Sprintf(`{"update_port": {"name": %q, "new_name": %q}}`, choose("a", "b"), name),
		fmt.Sprintf(`{"move_port": {"name": %q, "host": %q}}`, name, host),
		fmt.Sprintf(`{"delete_%s": {"name": %q}}`, choose("port", "rule", "route", "subnet"), name),
		fmt.Sprintf(`{"%s_subnet": {"name": %q, "prefix": %q}}`, choose("create", "update"), name, prefix),
		fmt.Sprintf(`{"update_subnet": {"name": %q, "new_name": %q}}`, choose("a", "subnet-1"), name),
		fmt.Sprintf(
			`{"%s_route": {"name": %q, "prefix": %q, "next_hop": %q}}`, choose("create", "update"), name, prefix,
			nextHop,
		),
		fmt.Sprintf(
			`{"create_rule": {"name": %q, "direction": "egress", "action": "deny", "target_tags": [%s], "remote_prefixes": [%q]}}`,
			name, tags, prefix,
		),
		fmt.Sprintf(
			`{"update_rule": {"rule": {"name": %q, "remote_tags": [%s]}, "update_fields": ["remote_tags"]}}`, name,
			tags,
		),
		fmt.Sprintf(`{"update_tenant": {"quota": {"max_ports": %s}}}`, choose("2", "9")),
	)
}

func drawRequest(t *rapid.T) Request {
	operations := rapid.SliceOfN(rapid.Custom(drawOperation), 1, 3).Draw(t, "operations")
	switch rapid.IntRange(0, 20).Draw(t, "tenant operation") {
	case 10, 11:
		operations = slices.Insert(operations, 0, `{"create_tenant": {"subnets": ["10.0.0.0/29", "fd00::/64"]}}`)
	case 12:
		operations = []string{`{"delete_tenant": {"force": true}}`}
	}
	return Request{
		Tenant:     rapid.SampledFrom([]string{"acme", "other"}).Draw(t, "tenant"),
		Operations: parseOperations(t, operations...), HostIDs: testHostIDs,
	}
}

// dumpReplica lists a replica's content independently of its layout.
func dumpReplica(replica *model.Shard) []string {
	var lines []string
	for tenant := range replica.Tenants() {
		lines = append(lines, fmt.Sprint(tenant.ID(), tenant.Version(), slices.Collect(tenant.RoutingTable().All())))
		for encoded := range tenant.GenericTables().Encode() {
			lines = append(lines, fmt.Sprint(tenant.ID(), encoded))
		}
		for port := range tenant.Ports() {
			lines = append(lines, fmt.Sprint(tenant.ID(), port.Encode()))
		}
		for rule := range tenant.Rules() {
			lines = append(lines, fmt.Sprint(tenant.ID(), rule.Encode()))
		}
	}
	slices.Sort(lines)
	return lines
}

// A controller that also saw refusals and dry runs, one that loaded a snapshot and
// saw only the accepted writes, and a replica that applied the changes must agree.
func TestReplicasAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leader := newTestShard(t, "10.0.0.0/29", "fd00::/64")
		follower := newTestShard(t, "10.0.0.0/29", "fd00::/64")
		replica := loadChunks(t, leader.Replica().Capture().Chunks(), model.NewLoader(1, model.Options{}))
		snapshot := leader.Capture()
		stateAtSnapshot := dumpShard(t, leader)
		for range 60 {
			request := drawRequest(t)
			request.DryRun = true
			dryResult, dryErr := leader.Write(request)
			request.DryRun = false
			result, err := leader.Write(request)
			require.Equal(t, dryErr, err)
			if err == nil {
				require.Equal(t, fmt.Sprint(dryResult.Results), fmt.Sprint(result.Results))
				followerResult, err := follower.Write(request)
				require.NoError(t, err)
				require.Equal(t, result.Change.String(), followerResult.Change.String())
				require.NoError(t, replica.Apply(result.Change, nil))
			}
			require.Equal(t, dumpShard(t, follower), dumpShard(t, leader))
			require.Equal(t, dumpReplica(leader.Replica()), dumpReplica(replica))
			if rapid.IntRange(0, 9).Draw(t, "reload") == 5 {
				require.Equal(t, stateAtSnapshot, dumpShard(t, loadChunks(t, snapshot.Chunks(), NewLoader(1))))
				snapshot = leader.Capture()
				stateAtSnapshot = dumpShard(t, leader)
				follower = loadChunks(t, snapshot.Chunks(), NewLoader(1))
			}
		}
		// A load derives these fields from the replica, so a difference is a leak.
		follower = loadChunks(t, leader.Capture().Chunks(), NewLoader(1))
		for leader.HasDeferredWork() {
			leader.RunDeferredWork()
		}
		require.Len(t, leader.usages, replica.TenantCount())
		require.Len(t, leader.directory.entries, replica.TenantCount())
		nameCount := 0
		for tenant := range replica.Tenants() {
			usage := leader.usages[tenant.ID()]
			require.Equal(t, dumpUsage(follower.usages[tenant.ID()]), dumpUsage(usage))
			for _, shard := range []*Shard{leader, follower} {
				summary, _ := shard.FindSummary(shard.TenantName(tenant.ID()))
				require.Equal(t, TenantSummary{tenant.ID(), int(shard.Quota(tenant.ID()).MaxWritesPerSecond)}, summary)
			}
			nameCount += 1 + tenant.PortCount() + tenant.RuleCount() + tenant.RoutingTable().Len() + usage.tagUseCounts.Len()
		}
		require.Equal(t, 2*nameCount, leader.names.entries.Len())
	})
}

// dumpUsage does not depend on the order of the entries in its tables.
func dumpUsage(usage *tenantUsage) string {
	tables := append([]any{&usage.allocator.words, &usage.tagUseCounts, &usage.referenceCounts}, usage.indexes...)
	for index, table := range tables {
		if listEntries := reflect.ValueOf(table).MethodByName("Entries"); listEntries.IsValid() {
			var lines []string
			for _, entry := range listEntries.Call(nil)[0].Seq2() {
				lines = append(lines, fmt.Sprint(entry))
			}
			tables[index] = slices.Sorted(slices.Values(lines))
		}
	}
	return fmt.Sprint(tables, usage.subnets, usage.portCountByHost)
}

func TestLoaderRefusesMissingChunk(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/16")
	for i := range entriesPerChunk {
		createPort(t, shard, fmt.Sprint("port-", i))
	}
	var chunks [][]byte
	for chunk, err := range shard.Capture().Chunks() {
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
	for missing := range chunks {
		loader := NewLoader(1)
		var err error
		for i := 0; i < len(chunks) && err == nil; i++ {
			if i != missing {
				err = loader.Load(chunks[i])
			}
		}
		if err == nil {
			_, err = loader.Finish()
		}
		require.Error(t, err, "chunk %d of %d is missing", missing, len(chunks))
	}
}
