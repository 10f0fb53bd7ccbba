package catalog

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/balancer"
)

func findReleases(t *testing.T, shard *Shard, portName string) []AddressRelease {
	port, err := shard.GetPort("acme", portName)
	require.NoError(t, err)
	return shard.FindReleases(shard.replica.Tenant(port.TenantId), []uint64{port.Id})
}

// listReleasingHosts returns the sorted names of the hosts whose releases a wait for the port needs, with "any" for AnyHostID.
func listReleasingHosts(t *testing.T, shard *Shard, portName string) (names []string) {
	for _, release := range findReleases(t, shard, portName) {
		name := "any"
		for hostName, hostID := range testHostIDs {
			if hostID == release.HostID {
				name = hostName
			}
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestPortWaitNeedsEveryHostThatMayDeliverItsPackets(t *testing.T) {
	t.Parallel()
	const (
		deletion      = `{"delete_port": {"name": "old"}}`
		publicAddress = `{"update_port": {"name": "old", "public_addresses": ["spare"]}}`
		nat           = `{"update_port": {"name": "old", "nat": "old"}}`
		newNAT        = `{"create_nat": {"name": "new", "public_addresses": ["shared"]}}`
		newSubnet     = `{"create_subnet": {"name": "new", "prefix": "192.168.1.0/24"}}`
		defaultRoute  = `{"update_route": {"name": "old", "prefix": "0.0.0.0/0"}}`
		routeDeletion = `{"delete_route": {"name": "old"}}`
	)
	removalOfRouting := []string{routeDeletion, `{"delete_nat": {"name": "old"}}`}
	for _, name := range []string{"old", "spare", "shared"} {
		removalOfRouting = append(removalOfRouting, fmt.Sprintf(`{"delete_public_address": {"name": %q}}`, name))
	}
	create := func(fields string) string { return fmt.Sprintf(`{"create_port": {"name": "new", %s}}`, fields) }
	const unusedAddress = `"addresses": ["10.0.0.50"]`
	for name, test := range map[string]struct {
		// The port "old" is on host-1. No release of settled remains. The wait is for the port "new".
		settled, writes []string
		expected        []string
	}{
		"unused address":  {nil, []string{publicAddress, deletion, routeDeletion, create(unusedAddress)}, nil},
		"private address": {nil, []string{deletion, create(`"addresses": ["10.0.0.6"]`)}, []string{"host-1"}},
		"moves and a rename": {
			[]string{`{"update_port": {"name": "old", "new_name": "new", "tags": ["db"]}}`},
			[]string{`{"move_port": {"name": "new", "host": "host-2"}}`, `{"move_port": {"name": "new", "host": "host-3"}}`},
			[]string{"host-1", "host-2"},
		},
		"public address":        {[]string{publicAddress}, []string{deletion, create(unusedAddress + `, "public_addresses": ["spare"]`)}, []string{"host-1"}},
		"routed public address": {[]string{defaultRoute}, []string{create(unusedAddress + `, "public_addresses": ["spare"]`)}, []string{"any"}},
		"formerly routed public address": {
			[]string{defaultRoute}, []string{routeDeletion, create(unusedAddress + `, "public_addresses": ["spare"]`)}, []string{"any"},
		},
		"public address beside routing":                 {nil, []string{routeDeletion, create(unusedAddress + `, "public_addresses": ["spare"]`)}, nil},
		"NAT block beside a default route":              {[]string{defaultRoute}, []string{create(unusedAddress + `, "nat": "old"`)}, nil},
		"private address beside a former default route": {[]string{defaultRoute}, []string{routeDeletion, create(unusedAddress)}, nil},
		"same NAT block":                                {[]string{nat}, []string{deletion, `{"delete_nat": {"name": "old"}}`, newNAT, create(unusedAddress + `, "nat": "new"`)}, []string{"host-1"}},
		"other NAT block":                               {[]string{nat}, []string{create(unusedAddress + `, "nat": "old"`), deletion}, nil},
		"former backend":                                {nil, []string{deletion, create(unusedAddress + `, "tags": ["web"]`)}, []string{"host-1"}},
		"current backend":                               {nil, []string{create(unusedAddress + `, "tags": ["web"]`)}, []string{"host-1"}},
		"backend of another service at the address": {nil, []string{
			`{"create_load_balancer": {"name": "new", "address": "10.0.0.100", "ports": ["81"], "backend_tag": "db"}}`, create(unusedAddress + `, "tags": ["db"]`),
		}, []string{"host-1"}},
		"address of a load balancer": {
			nil, []string{`{"delete_load_balancer": {"name": "old"}}`, create(`"addresses": ["10.0.0.100"]`)}, []string{"host-1"},
		},
		"next hop": {nil, []string{create(unusedAddress), `{"update_route": {"name": "old", "next_hop": "new"}}`}, []string{"any"}},
		"backend of a next hop": {
			[]string{`{"update_route": {"name": "old", "next_hop_load_balancer": "hop"}}`},
			[]string{create(unusedAddress + `, "tags": ["routers"]`)}, []string{"any"},
		},
		"routed address":            {nil, []string{newSubnet, create(`"subnets": ["new"]`)}, []string{"any"}},
		"formerly routed address":   {nil, slices.Concat(removalOfRouting, []string{newSubnet, create(`"subnets": ["new"]`)}), []string{"any"}},
		"address that was dropped":  {removalOfRouting, []string{newSubnet, create(`"subnets": ["new"]`)}, nil},
		"old subnet beside routing": {nil, slices.Concat(removalOfRouting, []string{newSubnet, create(unusedAddress)}), nil},
		"added part of a subnet": {
			nil, []string{`{"update_subnet": {"name": "old", "prefix": "10.1.0.0/22"}}`, create(`"addresses": ["10.1.3.9"]`)}, []string{"any"},
		},
		"old part of a subnet": {nil, []string{`{"update_subnet": {"name": "old", "prefix": "10.1.0.0/22"}}`, create(`"addresses": ["10.1.0.9"]`)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newSampleShard(t)
			for _, operation := range test.settled {
				mustWrite(t, shard, operation)
			}
			shard.addressReleases.AssignIndex(1)
			shard.addressReleases.Prune(math.MaxUint64, func(AddressRelease) bool { return true })
			for _, operation := range test.writes {
				mustWrite(t, shard, operation)
			}
			require.Equal(t, test.expected, listReleasingHosts(t, shard, "new"))
			loaded := loadChunks(t, shard.Capture().Chunks(), NewLoader(1))
			require.Equal(t, findReleases(t, shard, "new"), findReleases(t, loaded, "new"))
		})
	}
}

func TestBackendThatLeavesWithItsBalancerReleasesItsAddress(t *testing.T) {
	t.Parallel()
	shard := newSampleShard(t)
	mustWrite(t, shard, `{"delete_load_balancer": {"name": "old"}}`, `{"delete_port": {"name": "old"}}`,
		`{"create_port": {"name": "new", "addresses": ["10.0.0.100"]}}`)
	require.Equal(t, []string{"host-1"}, listReleasingHosts(t, shard, "new"))
}

func TestWriteWithTooManyReleasesReleasesEverything(t *testing.T) {
	t.Parallel()
	shard := newTestShard(t, "10.0.0.0/16")
	const tagCount, balancersPerTag = 3, 50
	mustWrite(t, shard, fmt.Sprintf(`{"update_tenant": {"quota": {"max_load_balancers": %d}}}`, tagCount*balancersPerTag))
	var deletions []string
	for tag := range tagCount {
		var creations []string
		for index := range balancersPerTag {
			creations = append(creations, formatBalancerCreation(fmt.Sprint("balancer-", tag, "-", index), fmt.Sprintf(`"backend_tag": "tag-%d"`, tag)))
		}
		for index := range balancer.MaxBackends {
			creations = append(creations, fmt.Sprintf(`{"create_port": {"name": "port-%d-%d", "host": "host-1", "tags": ["tag-%[1]d"]}}`, tag, index))
			deletions = append(deletions, fmt.Sprintf(`{"delete_port": {"name": "port-%d-%d"}}`, tag, index))
		}
		mustWrite(t, shard, creations...)
	}
	mustWrite(t, shard, append(deletions, `{"create_port": {"name": "new"}}`)...)
	require.Len(t, shard.addressReleases.Capture(), 1)
	require.Equal(t, []string{"any"}, listReleasingHosts(t, shard, "new"))
}
