package gatewaybench

import (
	"math"
	"math/rand/v2"
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/ruleset/rulesettest"
	"fathom.example/fathom/internal/network/packet"
)

// The fleet's proportions are those of the reference workload.
const (
	tenantShardCount   = 8
	portsPerHost       = 10
	tenantsPerPort     = 0.03
	largestTenantShare = 0.02
	tagCount           = 8
	// largePolicySize is the number of rules, and of routes, of the largest tenant.
	largePolicySize = 1000
	// Rules name ports from 1 to maxRulePort. Deny rules name only odd ones and flows only even ones,
	// so that every flow is permitted.
	maxRulePort = 2000
)

// fleet is the state that the gateway loads.
type fleet struct {
	*gatewaytest.Network
	random    *rand.Rand
	hostCount int
	// tenants is ordered by descending size.
	tenants []fleetTenant
	// portTenants has the tenant's index for every port, so a uniform choice weighs tenants by size.
	portTenants []int32
	// shapedTenants is keyed by Case.Name.
	shapedTenants map[string]*fleetTenant
	lastCounter   uint64
}

// fleetTenant is a tenant whose ports have consecutive IDs and addresses.
type fleetTenant struct {
	id               uint64
	firstPortCounter uint64
	portCount        int
	routeCount       int
}

func (t *fleetTenant) getPortID(index int) uint64 {
	return model.MakeID(t.firstPortCounter+uint64(index), model.ShardOfID(t.id))
}

func getPortAddress(index int) netip.Addr {
	index += 2
	return netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})
}

func getRoutePrefix(index int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16 + byte(index>>8), byte(index), 0}), 24+index%5)
}

// buildFleet returns about portCount ports, on hosts that share the addresses in sinks.
func buildFleet(random *rand.Rand, portCount int, sinks []netip.AddrPort) *fleet {
	f := &fleet{Network: gatewaytest.NewNetwork(tenantShardCount), random: random, hostCount: portCount / portsPerHost}
	f.shapedTenants = map[string]*fleetTenant{}
	for index := range f.hostCount {
		f.PutHost(model.Host{ID: model.MakeID(uint64(index+1), model.SystemShard), UnderlayAddress: sinks[index%len(sinks)]})
	}
	// Sizes follow a power law from the largest tenant; the rest is spread evenly.
	sizes := make([]int, int(float64(portCount)*tenantsPerPort))
	remainingCount := portCount
	for rank := range sizes {
		sizes[rank] = int(largestTenantShare * float64(portCount) / math.Pow(float64(rank+1), 0.8))
		remainingCount -= sizes[rank]
	}
	for rank, size := range sizes {
		share := remainingCount / (len(sizes) - rank)
		remainingCount -= share
		f.addTenant(rank, size+share)
	}
	return f
}

func (f *fleet) allocateID(shard int) uint64 {
	f.lastCounter++
	return model.MakeID(f.lastCounter, shard)
}

func (f *fleet) addTenant(rank, portCount int) {
	shard := 1 + rank%tenantShardCount
	tenant := fleetTenant{
		id:         f.allocateID(shard),
		portCount:  portCount,
		routeCount: int(math.Pow(50, math.Pow(f.random.Float64(), 2))),
	}
	ruleCount := min(max(int(8*math.Exp(f.random.NormFloat64())), 2), 200)
	if rank == 0 {
		tenant.routeCount = largePolicySize
		ruleCount = largePolicySize
	}
	tenant.firstPortCounter = f.lastCounter + 1
	var mutations []*statev1.Mutation
	for index := range portCount {
		mutations = append(mutations, f.makePort(f.allocateID(shard), index))
		f.portTenants = append(f.portTenants, int32(rank))
	}
	mutations = append(mutations,
		gatewaytest.PutRoute(model.Route{ID: f.allocateID(shard), Prefix: netip.MustParsePrefix("10.0.0.0/8"), Subnet: true}),
		gatewaytest.PutRule(&statev1.Rule{Id: f.allocateID(shard), Priority: 65534}))
	for index := range tenant.routeCount {
		route := model.Route{
			ID:            f.allocateID(shard),
			Prefix:        getRoutePrefix(index),
			NextHopPortID: tenant.getPortID(f.random.IntN(portCount)),
		}
		mutations = append(mutations, gatewaytest.PutRoute(route))
	}
	for range ruleCount - 1 {
		mutations = append(mutations, f.makeRule(f.allocateID(shard), portCount))
	}
	f.Commit(tenant.id, mutations...)
	f.tenants = append(f.tenants, tenant)
}

// getShapedTenant returns the tenant of a Case with a RuleCount, and creates it at the first call.
func (f *fleet) getShapedTenant(traffic Case) *fleetTenant {
	const shard = 1
	if tenant := f.shapedTenants[traffic.Name]; tenant != nil {
		return tenant
	}
	tenant := &fleetTenant{id: f.allocateID(shard), portCount: minPortCount}
	tenant.firstPortCounter = f.lastCounter + 1
	var mutations []*statev1.Mutation
	for index := range tenant.portCount {
		mutation := f.makePort(f.allocateID(shard), index)
		mutation.GetPutPort().TagIds = rulesettest.ListPortTags()
		mutations = append(mutations, mutation)
	}
	mutations = append(mutations, gatewaytest.PutRule(&statev1.Rule{Id: f.allocateID(shard), Priority: 65534}))
	for index := range traffic.RuleCount - 1 {
		mutations = append(mutations, gatewaytest.PutRule(traffic.RuleShape.MakeRule(f.allocateID(shard), index)))
	}
	f.Commit(tenant.id, mutations...)
	f.shapedTenants[traffic.Name] = tenant
	return tenant
}

func (f *fleet) makePort(id uint64, index int) *statev1.Mutation {
	return gatewaytest.PutPort(&statev1.Port{
		Id: id, HostId: model.MakeID(uint64(1+f.random.IntN(f.hostCount)), model.SystemShard), Generation: 1, BoundVersion: 1,
		TagIds: []uint32{f.random.Uint32N(tagCount)}, Mac: []byte{2, 0, 0, 0, 0, 1},
	}, getPortAddress(index))
}

func (f *fleet) makeRule(id uint64, portCount int) *statev1.Mutation {
	firstPort := uint16(1 + 2*f.random.IntN(maxRulePort/2))
	rule := &statev1.Rule{
		Id: id, Priority: 1 + f.random.Uint32N(1000), Egress: f.random.IntN(4) == 0, Deny: f.random.IntN(3) == 0,
		Protocol:   uint32([]uint8{packet.ProtocolTCP, packet.ProtocolUDP}[f.random.IntN(2)]),
		PortRanges: []uint32{model.PackPortRange(firstPort, firstPort)},
	}
	if !rule.Deny {
		rule.PortRanges[0] += f.random.Uint32N(50)
	}
	if f.random.IntN(2) == 0 {
		rule.TargetTagIds = []uint32{f.random.Uint32N(tagCount)}
		rule.RemoteTagIds = []uint32{f.random.Uint32N(tagCount)}
	} else {
		prefix := netip.PrefixFrom(getPortAddress(f.random.IntN(portCount)), 16+4*f.random.IntN(4))
		rule.RemotePrefixes = [][]byte{model.EncodePrefix(prefix.Masked())}
	}
	return gatewaytest.PutRule(rule)
}
