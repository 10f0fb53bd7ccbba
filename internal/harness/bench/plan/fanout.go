package plan

import "slices"

// FullFanOut is what a plan would cost if every host had an entry for each port of each of its tenants.
// It is computed from the initial placement.
type FullFanOut struct {
	EntryCount        int `json:"entry_count"`
	MaxEntriesPerHost int `json:"max_entries_per_host"`
	// HostsPerChange is the mean number of hosts of the changed tenant.
	HostsPerChange float64 `json:"hosts_per_change"`
}

// ComputeFullFanOut returns the cost of the plan on hostCount hosts under full fan-out.
func (p *Plan) ComputeFullFanOut(hostCount int) (cost FullFanOut) {
	entryCounts := make([]int, hostCount+1)
	tenantHostCounts := make([]int, len(p.Tenants))
	for index, tenant := range p.Tenants {
		hosts := map[uint32]bool{}
		for _, port := range p.Ports[tenant.Ports.First:tenant.Ports.End()] {
			hosts[port.Host] = true
		}
		for host := range hosts {
			entryCounts[host] += int(tenant.Ports.Count)
		}
		tenantHostCounts[index] = len(hosts)
		cost.EntryCount += len(hosts) * int(tenant.Ports.Count)
	}
	for _, change := range p.Changes {
		cost.HostsPerChange += float64(tenantHostCounts[change.Tenant]) / float64(len(p.Changes))
	}
	cost.MaxEntriesPerHost = slices.Max(entryCounts)
	return cost
}
