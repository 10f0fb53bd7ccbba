package workload

import (
	"math"
	"net/netip"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

const (
	// fullSamplingScale is the smallest scale at which the probe counts are not reduced.
	fullSamplingScale = 0.1
	// minScaledProbes is the count below which scaling takes no probe count.
	minScaledProbes = 20
	// StablePortDivisor sets the fraction of a tenant's initial ports that are never deleted or moved.
	// Probes and groups use only those ports, so that a sample depends on no change but its own.
	StablePortDivisor = 4
)

// scaleCount multiplies *count by factor. A count of 0 stays 0, and scaling never takes a count below lowest.
func scaleCount(count *int, factor float64, lowest int) {
	*count = max(int(math.Round(float64(*count)*factor)), min(*count, lowest))
}

// widenSubnet returns a prefix with at least scale times the addresses of subnet.
func widenSubnet(subnet netip.Prefix, scale float64) netip.Prefix {
	const ampleHostBits = 24
	if !subnet.IsValid() || scale <= 1 || subnet.Addr().BitLen()-subnet.Bits() >= ampleHostBits {
		return subnet
	}
	return netip.PrefixFrom(subnet.Addr(), subnet.Bits()-int(math.Ceil(math.Log2(scale)))).Masked()
}

func (w *Workload) applyScale(scale float64) {
	unscaledTargets := w.CountTargets()
	w.scalePopulation(scale)
	w.scaleFaults(unscaledTargets)
	w.scaleProbes(min(1, scale/fullSamplingScale))
	w.Changes.Rate *= scale
	for index := range w.Bursts {
		burst := &w.Bursts[index]
		if burst.Unscaled {
			continue
		}
		scaleCount(&burst.Ports, scale, 1)
		scaleCount(&burst.BatchSize, scale, 1)
		burst.BatchSize = min(burst.BatchSize, input.MaxOperationsPerWrite)
	}
	for index := range w.Traffic {
		w.scaleTrafficClass(&w.Traffic[index], scale)
	}
	for index := range w.TransientTenants {
		if tenants := &w.TransientTenants[index]; tenants.Count == 1 {
			scaleCount(&tenants.Ports, scale, MinimumTenantPorts)
		} else {
			scaleCount(&tenants.Count, scale, 1)
		}
	}
}

func (w *Workload) scalePopulation(scale float64) {
	scaleCount(&w.Fleet.Hosts, scale, 2)
	scaleCount(&w.Fleet.Ports, scale, MinimumTenantPorts)
	scaleCount(&w.Fleet.Tenants, scale, len(w.Tenants.Named)+1)
	w.Tenants.Sizes.Max = max(w.Tenants.Sizes.Max*scale, w.Tenants.Sizes.Min)
	for index := range w.Addresses.Ranges {
		w.Addresses.Ranges[index].Prefix = widenSubnet(w.Addresses.Ranges[index].Prefix, scale)
	}
	for index := range w.Tenants.Named {
		tenant := &w.Tenants.Named[index]
		scaleCount(&tenant.Ports, scale, MinimumTenantPorts)
		scaleCount(&tenant.Hosts, scale, 2)
		tenant.ExtraChangeRate *= scale
		tenant.Subnet = widenSubnet(tenant.Subnet, scale)
		if scale > 1 {
			tenant.MaxPorts = min(int(float64(tenant.ApplyDefaults().MaxPorts)*scale), catalog.MaxPortQuota)
		}
	}
}

// scaleTrafficClass reduces the number of groups before their size. A group shrinks once it has more
// flows than its class, or more members than its tenant has stable ports.
func (w *Workload) scaleTrafficClass(class *TrafficClass, scale float64) {
	scaleCount(&class.Flows, scale, 1)
	if scale >= 1 {
		return
	}
	portCount := 0
	if class.Tenant == "" {
		portCount = int(w.Tenants.Sizes.Max)
	}
	for _, tenant := range w.Tenants.Named {
		if class.Tenant == "" || class.Tenant == tenant.Name {
			portCount = max(portCount, tenant.Ports)
		}
	}
	memberLimit := portCount / StablePortDivisor
	switch class.Pattern {
	case PatternIncast:
		class.GroupSize = max(2, min(class.GroupSize, class.Flows, memberLimit-1))
	case PatternAllToAll:
		// A group of n members has n(n-1) flows.
		memberCount := int(math.Ceil(0.5 + math.Sqrt(0.25+float64(class.Flows))))
		class.GroupSize = max(2, min(class.GroupSize, memberCount, memberLimit))
	}
}

// scaleFaults keeps the fraction of each role that a fault affects. unscaled holds the earlier size of each role.
func (w *Workload) scaleFaults(unscaled map[Keyword]int) {
	scaled := w.CountTargets()
	getFactor := func(role Keyword) float64 { return float64(scaled[role]) / float64(max(1, unscaled[role])) }
	for index := range w.Faults.Timed {
		fault := &w.Faults.Timed[index]
		scaleCount(&fault.Count, getFactor(fault.Role), 1)
		if fault.Index > scaled[fault.Role] {
			scaleCount(&fault.Index, getFactor(fault.Role), 1)
		}
	}
	for index := range w.Faults.Random {
		generator := &w.Faults.Random[index]
		if generator.Count.IsZero() {
			continue
		}
		var factor float64
		for _, role := range generator.Roles {
			factor = max(factor, getFactor(role))
		}
		generator.Count.Min = max(1, generator.Count.Min*factor)
		generator.Count.Max = max(1, generator.Count.Max*factor)
		generator.Count.Mean = math.Ceil(generator.Count.Mean * factor)
		generator.Count.Median = math.Ceil(generator.Count.Median * factor)
	}
}

func (w *Workload) scaleProbes(scale float64) {
	counts := []*int{&w.Probes.Boots, &w.Probes.Revocations, &w.Probes.Offloads}
	for index := range w.Windows {
		counts = append(counts, &w.Windows[index].Probes)
	}
	for index := range w.Tenants.Named {
		counts = append(counts, &w.Tenants.Named[index].Probes)
	}
	for _, count := range counts {
		scaleCount(count, scale, minScaledProbes)
	}
	scaleCount(&w.Probes.MinimumSamples, scale, 1)
}
