package catalog

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/input"
)

func formatBalancerCreation(name, fields string) string {
	return fmt.Sprintf(`{"create_load_balancer": {"name": %q, %s}}`, name, fields)
}

func formatTaggedPorts(prefix, tag string, count int) (operations []string) {
	for index := range count {
		operations = append(operations, fmt.Sprintf(`{"create_port": {"name": "%s-%d", "host": "host-1", "tags": [%q]}}`, prefix, index, tag))
	}
	return operations
}

func TestBalancerInputIsNormalizedOrRefused(t *testing.T) {
	t.Parallel()
	shard := newSampleShard(t)
	created := mustWrite(t, shard, formatBalancerCreation("front",
		`"backend_tag": " web ", "ports": ["443", "80-90,85-100", "101"], "health_check": " HTTP:80 "`)).Results[0].GetLoadBalancer()
	expected := &fathomv1.LoadBalancer{
		Id: created.Id, Name: "front", Address: "10.0.0.2", Subnet: "subnet-1", Protocol: "tcp", Ports: []string{"80-101", "443"},
		BackendTag: "web", HealthCheck: "http:80/", DnsName: "front.balancer.internal", BackendCount: 1,
	}
	require.True(t, expected.EqualVT(created), "%v", created)
	mustWrite(t, shard, `{"update_port": {"name": "old", "public_addresses": ["spare"]}}`,
		formatBalancerCreation("public", `"backend_tag": "web", "public_address": "old", "ports": ["80"]`),
		`{"update_route": {"name": "old", "next_hop_load_balancer": "hop"}}`)
	before := dumpState(t, shard)
	for fields, message := range map[string]string{
		`"protocol": "icmp"`:                             "must be tcp, udp or any",
		`"protocol": "any"`:                              "requires passthrough",
		`"health_check": "tcp:80/path"`:                  "must be tcp:PORT or http:PORT/PATH",
		`"health_check": "tcp:0"`:                        "must be tcp:PORT or http:PORT/PATH",
		`"health_check": "http:80/%zz"`:                  "two hexadecimal digits",
		`"health_check": "http:80/a\r\nHost: b"`:         "printable ASCII",
		`"address": "10.0.0.5"`:                          "is in use by port target",
		`"address": "10.0.0.1"`:                          "is reserved",
		`"address": "10.9.0.1"`:                          "is not in any subnet",
		`"address": "10.0.0.9", "subnet": "old"`:         "is not in subnet old",
		`"address": "10.0.0.100", "ports": ["70-80"]`:    "is in use by load balancer old",
		`"address": "10.0.0.101", "protocol": "udp"`:     "is in use by load balancer hop",
		`"public_address": "old"`:                        "is in use by load balancer public",
		`"public_address": "spare"`:                      "is in use by port old",
		`"public_address": "shared"`:                     "is in use by nat old",
		`"public_address": "old", "subnet": "old"`:       "must be empty if public_address is set",
		`"public_address": "old", "address": "10.0.0.9"`: "must be empty or 203.0.113.",
	} {
		_, err := tryWrite(t, shard, formatBalancerCreation("new", `"backend_tag": "new", `+fields))
		require.ErrorContains(t, err, message, fields)
	}
	for operation, message := range map[string]string{
		`{"create_port": {"name": "new", "addresses": ["10.0.0.100"]}}`:                            "is in use by load balancer old",
		`{"create_port": {"name": "new", "public_addresses": ["old"]}}`:                            "is in use by load balancer public",
		`{"create_nat": {"name": "new", "public_addresses": ["old"]}}`:                             "is in use by load balancer public",
		`{"delete_public_address": {"name": "old"}}`:                                               "is in use",
		`{"delete_load_balancer": {"name": "hop"}}`:                                                "is in use",
		`{"update_load_balancer": {"name": "hop", "protocol": "tcp"}}`:                             "is the next hop of routes",
		`{"update_route": {"name": "old", "next_hop_load_balancer": "old"}}`:                       "must have passthrough",
		`{"update_route": {"name": "old", "next_hop_load_balancer": "hop", "next_hop": "target"}}`: "must be empty if next_hop is set",
	} {
		_, err := tryWrite(t, shard, operation)
		require.ErrorContains(t, err, message, operation)
	}
	require.Equal(t, before, dumpState(t, shard))
	require.Equal(t, `addresses "10.0.0.100": is in use by a load balancer`, RedactRefusal(`addresses "10.0.0.100": is in use by load balancer old`))
}

func TestSharedBalancerAddressIsFreedByItsLastUser(t *testing.T) {
	t.Parallel()
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, formatBalancerCreation("tcp", `"backend_tag": "dns"`),
		formatBalancerCreation("udp", `"backend_tag": "dns", "address": "10.0.0.2", "protocol": "udp"`))
	mustWrite(t, shard, `{"delete_load_balancer": {"name": "tcp"}}`)
	_, err := tryWrite(t, shard, `{"delete_subnet": {"name": "subnet-1"}}`)
	requireRefusal(t, err, input.FailedPrecondition, "ports or load balancers still use 1")
	require.Equal(t, []string{"10.0.0.3"}, createPort(t, shard, "first").Addresses)
	mustWrite(t, shard, `{"delete_load_balancer": {"name": "udp"}}`)
	require.Equal(t, []string{"10.0.0.2"}, createPort(t, shard, "second").Addresses)
}

func TestInternalBalancerGetsNoAddressOfAPublicOne(t *testing.T) {
	shard := newTestShard(t, "203.0.113.0/24")
	_, err := shard.Write(Request{
		Tenant: "acme", Operations: parseOperations(t, `{"create_public_address": {"name": "ip"}}`,
			`{"create_load_balancer": {"name": "public", "backend_tag": "web", "public_address": "ip", "passthrough": true}}`),
		ReservedAddresses: []*commandv1.ReservedAddress{{ReservationId: 1, Prefix: []byte{203, 0, 113, 2, 32}}},
	})
	require.NoError(t, err)
	created := mustWrite(t, shard, `{"create_load_balancer": {"name": "internal", "backend_tag": "web"}}`)
	require.Equal(t, "203.0.113.3", created.Results[0].GetLoadBalancer().Address)
	require.Equal(t, []string{"203.0.113.2"}, createPort(t, shard, "port").Addresses)
}

func TestBackendLimitsApplyToTheResultOfEveryWrite(t *testing.T) {
	t.Parallel()
	shard := newTestShard(t, "10.0.0.0/16")
	mustWrite(t, shard, slices.Concat(formatTaggedPorts("web", "web", balancer.MaxBackends), formatTaggedPorts("db", "db", balancer.MaxBackends+1),
		[]string{
			`{"create_rule": {"name": "web", "direction": "ingress", "action": "allow", "target_tags": ["web"], "remote_tags": ["web"]}}`,
			`{"update_tenant": {"quota": {"max_load_balancers": 100}}}`, formatBalancerCreation("front", `"backend_tag": "web"`),
		})...)
	for _, operation := range []string{
		`{"create_port": {"name": "new", "tags": ["web"]}}`, `{"update_port": {"name": "db-0", "tags": ["web"]}}`,
		formatBalancerCreation("new", `"backend_tag": "db"`), `{"update_load_balancer": {"name": "front", "backend_tag": "db"}}`,
	} {
		_, err := tryWrite(t, shard, operation)
		requireRefusal(t, err, input.QuotaExceeded, "257 ports would have this tag")
	}
	mustWrite(t, shard, `{"create_port": {"name": "new", "tags": ["web"]}}`, `{"delete_port": {"name": "web-0"}}`)

	var creations []string
	for index := range MaxBalancersPerPort {
		creations = append(creations, formatBalancerCreation(fmt.Sprint("more-", index), `"backend_tag": "web"`))
	}
	_, err := tryWrite(t, shard, creations...)
	requireRefusal(t, err, input.QuotaExceeded, "would be a backend of 65 load balancers")
	require.Len(t, mustWrite(t, shard, creations[1:]...).Change.Mutations, len(creations[1:])+balancer.MaxBackends, "each backend is put once")
}

func TestFormerBackendsReleaseTheBalancersAddress(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{
		`{"delete_load_balancer": {"name": "old"}}`, `{"update_load_balancer": {"name": "old", "address": "10.0.0.9"}}`,
		`{"update_load_balancer": {"name": "old", "backend_tag": "db"}}`, `{"update_port": {"name": "old", "tags": ["db"]}}`,
		`{"delete_port": {"name": "old"}}`, `{"move_port": {"name": "old", "host": "host-2"}}`,
	} {
		shard := newSampleShard(t)
		mustWrite(t, shard, operation)
		require.True(t, slices.ContainsFunc(shard.GetAddressReleases().Capture(), func(release AddressRelease) bool {
			return release.Prefix.Addr() == netip.MustParseAddr("10.0.0.100") && release.HostID == testHostIDs["host-1"]
		}), operation)
	}
}

// Frontends and waits rely on the second property: a change puts each port whose load balancers it alters, and no other backend.
func TestBackendsFollowTagsThroughRandomWrites(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	shard := newTestShard(t, "10.0.0.0/24")
	replica := loadChunks(t, shard.Replica().Capture().Chunks(), model.NewLoader(1, model.Options{}))
	drawName := func() string { return fmt.Sprint("n", random.IntN(4)) }
	describePorts := func(tenant *model.Tenant) map[uint64]string {
		descriptions := map[uint64]string{}
		for port := range tenant.Ports() {
			for record := range tenant.BalancersOfPort(port) {
				descriptions[port.ID()] += fmt.Sprint(*record)
			}
		}
		return descriptions
	}
	savedCount := 0
	for range 6000 {
		var operations []string
		changesOnlyPorts := true
		for range 1 + random.IntN(3) {
			index := random.IntN(6)
			changesOnlyPorts = changesOnlyPorts && index < 3
			operations = append(operations, fmt.Sprintf([]string{
				`{"create_port": {"name": %q, "tags": [%q, %q]}}`, `{"update_port": {"name": %q, "tags": [%q, %q]}}`, `{"delete_port": {"name": %[1]q}}`,
				`{"create_load_balancer": {"name": %[1]q, "backend_tag": %[2]q}}`,
				`{"update_load_balancer": {"name": %[1]q, "backend_tag": %[2]q}}`, `{"delete_load_balancer": {"name": %[1]q}}`,
			}[index], drawName(), drawName(), drawName()))
		}
		result, err := tryWrite(t, shard, operations...)
		if err != nil {
			continue
		}
		savedCount++
		tenant := replica.Tenant(result.TenantID)
		before := describePorts(tenant)
		var delta model.Delta
		require.NoError(t, replica.Apply(result.Change, &delta))
		after := describePorts(tenant)
		for port := range tenant.Ports() {
			isPut := slices.ContainsFunc(delta.Ports, func(change model.PortDelta) bool { return change.ID == port.ID() })
			require.True(t, isPut || before[port.ID()] == after[port.ID()], "%s", operations)
		}
		require.True(t, !changesOnlyPorts || len(delta.Ports) == len(operations), "%s", operations)
		for tag := range model.TagID(4) {
			var expectedIDs []uint64
			for port := range tenant.Ports() {
				if slices.Contains(port.Tags(), tag) && len(balancer.ListByTag(tenant.GenericTables(), tag)) > 0 {
					expectedIDs = append(expectedIDs, port.ID())
				}
			}
			slices.Sort(expectedIDs)
			require.Equal(t, expectedIDs, balancer.ListBackendIDs(tenant.GenericTables(), tag), "%s", operations)
		}
		if savedCount%50 == 0 {
			require.Equal(t, dumpState(t, shard), dumpState(t, loadChunks(t, shard.Capture().Chunks(), NewLoader(1))))
		}
	}
	require.Greater(t, savedCount, 1000)
}

// BenchmarkBalancerInLargeTenant measures writes to a tenant with 1,000,000 ports, whose oldest have the backend tag.
func BenchmarkBalancerInLargeTenant(b *testing.B) {
	shard := newTestShard(b, "10.0.0.0/8")
	mustWrite(b, shard, append(formatTaggedPorts("web", "web", balancer.MaxBackends-1), `{"update_tenant": {"quota": {"max_ports": 1000000}}}`)...)
	for index := range 999 {
		mustWrite(b, shard, formatTaggedPorts(fmt.Sprint("other-", index), "other", 1000)...)
	}
	run := func(name string, texts ...string) {
		operations := parseOperations(b, texts...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for index := range operations {
					_, err := shard.Write(Request{Tenant: "acme", Operations: operations[index : index+1], HostIDs: testHostIDs})
					require.NoError(b, err)
				}
			}
		})
	}
	creation, portDeletion := formatBalancerCreation("front", `"backend_tag": "web"`), `{"delete_port": {"name": "new-0"}}`
	run("port_without_balancer", formatTaggedPorts("new", "web", 1)[0], portDeletion)
	// The creation puts the backends, which makes them the newest ports, so the full scan can be timed only once.
	startTime := time.Now()
	mustWrite(b, shard, creation)
	b.Log("the creation with a full scan took", time.Since(startTime))
	run("delete_and_create_balancer", `{"delete_load_balancer": {"name": "front"}}`, creation)
	run("other_port", formatTaggedPorts("new", "other", 1)[0], portDeletion)
	run("backend", formatTaggedPorts("new", "web", 1)[0], portDeletion)
}
