package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxShareCount bounds the generators of one run.
const maxShareCount = 100

// Share is one of the parts into which several generators divide a plan. The zero value is the whole plan.
type Share struct {
	// Index counts from 0.
	Index, Count int
}

// MarshalText returns the form "K/N", in which K counts from 1.
func (s Share) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", s.Index+1, max(1, s.Count)), nil
}

// UnmarshalText reverses MarshalText.
func (s *Share) UnmarshalText(text []byte) error {
	numberText, countText, _ := strings.Cut(strings.TrimSpace(string(text)), "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > maxShareCount {
		return fmt.Errorf("%q must be K/N, with K from 1 to N and N at most %d", text, maxShareCount)
	}
	*s = Share{Index: number - 1, Count: count}
	return nil
}

// SelectShare marks the tenants of the other shares, and removes their flows and probes. Whole
// tenants are divided, because a change depends only on earlier changes of its own tenant.
func (p *Plan) SelectShare(share Share) {
	if share.Count <= 1 {
		return
	}
	// Loading a port in a batch costs a small fraction of one change.
	const portsPerChange = 10
	costs := make([]int, len(p.Tenants))
	order := make([]int, len(p.Tenants))
	for index, tenant := range p.Tenants {
		costs[index] = 1 + int(tenant.Ports.Count)/portsPerChange
		order[index] = index
	}
	for index := range p.Changes {
		costs[p.Changes[index].Tenant]++
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(costs[b], costs[a]) })
	isOwn := make([]bool, len(p.Tenants))
	totals := make([]int, share.Count)
	for _, tenant := range order {
		lightest := slices.Index(totals, slices.Min(totals))
		totals[lightest] += costs[tenant]
		isOwn[tenant] = lightest == share.Index
	}
	p.SelectTenants(func(tenant int) bool { return isOwn[tenant] })
}

// SelectTenants is SelectShare for the share with the tenants whose index isOwn accepts.
func (p *Plan) SelectTenants(isOwn func(tenant int) bool) {
	for tenant := range p.Tenants {
		p.Tenants[tenant].IsInOtherShare = !isOwn(tenant)
	}
	p.Flows = slices.DeleteFunc(p.Flows, func(flow Flow) bool {
		return p.Tenants[p.Ports[flow.Source].Tenant].IsInOtherShare
	})
	p.Probes = slices.DeleteFunc(p.Probes, func(probe Probe) bool { return p.Tenants[probe.Tenant].IsInOtherShare })
}
