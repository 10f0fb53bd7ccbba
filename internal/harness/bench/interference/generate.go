package interference

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/kinds/route"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/model/input"
)

// Case is a workload file that adds heavy tenants to another one.
type Case struct {
	Extends string         `yaml:"extends"`
	Name    string         `yaml:"name"`
	Fleet   workload.Fleet `yaml:"fleet,flow"`
	Tenants struct {
		Named []workload.NamedTenant `yaml:"named"`
	} `yaml:"tenants"`
	Bursts           []workload.Burst            `yaml:"bursts,omitempty,flow"`
	TransientTenants []workload.TransientTenants `yaml:"transient_tenants,omitempty,flow"`
}

// A heavy tenant has this size and subnet unless a trait changes them.
const defaultPortCount = 2000

var heavySubnet = netip.MustParsePrefix("10.0.0.0/14")

// generator builds one heavy tenant of a Case.
type generator struct {
	*Case
	random   *rand.Rand
	duration time.Duration
	tenant   workload.NamedTenant
}

// Each trait takes a tenant toward one documented limit, within the default quotas. The size traits
// enlarge what it stores, and the activity traits make the cluster work on that.
var (
	sizeTraits = []func(*generator){
		(*generator).addPorts, (*generator).addRules, (*generator).addRoutes, (*generator).addOffloadedFlows,
	}
	activityTraits = []func(*generator){
		(*generator).addChanges, (*generator).addChanges, (*generator).addCalls, (*generator).addCalls,
		(*generator).addGatewayTraffic, (*generator).addBulkChange,
	}
)

// GenerateCase returns base, which is in the file basePath, with one to three heavy tenants drawn from seed.
func GenerateCase(base *workload.Workload, basePath string, seed uint64) *Case {
	generated := &Case{
		Extends:          basePath,
		Name:             fmt.Sprintf("case-%d", seed),
		Fleet:            base.Fleet,
		Bursts:           slices.Clone(base.Bursts),
		TransientTenants: slices.Clone(base.TransientTenants),
	}
	generated.Tenants.Named = slices.Clone(base.Tenants.Named)
	g := &generator{Case: generated, random: rand.New(rand.NewPCG(seed, 0)), duration: base.Duration}
	for index := range draw(g, 1, 1, 1, 1, 2, 3) {
		g.addTenant(fmt.Sprintf("heavy-%d", index+1))
	}
	return generated
}

func draw[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }

func (g *generator) addTenant(name string) {
	g.tenant = workload.NamedTenant{Name: name, Heavy: true, Ports: defaultPortCount, Subnet: heavySubnet}
	for _, addTrait := range sizeTraits {
		if g.random.IntN(2) == 0 {
			addTrait(g)
		}
	}
	for _, index := range g.random.Perm(len(activityTraits))[:draw(g, 1, 1, 2, 3)] {
		activityTraits[index](g)
	}
	g.Fleet.Tenants++
	g.Fleet.Ports += g.tenant.Ports
	g.Tenants.Named = append(g.Tenants.Named, g.tenant)
}

// burstPortCount ports of the quota are left for a burst.
const burstPortCount = 20_000

func (g *generator) addPorts() {
	g.tenant.Ports = draw(g, 20_000, catalog.DefaultPortQuota-burstPortCount)
}

func (g *generator) addRules() {
	g.tenant.FirewallRules = new(draw(g, 200, catalog.DefaultRuleQuota, catalog.DefaultRuleQuota))
	g.tenant.RuleWidth.Prefixes = draw(g, 1, input.MaxPrefixesPerRule)
	g.tenant.BlockList = g.random.IntN(4) == 0
	if !g.tenant.BlockList {
		g.tenant.RuleWidth.PortRanges = draw(g, 1, input.MaxPortRangesPerRule)
		g.tenant.RuleWidth.Tags = draw(g, 1, input.MaxTagsPerRule)
		g.tenant.TaggedShare = new(draw(g, 0, 0.5, 1))
	}
}

func (g *generator) addRoutes() { g.tenant.Routes = new(route.DefaultQuota) }

func (g *generator) addOffloadedFlows() {
	class := workload.TrafficClass{
		Pattern: draw(g, workload.PatternRandomPairs, workload.PatternIncast, workload.PatternAllToAll,
			workload.PatternRouted),
		Flows:            draw(g, 400, 1200),
		PacketsPerSecond: workload.NewConstant(20),
		PacketBytes:      1300,
		Heavy:            true,
	}
	switch class.Pattern {
	case workload.PatternIncast:
		class.GroupSize = min(class.Flows, g.tenant.Ports/workload.StablePortDivisor-1)
	case workload.PatternAllToAll:
		class.GroupSize = 35
	}
	g.addTraffic("offloaded", class)
}

// addGatewayTraffic adds 20,000 packets per second that stay below the offload threshold.
func (g *generator) addGatewayTraffic() {
	class := workload.TrafficClass{
		Pattern: draw(g, workload.PatternRandomPairs, workload.PatternScan, workload.PatternRouted,
			workload.PatternDenied),
		Flows:            2000,
		PacketsPerSecond: workload.NewConstant(10),
		PacketBytes:      100,
	}
	if class.Pattern == workload.PatternScan {
		class.Flows = 4
		class.PacketsPerSecond = workload.NewConstant(5000)
		class.GroupSize = 65_000
	}
	g.addTraffic("light", class)
}

// addTraffic exempts the losses of class, because a tenant above its share may delay itself.
func (g *generator) addTraffic(name string, class workload.TrafficClass) {
	class.Name = g.tenant.Name + "-" + name
	class.BestEffort = true
	g.tenant.Traffic = append(g.tenant.Traffic, class)
}

func (g *generator) addChanges() {
	g.tenant.ExtraChangeRate = draw[float64](g, 100, 2000, catalog.DefaultWriteRate)
	g.tenant.Mix = draw(g,
		workload.Mix{Firewall: 1}, workload.Mix{Firewall: 1}, workload.Mix{Boot: 1, Delete: 1},
		workload.Mix{Route: 1}, workload.Mix{Move: 1}, workload.Mix{Tag: 1})
	if g.tenant.Mix.Firewall > 0 && max(g.tenant.RuleWidth.Prefixes, g.tenant.RuleWidth.PortRanges) > 1 {
		// One generator cannot encode the whole write quota in wide rules on time.
		g.tenant.ExtraChangeRate = min(g.tenant.ExtraChangeRate, 5000)
	}
}

func (g *generator) addCalls() {
	calls := workload.Calls{
		Kind:        draw(g, workload.CallKinds...),
		Rate:        draw[float64](g, 100, 2000),
		Concurrency: draw(g, 16, 256),
	}
	if calls.IsWrite() {
		calls.Operations = input.MaxOperationsPerWrite
		calls.Rate /= 10
	}
	g.tenant.Calls = append(g.tenant.Calls, calls)
}

// addBulkChange boots and deletes ports in the largest batches, or creates and deletes a tenant at its port quota.
func (g *generator) addBulkChange() {
	if g.random.IntN(2) == 0 {
		g.TransientTenants = append(g.TransientTenants, workload.TransientTenants{
			Count: 1, Ports: catalog.DefaultPortQuota, Lifetime: g.duration * 2 / 3, Heavy: true,
		})
		return
	}
	g.Bursts = append(g.Bursts, workload.Burst{
		Tenant:         g.tenant.Name,
		Duration:       g.duration / 3,
		DeleteDuration: g.duration / 3,
		// Random boots need some of the remaining quota too.
		Ports:           burstPortCount * 3 / 4,
		BatchSize:       input.MaxOperationsPerWrite,
		ConcurrentCalls: g.random.IntN(2) == 0,
	})
}
