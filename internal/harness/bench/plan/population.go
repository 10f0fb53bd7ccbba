package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// firstAddressOffset skips a subnet's network and router addresses.
const firstAddressOffset = 2

// longAgo is the time at which the initial state counts as created.
const longAgo = -24 * time.Hour

const (
	// policySampleSize is the number of tenants from whose rules and routes those of all are estimated.
	policySampleSize = 20_000
	// growthDivisor sets the fraction of the initial resources that is reserved for those that changes create.
	growthDivisor = 10
)

type tenantState struct {
	specification workload.NamedTenant
	// endAddressOffset limits the addresses to the subnet and to the port quota.
	endAddressOffset int
	// stablePorts are the first initial ports. mutablePorts are the other existing ports, except a burst's.
	stablePorts  Range
	mutablePorts []int32
	// freedAddresses holds the deleted ports whose addresses have not been reused, oldest first.
	freedAddresses    []int32
	nextAddressOffset uint32
	// lastHost has room for remainingHostSlots more ports of the tenant.
	lastHost           uint32
	remainingHostSlots int
	rules, routes      resourcePool
	// reroutedAddresses holds the destinations of flows that a route change was aimed at.
	reroutedAddresses []netip.Addr
	// routeCount and probeCount number the tenant's routes and revocation probes.
	routeCount, probeCount int
}

type portState struct {
	// changedAt is the time of the creation or of the last move.
	changedAt  time.Duration
	lastChange int32
	host       uint32
	// position is the index in the tenant's mutablePorts, or None.
	position int32
}

func (g *generator) generatePopulation() error {
	w := g.workload
	rangeWeights := make([]float64, len(w.Addresses.Ranges))
	for index, addressRange := range w.Addresses.Ranges {
		rangeWeights[index] = addressRange.Weight
	}
	rangeChoice := newWeightedChoice(rangeWeights...)
	specifications := append(make([]workload.NamedTenant, 0, w.Fleet.Tenants), w.Tenants.Named...)
	for index, size := range g.drawTenantSizes() {
		specifications = append(specifications,
			workload.NamedTenant{Name: fmt.Sprintf("tenant.%d", index+1), Ports: size})
	}
	g.Tenants = make([]Tenant, 0, len(specifications))
	g.tenants = make([]tenantState, 0, len(specifications))
	portCapacity := w.Fleet.Ports + w.Fleet.Ports/growthDivisor
	g.Ports = make([]Port, 0, portCapacity)
	g.ports = make([]portState, 0, portCapacity)
	for index, specification := range specifications {
		if index == policySampleSize {
			// Copying these slices as they grow would otherwise take a third of the time.
			factor := (len(specifications) + len(specifications)/growthDivisor) / policySampleSize
			g.Rules = slices.Grow(g.Rules, factor*len(g.Rules))
			g.Routes = slices.Grow(g.Routes, factor*len(g.Routes))
		}
		specification.Subnet = cmp.Or(specification.Subnet, w.Addresses.Ranges[rangeChoice.draw(g.random)].Prefix)
		group := specification.Name
		if index >= len(w.Tenants.Named) {
			group = g.getSizeGroup(specification.Ports)
			specification.AllowList = g.random.Float64() < w.Policy.AllowListShare
		}
		if err := g.addTenant(specification, group); err != nil {
			return err
		}
	}
	return nil
}

// getSizeGroup returns the report group of an unnamed tenant.
func (g *generator) getSizeGroup(portCount int) string {
	if portCount <= g.workload.Tenants.SmallPorts {
		return workload.SmallGroup
	}
	return workload.MidSizeGroup
}

// addTenant appends a tenant and its initial resources.
func (g *generator) addTenant(specification workload.NamedTenant, group string) error {
	index := int32(len(g.Tenants))
	g.Tenants = append(g.Tenants, Tenant{
		// The seed in the name lets several runs use one cluster.
		Name:            fmt.Sprintf("%s.%d", specification.Name, g.workload.Seed),
		Group:           group,
		Subnet:          specification.Subnet,
		Quota:           specification.Quota,
		Calls:           specification.Calls,
		UpdatedRule:     None,
		HasExtraChanges: specification.ExtraChangeRate > 0,
		HasAllowList:    specification.AllowList,
	})
	hostBits := min(specification.Subnet.Addr().BitLen()-specification.Subnet.Bits(), 30)
	g.tenants = append(g.tenants, tenantState{
		specification: specification,
		// The last address of a subnet is the IPv4 broadcast address.
		endAddressOffset: min(1<<hostBits-1, firstAddressOffset+specification.ApplyDefaults().MaxPorts),
	})
	if err := g.generateInitialPorts(index, specification); err != nil {
		return err
	}
	g.generateInitialRules(index)
	g.generateInitialRoutes(index)
	return g.err
}

// drawTenantSizes returns the port counts of the unnamed tenants, largest first. They add up to the
// ports that the named tenants leave, and exceed tenants.sizes.max only if that sum requires it.
func (g *generator) drawTenantSizes() []int {
	w := g.workload
	portCount := w.Fleet.Ports
	for _, tenant := range w.Tenants.Named {
		portCount -= tenant.Ports
	}
	samples := make([]float64, w.Fleet.Tenants-len(w.Tenants.Named))
	for index := range samples {
		samples[index] = w.Tenants.Sizes.Sample(g.random)
	}
	slices.Sort(samples)
	slices.Reverse(samples)
	sizes := make([]int, len(samples))
	applyFactor := func(factor float64) (total int) {
		for index, sample := range samples {
			sizes[index] = int(min(max(sample*factor, w.Tenants.Sizes.Min), w.Tenants.Sizes.Max))
			total += sizes[index]
		}
		return total
	}
	low := 0.0
	high := float64(portCount)
	for range 50 {
		if middle := (low + high) / 2; applyFactor(middle) > portCount {
			high = middle
		} else {
			low = middle
		}
	}
	for index := range portCount - applyFactor(low) {
		sizes[len(sizes)-1-index%len(sizes)]++
	}
	slices.SortFunc(sizes, func(a, b int) int { return b - a })
	return sizes
}

func (g *generator) generateInitialPorts(tenant int32, specification workload.NamedTenant) error {
	state := &g.tenants[tenant]
	state.nextAddressOffset = firstAddressOffset
	first := int32(len(g.Ports))
	g.Tenants[tenant].Ports = Range{first, int32(specification.Ports)}
	state.stablePorts = Range{
		first, int32(max(workload.MinimumTenantPorts, specification.Ports/workload.StablePortDivisor)),
	}
	if g.countFreeAddresses(tenant) < specification.Ports {
		return fmt.Errorf("addresses: subnet %s, or the port quota, is too small for the %d ports of tenant %q",
			g.Tenants[tenant].Subnet, specification.Ports, specification.Name)
	}
	hosts := drawDistinct(g.random, specification.Hosts, g.workload.Fleet.Hosts)
	g.now = longAgo
	for index := range specification.Ports {
		var host uint32
		if len(hosts) > 0 {
			host = uint32(hosts[index%len(hosts)] + 1)
		} else {
			host = g.placePort(tenant)
		}
		if port := g.addPort(tenant, host); port >= state.stablePorts.End() {
			g.markMutable(port)
		}
	}
	return nil
}

// placePort returns the host for the tenant's next port.
func (g *generator) placePort(tenant int32) uint32 {
	state := &g.tenants[tenant]
	if state.remainingHostSlots == 0 {
		state.remainingHostSlots = g.workload.Placement.PortsPerHost
		if g.workload.Placement.Policy == "round_robin" {
			g.nextHost = g.nextHost%uint32(g.workload.Fleet.Hosts) + 1
			state.lastHost = g.nextHost
		} else {
			state.lastHost = 1 + g.random.Uint32N(uint32(g.workload.Fleet.Hosts))
		}
	}
	state.remainingHostSlots--
	return g.skipCordonedHosts(state.lastHost, 0)
}

// drawOtherHost returns a random host other than host.
func (g *generator) drawOtherHost(host uint32) uint32 {
	hostCount := uint32(g.workload.Fleet.Hosts)
	return g.skipCordonedHosts((host+g.random.Uint32N(hostCount-1))%hostCount+1, host)
}

func (g *generator) countUnusedAddresses(tenant int32) int {
	return g.tenants[tenant].endAddressOffset - int(g.tenants[tenant].nextAddressOffset)
}

func (g *generator) countFreeAddresses(tenant int32) int {
	return g.countUnusedAddresses(tenant) + len(g.tenants[tenant].freedAddresses)
}

// addPort adds a port with an address chosen by addresses.reuse. The tenant must have a free address.
func (g *generator) addPort(tenant int32, host uint32) int32 {
	state := &g.tenants[tenant]
	freedCount := len(state.freedAddresses)
	switch {
	case freedCount > 0 && g.workload.Addresses.Reuse == "immediate":
		return g.addSuccessor(removeAt(&state.freedAddresses, freedCount-1), host)
	case g.countUnusedAddresses(tenant) == 0:
		oldest := state.freedAddresses[0]
		state.freedAddresses = state.freedAddresses[1:]
		return g.addSuccessor(oldest, host)
	default:
		state.nextAddressOffset++
		return g.appendPort(Port{
			Tenant:        tenant,
			Host:          host,
			AddressOffset: state.nextAddressOffset - 1,
			Predecessor:   None,
		})
	}
}

// addSuccessor adds a port with the address of the deleted port predecessor.
func (g *generator) addSuccessor(predecessor int32, host uint32) int32 {
	old := g.Ports[predecessor]
	return g.appendPort(Port{Tenant: old.Tenant, Host: host, AddressOffset: old.AddressOffset, Predecessor: predecessor})
}

func (g *generator) appendPort(port Port) int32 {
	port.Tag = g.drawTag()
	g.Ports = append(g.Ports, port)
	g.ports = append(g.ports, portState{changedAt: g.now, lastChange: None, host: port.Host, position: None})
	return int32(len(g.Ports) - 1)
}

// markMutable lets random changes and flows select port.
func (g *generator) markMutable(port int32) {
	state := &g.tenants[g.Ports[port].Tenant]
	g.ports[port].position = int32(len(state.mutablePorts))
	state.mutablePorts = append(state.mutablePorts, port)
}

// unmarkMutable reverses markMutable.
func (g *generator) unmarkMutable(port int32) {
	state := &g.tenants[g.Ports[port].Tenant]
	position := g.ports[port].position
	g.ports[state.mutablePorts[len(state.mutablePorts)-1]].position = position
	removeAt(&state.mutablePorts, int(position))
	g.ports[port].position = None
}

func (g *generator) isMutable(port int32) bool { return port != None && g.ports[port].position != None }

func (g *generator) drawTag() Tag { return Tag(1 + g.random.IntN(g.workload.Policy.TagCount)) }

func (g *generator) drawStablePort(tenant int32) int32 {
	stablePorts := g.tenants[tenant].stablePorts
	return stablePorts.First + g.random.Int32N(stablePorts.Count)
}

// drawTenantBySize returns the tenant of a random initial port. It avoids heavy tenants, so that the
// others have the same load with and without them.
func (g *generator) drawTenantBySize() int32 {
	for {
		tenant := g.Ports[g.random.IntN(g.workload.Fleet.Ports)].Tenant
		if !g.tenants[tenant].specification.Heavy {
			return tenant
		}
	}
}

// findNamedTenant returns the index of the element of tenants.named with the given name, or None.
func (g *generator) findNamedTenant(name string) int32 {
	return int32(slices.IndexFunc(g.workload.Tenants.Named, func(tenant workload.NamedTenant) bool {
		return tenant.Name == name
	}))
}
