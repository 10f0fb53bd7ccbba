package policy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/route"
)

const testTagCount = 50

func makePortAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)})
}

func makeRoutedAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{172, 16 + byte(index>>8), byte(index), 0})
}

// buildTenant adds a tenant in 10.0.0.0/16 that allows ingress by default. Half of
// its other rules use tags and half use prefixes. Each route leads to port 1.
func buildTenant(shard *model.Shard, portCount, ruleCount, routeCount int) (*model.Transaction, []uint64) {
	random := rand.New(rand.NewPCG(1, 2))
	transaction := shard.Begin(nil)
	transaction.Mutate(route.NewPut(model.Route{
		ID:     transaction.NextID(),
		Prefix: netip.MustParsePrefix("10.0.0.0/16"),
		Subnet: true,
	}))
	transaction.PutRule(&statev1.Rule{Id: transaction.NextID(), Priority: 65534})
	portIDs := make([]uint64, portCount)
	for i := range portIDs {
		port := &statev1.Port{
			Id:     transaction.NextID(),
			HostId: 256,
			TagIds: []uint32{random.Uint32N(testTagCount), random.Uint32N(testTagCount)},
		}
		model.SetPortAddresses(port, []netip.Addr{makePortAddress(i)})
		transaction.PutPort(port)
		portIDs[i] = port.Id
	}
	for i := 1; i < ruleCount; i++ {
		first := uint16(random.IntN(10000))
		rule := &statev1.Rule{
			Id:       transaction.NextID(),
			Priority: random.Uint32N(5000),
			Egress:   random.IntN(4) == 0,
			Deny:     random.IntN(2) == 0,
			Protocol: 6, PortRanges: []uint32{model.PackPortRange(first, first+uint16(random.IntN(2)*100))},
		}
		if i%2 == 0 {
			rule.TargetTagIds = []uint32{random.Uint32N(testTagCount)}
			rule.RemoteTagIds = []uint32{random.Uint32N(testTagCount)}
		} else {
			prefix := netip.PrefixFrom(makePortAddress(random.IntN(portCount)), 16+4*random.IntN(5)).Masked()
			rule.RemotePrefixes = [][]byte{model.EncodePrefix(prefix)}
		}
		transaction.PutRule(rule)
	}
	for i := range routeCount {
		transaction.Mutate(route.NewPut(model.Route{
			ID:            transaction.NextID(),
			Prefix:        netip.PrefixFrom(makeRoutedAddress(i), 24),
			NextHopPortID: portIDs[1],
		}))
	}
	transaction.Tenant().Firewall().UpdateIndex(math.MaxInt)
	return transaction, portIDs
}

func TestOutcomeAndScope(t *testing.T) {
	shard := model.NewShard(1, model.Options{})
	_, foreignPortIDs := buildTenant(shard, 5, 1, 0)
	transaction, portIDs := buildTenant(shard, 3, 1, 0)
	for prefix, nextHopID := range map[string]uint64{
		"0.0.0.0/1":  portIDs[1],
		"12.0.0.0/8": 0,
		"13.0.0.0/8": foreignPortIDs[1],
	} {
		transaction.Mutate(route.NewPut(
			model.Route{ID: transaction.NextID(), Prefix: netip.MustParsePrefix(prefix), NextHopPortID: nextHopID},
		))
	}
	transaction.PutPort(&statev1.Port{Id: portIDs[2], Ipv4Addresses: []byte{10, 0, 0, 2}})
	for _, test := range []struct {
		sourceID                    uint64
		source, destination, result string
	}{
		{foreignPortIDs[0], "10.0.0.0", "10.0.0.1", "unknown_source 10.0.0.1/32"},
		{portIDs[0], "10.0.0.1", "10.0.0.1", "spoofed_source 10.0.0.1/32"},
		{portIDs[0], "10.0.0.0", "10.0.0.1", "resolved 10.0.0.1/32"},
		{portIDs[0], "10.0.0.0", "10.0.0.2", "destination_unbound 10.0.0.2/32"},
		{portIDs[0], "10.0.0.0", "10.0.0.4", "no_port 10.0.0.4/32"},
		{portIDs[0], "10.0.0.0", "::ffff:10.0.0.1", "no_route ::ffff:10.0.0.1/128"},
		{portIDs[0], "10.0.0.0", "200.0.0.1", "no_route 200.0.0.1/32"},
		{portIDs[0], "10.0.0.0", "12.0.0.1", "route_drop 12.0.0.1/32"},
		{portIDs[0], "10.0.0.0", "13.0.0.1", "route_drop 13.0.0.1/32"},
		{portIDs[0], "10.0.0.0", "8.8.8.8", "resolved 8.0.0.0/7"},
		{portIDs[0], "10.0.0.0", "100.0.0.1", "resolved 64.0.0.0/2"},
	} {
		path := Resolve(
			transaction.Tenant(), test.sourceID, netip.MustParseAddr(test.source),
			netip.MustParseAddr(test.destination),
		)
		require.Equal(t, test.result, fmt.Sprint(path.Outcome, path.Scope()))
		require.Equal(t, path.Outcome == Resolved, path.Permits(Traffic{}))
	}
}

func TestPacketPathDoesNotAllocate(t *testing.T) {
	for _, ruleCount := range []int{8, 1000} {
		transaction, portIDs := buildTenant(model.NewShard(1, model.Options{}), 10, ruleCount, 10)
		traffic := Traffic{Service: Service{17, 53}, Reply: true, OpenerPortID: portIDs[1], Opening: Service{17, 53}}
		path := Resolve(transaction.Tenant(), portIDs[0], makePortAddress(0), makeRoutedAddress(3))
		permissions := new(Compiler).Compile(&path)
		isPermitted := false
		require.Zero(t, testing.AllocsPerRun(10, func() {
			path := Resolve(transaction.Tenant(), portIDs[0], makePortAddress(0), makeRoutedAddress(3))
			isPermitted = path.Permits(traffic) && permissions.Permits(traffic, portIDs[1])
		}))
		require.True(t, isPermitted)
	}
}

// Every iteration is a random flow. The ports fit in the CPU cache, so the time is that of the lookup itself.
func BenchmarkResolve(b *testing.B) {
	const portCount = 1000
	random := rand.New(rand.NewPCG(3, 4))
	for _, size := range []int{1, 8, 16, 32, 48, 64, 200, 1000} {
		transaction, portIDs := buildTenant(model.NewShard(1, model.Options{}), portCount, size, size)
		runFlows := func(name string, isRouted bool, use func(Path)) {
			b.Run(fmt.Sprintf("%s/rules=%d", name, size), func(b *testing.B) {
				for b.Loop() {
					source := random.IntN(portCount)
					destination := makePortAddress(random.IntN(portCount))
					if isRouted {
						destination = makeRoutedAddress(random.IntN(size))
					}
					use(Resolve(transaction.Tenant(), portIDs[source], makePortAddress(source), destination))
				}
			})
		}
		checkPacket := func(path Path) { path.Permits(Traffic{Service: Service{6, uint16(random.IntN(10000))}}) }
		runFlows("packet", false, checkPacket)
		runFlows("routed_packet", true, checkPacket)
		var compiler Compiler
		runFlows("permissions", false, func(path Path) { compiler.Compile(&path) })
	}
}
