package core

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// The expected slice comes from what the API returns and from the gateways' verdict on single packets. It uses no code
// of this package.

// sampledServices has members and non-members of every service range that the tests' rules name.
var sampledServices = []policy.Service{
	{Protocol: 1}, {Protocol: 6, Port: 22}, {Protocol: 6, Port: 23}, {Protocol: 6, Port: 24}, {Protocol: 6, Port: 80},
	{Protocol: 17, Port: 22}, {Protocol: 17, Port: 23}, {Protocol: 17, Port: 53}, {Protocol: 6, Port: 40_000},
}

// copyEqualFields copies the singular fields that have the same name and type in both messages, so that a new field is
// expected on hosts without a change to this test.
func copyEqualFields(destination, source proto.Message) {
	target := destination.ProtoReflect()
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		other := target.Descriptor().Fields().ByName(field.Name())
		if other != nil && other.Kind() == field.Kind() && !field.IsList() {
			target.Set(other, value)
		}
		return true
	})
}

func (c *testCluster) getPort(portID uint64) *fathomv1.Port {
	return c.shards[model.ShardOfID(portID)].GetPortByID(portID)
}

func (c *testCluster) computeExpectedPort(portID uint64) *sessionv1.Port {
	port := c.getPort(portID)
	mac, err := net.ParseMAC(port.Mac)
	require.NoError(c.t, err)
	expected := &sessionv1.Port{PortId: portID, Mac: mac, UnderlayMtu: c.registry.Replica().PacketKeys().UnderlayMtu}
	copyEqualFields(expected, port)
	expected.Balancers = c.computeExpectedBalancers(port)
	expected.Draining = expected.Draining && len(expected.Balancers) > 0
	subnets, _, err := c.shards[model.ShardOfID(portID)].ListSubnets(port.Tenant, catalog.Page{})
	require.NoError(c.t, err)
	for _, text := range port.Addresses {
		address := netip.MustParseAddr(text)
		subnet := subnets[slices.IndexFunc(subnets, func(subnet *fathomv1.Subnet) bool {
			return netip.MustParsePrefix(subnet.Prefix).Contains(address)
		})]
		encoded := &sessionv1.PortAddress{
			Prefix: append(address.AsSlice(), byte(netip.MustParsePrefix(subnet.Prefix).Bits())),
			Router: netip.MustParseAddr(subnet.RouterAddress).AsSlice(),
		}
		copyEqualFields(encoded, subnet)
		for _, server := range subnet.DnsServers {
			encoded.DnsServers = append(encoded.DnsServers, netip.MustParseAddr(server).AsSlice())
		}
		expected.Addresses = append(expected.Addresses, encoded)
	}
	return expected
}

// computeExpectedBalancers derives the load balancers of port from their descriptions in the API, in order of name.
func (c *testCluster) computeExpectedBalancers(port *fathomv1.Port) (expected []*sessionv1.Balancer) {
	balancers, _, err := catalog.ListResources[fathomv1.LoadBalancer](c.shards[model.ShardOfID(port.Id)], port.Tenant, catalog.Page{})
	require.NoError(c.t, err)
	for _, balancer := range balancers {
		if !slices.Contains(port.Tags, balancer.BackendTag) {
			continue
		}
		encoded := &sessionv1.Balancer{
			Address: netip.MustParseAddr(balancer.Address).AsSlice(), IsPublic: balancer.PublicAddress != "",
			Protocol: map[string]uint32{"tcp": 6, "udp": 17}[balancer.Protocol],
		}
		copyEqualFields(encoded, balancer)
		for _, text := range balancer.Ports {
			var first, last uint32
			_, _ = fmt.Sscanf(text, "%d-%d", &first, &last)
			encoded.PortRanges = append(encoded.PortRanges, first<<16|max(first, last))
		}
		_, target, _ := strings.Cut(balancer.HealthCheck, ":")
		_, _ = fmt.Sscanf(target, "%d%s", &encoded.HealthCheckPort, &encoded.HealthCheckPath)
		expected = append(expected, encoded)
	}
	return expected
}

// checkSlice requires that the host holds what a computation from scratch gives.
func (h *testHost) checkSlice() {
	h.checkPorts()
	for key, rule := range h.rules {
		h.checkRule(key, rule)
	}
}

func (h *testHost) checkPorts() {
	t := h.cluster.t
	expectedTenants := map[uint64]bool{}
	var expectedPortCount int
	for _, shard := range h.cluster.shards[1:] {
		for _, portID := range shard.ListPortIDsOnHost(h.id) {
			expected := h.cluster.computeExpectedPort(portID)
			expected.ExternalAccess = computeExpectedAccess(h.cluster.getPort(portID))
			require.True(t, expected.EqualVT(h.ports[portID]), "host %d has %v: expected %v", h.id, h.ports[portID], expected)
			expectedTenants[expected.TenantId] = true
			expectedPortCount++
		}
	}
	require.Len(t, h.ports, expectedPortCount)
	require.Equal(t, sortKeys(expectedTenants), sortKeys(h.appliedVersions))
}

// checkRulesOfCurrentTenants requires that no version has reached the host before the direct rules that it changed.
func (h *testHost) checkRulesOfCurrentTenants() {
	for key, rule := range h.rules {
		if h.appliedVersions[rule.TenantId] == h.cluster.state.GetTenant(rule.TenantId).Version() {
			h.checkRule(key, rule)
		}
	}
}

func (h *testHost) checkRule(key offload.Key, rule *heldRule) {
	c := h.cluster
	port := c.getPort(key.PortID)
	peer := c.getPort(rule.PeerPortId)
	require.Equal(c.t,
		[]any{port.GetTenantId(), port.GetHostId(), port.GetGeneration(), peer.GetHostId(), peer.GetGeneration()},
		[]any{rule.TenantId, h.id, rule.Generation, rule.PeerHostId, rule.PeerGeneration}, "rule %v", key)
	peerIndex := slices.IndexFunc(c.hosts, func(host *testHost) bool { return host.id == peer.HostId })
	peerHost, err := c.registry.GetHost(formatHostName(peerIndex))
	require.NoError(c.t, err)
	var peerAddress netip.AddrPort
	require.NoError(c.t, peerAddress.UnmarshalBinary(rule.PeerAddress))
	require.Equal(c.t, peerHost.UnderlayAddress, peerAddress.String())

	tenant := c.shards[model.ShardOfID(rule.TenantId)].Replica().Tenant(rule.TenantId)
	rule.checkPermissions(c.t, rule.outbound,
		policy.Resolve(tenant, port.Id, key.Local.Addr(), key.Remote.Addr()), peer.Id)
	rule.checkPermissions(c.t, rule.inbound,
		policy.Resolve(tenant, peer.Id, key.Remote.Addr(), key.Local.Addr()), port.Id)
}

// checkPermissions requires that permissions has exactly the sampled packets that a gateway delivers to receiverID.
func (r *heldRule) checkPermissions(t testing.TB, permissions *policy.Permissions, path policy.Path, receiverID uint64) {
	permissions = cmp.Or(permissions, &policy.Permissions{})
	for _, service := range sampledServices {
		reply := policy.Traffic{Service: sampledServices[1], Reply: true, OpenerPortID: receiverID, Opening: service}
		for _, traffic := range []policy.Traffic{{Service: service}, reply} {
			expected := path.Permits(traffic) && path.Destination.ID() == receiverID
			coverage := sessioncodec.DecodeServiceSet(r.Coverage)
			isCovered := len(coverage) == 0 || coverage.Contains(traffic.Service) && coverage.Contains(traffic.Opening)
			if isCovered && permissions.Permits(traffic, receiverID) != expected {
				t.Fatalf("a direct rule to port %d gives %+v the verdict %t", receiverID, traffic, !expected)
			}
		}
	}
}

func TestEveryOperationReachesTheSlice(t *testing.T) {
	f := newOffloadedFlow(t)
	testedKinds := map[protoreflect.Name]bool{}
	for _, text := range []string{
		`update_tenant: {quota: {}}`,
		`create_subnet: {name: "second", prefix: "192.168.0.0/24"}`,
		`create_port: {name: "new", host: "host-0", addresses: "192.168.0.5"}`,
		`update_subnet: {name: "second", prefix: "192.168.0.0/23"}`,
		`update_subnet: {name: "subnet-1", prefix: "10.0.0.0/15"}`,
		`update_subnet: {name: "second", dns_servers: "192.168.0.53", search_domain: "corp.example"}`,
		`update_port: {name: "new", max_bits_per_second: 1000000, max_packets_per_second: 1000}`,
		`update_subnet: {name: "second", new_name: "renamed"}`,
		`update_port: {name: "new", addresses: ["192.168.1.5", "10.1.0.5"]}`,
		`update_port: {name: "new", mac: "02:00:00:00:00:09"}`,
		`update_port: {name: "db", ip_forwarding: true}`,
		`create_rule: {name: "ssh", direction: "ingress", action: "deny", protocol: "tcp", ports: "22", target_tags: "a"}`,
		`update_port: {name: "db", tags: "a"}`,
		`update_rule: {rule: {name: "ssh", ports: "23"}, update_fields: "ports"}`,
		`delete_rule: {name: "ssh"}`,
		`create_route: {name: "egress", prefix: "172.16.0.0/12", next_hop: "db"}`,
		`update_route: {name: "egress", prefix: "0.0.0.0/0"}`,
		`create_public_address: {name: "own"}`,
		`create_public_address: {name: "shared"}`,
		`create_nat: {name: "egress", public_addresses: "shared"}`,
		`update_nat: {name: "egress", block_size: 64}`,
		`update_port: {name: "web", nat: "egress"}`,
		`update_port: {name: "web", public_addresses: "own"}`,
		`update_port: {name: "web", update_fields: ["nat", "public_addresses"]}`,
		`delete_nat: {name: "egress"}`,
		`update_port: {name: "db", draining: true}`,
		`create_load_balancer: {name: "front", ports: "80", backend_tag: "a"}`,
		`update_load_balancer: {name: "front", ports: ["80", "8000-8999"], health_check: "http:8080/ready"}`,
		`update_port: {name: "web", tags: "b"}`,
		`update_load_balancer: {name: "front", backend_tag: "b", protocol: "udp", health_check: "tcp:53", passthrough: true}`,
		`update_load_balancer: {name: "front", public_address: "own"}`,
		`delete_load_balancer: {name: "front"}`,
		`delete_public_address: {name: "own"}`,
		`update_route: {name: "egress", next_hop: "other"}`,
		`delete_route: {name: "egress"}`,
		`move_port: {name: "db", host: "host-2"}`,
		`move_port: {name: "db", unbind: true}`,
		`delete_port: {name: "new"}`,
		`delete_subnet: {name: "renamed"}`,
		`delete_tenant: {force: true}`,
		`create_tenant: {}`,
	} {
		operation := parseOperation("%s", text)
		f.write(testTenant, operation)
		f.hosts[0].reportFlow(kindRouted, newKey(f.web.Id, "10.0.0.10", "172.20.1.1"), 0, heavyRate)
		f.advanceTime(100 * time.Millisecond)
		for _, host := range f.hosts {
			host.checkSlice()
		}
		message := operation.ProtoReflect()
		testedKinds[message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name()] = true
	}
	require.Len(t, testedKinds, new(fathomv1.Operation).ProtoReflect().Descriptor().Oneofs().Get(0).Fields().Len())
}

// computeExpectedAccess derives a port's access from its description in the API.
func computeExpectedAccess(port *fathomv1.Port) *sessionv1.ExternalAccess {
	access := &sessionv1.ExternalAccess{}
	for _, address := range port.PublicIpAddresses {
		access.PublicAddresses = append(access.PublicAddresses, netip.MustParseAddr(address).AsSlice())
	}
	if address, ports, hasBlock := strings.Cut(port.NatBlock, ":"); hasBlock {
		var lastPort uint32
		_, _ = fmt.Sscanf(ports, "%d-%d", &access.NatFirstPort, &lastPort)
		access.NatAddress, access.NatPortCount = netip.MustParseAddr(address).AsSlice(), lastPort-access.NatFirstPort+1
	}
	if access.SizeVT() == 0 {
		return nil
	}
	return access
}
