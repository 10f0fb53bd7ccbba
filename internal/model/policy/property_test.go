package policy

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy/policytest"
	"fathom.example/fathom/internal/model/route"
)

// networkPair applies the same random changes to a replica and to the reference.
// Values come from small sets with adjacent members, so that boundaries are hit.
type networkPair struct {
	random      *rand.Rand
	transaction *model.Transaction
	reference   referenceNetwork
	compiler    Compiler
}

var testSubnets = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24"), netip.MustParsePrefix("fd00::/64")}

func newNetworkPair(seed uint64) *networkPair {
	pair := &networkPair{
		random:      rand.New(rand.NewPCG(seed, 0)),
		transaction: model.NewShard(1, model.Options{}).Begin(nil),
	}
	for _, subnet := range testSubnets {
		pair.transaction.Mutate(route.NewPut(model.Route{ID: pair.transaction.NextID(), Prefix: subnet, Subnet: true}))
		pair.reference.routes = append(pair.reference.routes, referenceRoute{prefix: subnet, isSubnet: true})
	}
	return pair
}

func choose[T any](n *networkPair, values ...T) T { return values[n.random.IntN(len(values))] }

func drawList[T any](n *networkPair, draw func() T) []T {
	list := make([]T, choose(n, 0, 0, 1, 1, 2, 5))
	for i := range list {
		list[i] = draw()
	}
	return list
}

func (n *networkPair) drawAddress(isIPv4 bool) netip.Addr {
	if isIPv4 {
		return netip.AddrFrom4(
			[4]byte{choose[byte](n, 10, 10, 10, 11, 200), 0, choose[byte](n, 0, 0, 1), byte(n.random.IntN(8))},
		)
	}
	return netip.AddrFrom16([16]byte{
		0:  choose[byte](n, 0xfd, 0xfd, 0xfd, 10),
		7:  choose[byte](n, 0, 0, 1),
		8:  choose[byte](n, 0, 0, 128),
		15: byte(n.random.IntN(8)),
	})
}

func (n *networkPair) drawPrefix() netip.Prefix {
	if choose(n, true, false) {
		return netip.PrefixFrom(n.drawAddress(true), choose(n, 0, 7, 8, 23, 24, 30, 31, 32)).Masked()
	}
	return netip.PrefixFrom(n.drawAddress(false), choose(n, 0, 8, 32, 33, 63, 64, 65, 126, 128)).Masked()
}

// drawTag includes IDs that share a bucket of the rule index.
func (n *networkPair) drawTag() uint32 { return choose[uint32](n, 0, 1, 2, 3, 64, 65, 65535) }

func (n *networkPair) drawPortNumber() uint16 {
	return choose[uint16](n, 0, 1, 15, 16, 22, 23, 255, 256, 278, 4095, 4096, 65534, 65535)
}

func (n *networkPair) drawService() Service {
	return Service{choose[uint8](n, 0, 1, 6, 6, 7, 17, 17, 58, 255), n.drawPortNumber()}
}

func (n *networkPair) addPort() {
	port := referencePort{
		id: n.transaction.NextID(), tags: drawList(n, n.drawTag),
		isBound: choose(n, true, true, true, false), ipForwarding: choose(n, true, false),
	}
	for range 4 {
		address := n.drawAddress(choose(n, true, false))
		if _, isInSubnet := n.transaction.Tenant().SubnetOf(address); isInSubnet &&
			n.reference.findDestination(address) == nil && !slices.Contains(port.addresses, address) {
			port.addresses = append(port.addresses, address)
		}
	}
	message := &statev1.Port{Id: port.id, TagIds: port.tags, IpForwarding: port.ipForwarding}
	if port.isBound {
		message.HostId = 256
	}
	model.SetPortAddresses(message, port.addresses)
	n.transaction.PutPort(message)
	n.reference.ports = append(n.reference.ports, port)
}

func (n *networkPair) addRule() {
	rule := &policytest.Rule[uint32]{
		ID: n.transaction.NextID(), Priority: choose[uint32](n, 0, 1, 2, 3, 1000, 65535),
		Direction: choose(n, policytest.Egress, policytest.Ingress), IsDeny: choose(n, true, false),
		Protocol: choose[uint8](n, 0, 1, 6, 6, 6, 17, 17, 255), RemotePrefixes: drawList(n, n.drawPrefix),
		RemoteTags: drawList(n, n.drawTag), TargetTags: drawList(n, n.drawTag),
	}
	message := &statev1.Rule{
		Id: rule.ID, Priority: rule.Priority, Egress: rule.Direction == policytest.Egress, Deny: rule.IsDeny,
		Protocol: uint32(rule.Protocol), RemoteTagIds: rule.RemoteTags, TargetTagIds: rule.TargetTags,
		RemoteInternal: choose(n, true, false, false),
	}
	if rule.Protocol == 6 || rule.Protocol == 17 {
		rule.PortRanges = drawList(n, func() [2]uint16 {
			a := n.drawPortNumber()
			b := n.drawPortNumber()
			message.PortRanges = append(message.PortRanges, model.PackPortRange(min(a, b), max(a, b)))
			return [2]uint16{min(a, b), max(a, b)}
		})
	}
	for _, prefix := range rule.RemotePrefixes {
		message.RemotePrefixes = append(message.RemotePrefixes, model.EncodePrefix(prefix))
	}
	if message.RemoteInternal {
		rule.RemotePrefixes = append(rule.RemotePrefixes, testSubnets...)
	}
	n.transaction.PutRule(message)
	n.reference.rules = append(n.reference.rules, rule)
}

// toggleRoute deletes the route for a random prefix, or creates it.
func (n *networkPair) toggleRoute() {
	prefix := n.drawPrefix()
	if slices.ContainsFunc(
		testSubnets,
		func(subnet netip.Prefix) bool { return subnet.Overlaps(prefix) && subnet.Bits() <= prefix.Bits() },
	) {
		return
	}
	if index := slices.IndexFunc(
		n.reference.routes, func(route referenceRoute) bool { return route.prefix == prefix },
	); index >= 0 {
		n.transaction.Mutate(route.NewDeletion(prefix))
		n.reference.routes = slices.Delete(n.reference.routes, index, index+1)
		return
	}
	nextHopID := choose(n, 0, 1, 1, uint64(1)) * choose(n, n.reference.ports...).id
	n.transaction.Mutate(route.NewPut(model.Route{ID: n.transaction.NextID(), Prefix: prefix, NextHopPortID: nextHopID}))
	n.reference.routes = append(n.reference.routes, referenceRoute{prefix: prefix, nextHopID: nextHopID})
}

func (n *networkPair) applyRandomChanges(ruleCount int) {
	for len(n.reference.ports) < 8 {
		n.addPort()
	}
	for range 6 {
		n.toggleRoute()
	}
	index := n.random.IntN(len(n.reference.ports))
	n.transaction.DeletePort(n.reference.ports[index].id)
	n.reference.ports = slices.Delete(n.reference.ports, index, index+1)
	for len(n.reference.rules) < ruleCount {
		n.addRule()
	}
	for len(n.reference.rules) > ruleCount*2/3 {
		index := n.random.IntN(len(n.reference.rules))
		n.transaction.DeleteRule(n.reference.rules[index].ID)
		n.reference.rules = slices.Delete(n.reference.rules, index, index+1)
	}
}

func (n *networkPair) checkRandomPacket(t *rapid.T) {
	source := choose(n, n.reference.ports...)
	isIPv4 := choose(n, true, false)
	sourceAddress := choose(n, append([]netip.Addr{n.drawAddress(isIPv4)}, source.addresses...)...)
	destinationAddress := n.drawAddress(isIPv4)
	path := Resolve(n.transaction.Tenant(), source.id, sourceAddress, destinationAddress)
	var destinationID uint64
	if path.Destination.Exists() {
		destinationID = path.Destination.ID()
	}
	permissions := n.compiler.Compile(&path)
	scope := path.Scope()
	require.True(t, scope.Contains(destinationAddress))
	for range 8 {
		traffic := Traffic{
			Service: n.drawService(), Reply: choose(n, true, false), Guessed: choose(n, true, false),
			OpenerPortID: choose(n, destinationID, source.id), Opening: n.drawService(),
		}
		expectedID, expected := n.reference.evaluate(source.id, sourceAddress, destinationAddress, traffic)
		require.Equal(t, expectedID, destinationID)
		explanation := path.Explain(traffic)
		require.Equal(t, expected.Permitted, explanation.Permitted)
		n.requireEquivalent(t, expected.Egress, explanation.Egress)
		n.requireEquivalent(t, expected.Ingress, explanation.Ingress)
		require.Equal(t, expected.Permitted, permissions.Permits(traffic, destinationID))
		if neighbor := n.drawAddress(isIPv4); scope.Contains(neighbor) {
			neighborID, neighborResult := n.reference.evaluate(source.id, sourceAddress, neighbor, traffic)
			require.Equal(t, expectedID, neighborID, "%s in scope %s", neighbor, scope)
			require.Equal(t, expected, neighborResult, "%s in scope %s", neighbor, scope)
		}
	}
}

// requireEquivalent accepts another rule of the same priority, which an index may select among many equal ones.
func (n *networkPair) requireEquivalent(t *rapid.T, expected, actual Decision) {
	expectedRule, _ := n.transaction.Tenant().Rule(expected.RuleID)
	actualRule, _ := n.transaction.Tenant().Rule(actual.RuleID)
	require.Equal(t, expected.Allowed, actual.Allowed)
	require.Equal(t, expectedRule.Exists(), actualRule.Exists())
	require.Equal(t, expectedRule.Priority(), actualRule.Priority())
}

func TestResolveMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pair := newNetworkPair(rapid.Uint64().Draw(t, "seed"))
		// The counts cover the scan, the index, and its growth.
		ruleCounts := rapid.SampledFrom([]int{0, 3, 9, 30, 70, 200, 1600})
		for _, ruleCount := range rapid.SliceOfN(ruleCounts, 1, 5).Draw(t, "rule counts") {
			pair.applyRandomChanges(ruleCount)
			for range 50 {
				pair.checkRandomPacket(t)
				// Packets meet the index at every stage of its update.
				pair.transaction.Tenant().Firewall().UpdateIndex(choose(pair, 0, 0, ruleCount, 10*ruleCount))
			}
		}
	})
}
