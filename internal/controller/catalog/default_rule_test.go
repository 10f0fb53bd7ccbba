package catalog

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
)

func TestDefaultRuleAdmitsOnlyAddressesOfCurrentSubnets(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24", "fd00::/64")
	mustWrite(t, shard,
		`{"create_port": {"name": "router", "host": "host-1", "addresses": ["10.0.0.2"], "ip_forwarding": true}}`,
		`{"create_port": {"name": "guest", "host": "host-1", "addresses": ["10.0.0.3", "fd00::3"]}}`)
	listAdmitted := func() (admitted []string) {
		for tenant := range shard.Replica().Tenants() {
			router, _ := tenant.PortByAddress(netip.MustParseAddr("10.0.0.2"))
			for _, text := range []string{"10.0.0.2", "10.0.0.99", "10.0.1.1", "192.0.2.9", "fd00::99", "2001:db8::1"} {
				source := netip.MustParseAddr(text)
				destination := netip.MustParseAddr("fd00::3")
				if source.Is4() {
					destination = netip.MustParseAddr("10.0.0.3")
				}
				path := policy.Resolve(tenant, router.ID(), source, destination)
				if path.Judge(policy.Traffic{Service: policy.Service{Protocol: 6, Port: 22}}).Allowed {
					admitted = append(admitted, text)
				}
			}
		}
		return admitted
	}
	require.Equal(t, []string{"10.0.0.2", "10.0.0.99", "fd00::99"}, listAdmitted())
	mustWrite(t, shard, `{"update_subnet": {"name": "subnet-1", "prefix": "10.0.0.0/23"}}`,
		`{"create_subnet": {"name": "added", "prefix": "192.0.2.0/24"}}`)
	require.Equal(t, []string{"10.0.0.2", "10.0.0.99", "10.0.1.1", "192.0.2.9", "fd00::99"}, listAdmitted())
	mustWrite(t, shard, `{"delete_subnet": {"name": "added"}}`,
		`{"update_rule": {"rule": {"name": "allow-internal", "remote_prefixes": ["2001:db8::/32", " Internal "]}}}`,
		`{"update_rule": {"rule": {"name": "allow-internal", "priority": 5}}}`)
	require.Equal(t, []string{"10.0.0.2", "10.0.0.99", "10.0.1.1", "fd00::99", "2001:db8::1"}, listAdmitted())
	mustWrite(t, shard, `{"update_rule": {"rule": {"name": "allow-internal", "remote_prefixes": ["10.0.0.2/32"]}}}`)
	require.Equal(t, []string{"10.0.0.2"}, listAdmitted())
}

func TestFirstFeatureVersionHasNoInternalKeyword(t *testing.T) {
	require.Empty(t, input.NewDefaultRule(feature.Version1).RemotePrefixes)
	rule := &fathomv1.FirewallRule{Direction: "ingress", Action: "allow", RemotePrefixes: []string{"internal"}}
	_, err := input.ParseRule(rule, feature.Version1)
	require.ErrorContains(t, err, `remote_prefixes "internal"`)
}
