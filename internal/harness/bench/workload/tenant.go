package workload

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/kinds/route"
	"fathom.example/fathom/internal/model/input"
)

// NamedTenant is a tenant that bursts and traffic classes can refer to. It is reported separately.
type NamedTenant struct {
	Name  string `yaml:"name"`
	Ports int    `yaml:"ports"`
	// Hosts is the exact number of hosts that hold the initial ports. 0 follows placement.
	Hosts int `yaml:"hosts,omitempty"`
	// Heavy marks a tenant that a comparison leaves out of its baseline runs.
	Heavy bool `yaml:"heavy,omitempty"`
	// ChangeShare is the tenant's fraction of changes.rate.
	ChangeShare float64 `yaml:"change_share,omitempty"`
	// ExtraChangeRate is a number of changes per second on top of changes.rate.
	ExtraChangeRate float64 `yaml:"extra_change_rate,omitempty"`
	// Mix replaces changes.mix for this tenant when it is set.
	Mix   Mix `yaml:"mix,omitempty,flow"`
	Quota `yaml:",inline"`
	// FirewallRules, RuleWidth, TaggedShare, Routes and Subnet replace the values from policy and
	// addresses when they are set.
	FirewallRules *int         `yaml:"firewall_rules,omitempty"`
	RuleWidth     RuleWidth    `yaml:"rule_width,omitempty,flow"`
	TaggedShare   *float64     `yaml:"tagged_share,omitempty"`
	Routes        *int         `yaml:"routes,omitempty"`
	Subnet        netip.Prefix `yaml:"subnet"`
	AllowList     bool         `yaml:"allow_list,omitempty"`
	// BlockList makes each random rule deny all protocols from single outside addresses. Such rules
	// match no flow, and no port range lets a lookup skip them.
	BlockList bool `yaml:"block_list,omitempty"`
	// Probes is the least number of boot samples, and of revocation samples, of this tenant.
	Probes int     `yaml:"probes,omitempty"`
	Calls  []Calls `yaml:"calls,omitempty,flow"`
	// Traffic holds classes of this tenant alone. Load moves them to the workload's list.
	Traffic []TrafficClass `yaml:"traffic,omitempty,flow"`
}

// Quota holds a tenant's quotas. 0 is the cluster's default.
type Quota struct {
	MaxPorts           int `yaml:"max_ports,omitempty"`
	MaxRules           int `yaml:"max_rules,omitempty"`
	MaxRoutes          int `yaml:"max_routes,omitempty"`
	MaxWritesPerSecond int `yaml:"max_writes_per_second,omitempty"`
}

// ApplyDefaults returns q with the cluster's defaults in place of zeros.
func (q Quota) ApplyDefaults() Quota {
	return Quota{
		MaxPorts:           cmp.Or(q.MaxPorts, catalog.DefaultPortQuota),
		MaxRules:           cmp.Or(q.MaxRules, catalog.DefaultRuleQuota),
		MaxRoutes:          cmp.Or(q.MaxRoutes, route.DefaultQuota),
		MaxWritesPerSecond: cmp.Or(q.MaxWritesPerSecond, catalog.DefaultWriteRate),
	}
}

// The kinds of Calls.
const (
	CallWait             Keyword = "wait"
	CallListPorts        Keyword = "list_ports"
	CallListRules        Keyword = "list_rules"
	CallListFlows        Keyword = "list_flows"
	CallListDropCounters Keyword = "list_drop_counters"
	CallListAuditRecords Keyword = "list_audit_records"
	// CallExportAuditRecords reads the first page of all tenants' records, with the operator's token.
	CallExportAuditRecords Keyword = "export_audit_records"
	// CallUpdateRule is a write in which each operation changes the priority of the same rule.
	CallUpdateRule Keyword = "update_rule"
	// CallDryRun is CallUpdateRule as a dry run.
	CallDryRun Keyword = "dry_run"
)

// CallKinds lists every kind of Calls.
var CallKinds = []Keyword{
	CallWait, CallListPorts, CallListRules, CallListFlows, CallListDropCounters, CallListAuditRecords,
	CallExportAuditRecords, CallUpdateRule, CallDryRun,
}

// Calls is a stream of API calls that a tenant makes with its own token. They are load, not samples.
type Calls struct {
	Kind Keyword `yaml:"kind"`
	// Rate is the number of calls per second. A call is omitted if Concurrency calls are in progress.
	Rate float64 `yaml:"rate"`
	// Concurrency is 1 if it is unset.
	Concurrency int `yaml:"concurrency,omitempty"`
	// Operations is the size of a write or of a dry run.
	Operations int `yaml:"operations,omitempty"`
}

// IsWrite reports whether the calls are writes or dry runs.
func (c Calls) IsWrite() bool { return c.Kind == CallUpdateRule || c.Kind == CallDryRun }

// TransientTenants creates Count tenants at even intervals from Start to End, and deletes each after Lifetime.
type TransientTenants struct {
	Start time.Duration `yaml:"start"`
	// End is the end of the run if it is 0.
	End      time.Duration `yaml:"end,omitempty"`
	Count    int           `yaml:"count"`
	Ports    int           `yaml:"ports"`
	Lifetime time.Duration `yaml:"lifetime"`
	// Heavy has the same meaning as in a NamedTenant.
	Heavy bool `yaml:"heavy,omitempty"`
}

func (v *validator) checkNamedTenant(field string, tenant NamedTenant) {
	checkRange(v, field+".max_ports", tenant.MaxPorts, 0, catalog.MaxPortQuota)
	checkRange(v, field+".max_rules", tenant.MaxRules, 0, catalog.MaxRuleQuota)
	checkRange(v, field+".max_routes", tenant.MaxRoutes, 0, route.MaxQuota)
	checkRange(v, field+".max_writes_per_second", tenant.MaxWritesPerSecond, 0, catalog.MaxWriteRate)
	quota := tenant.ApplyDefaults()
	checkRange(v, field+".ports", tenant.Ports, MinimumTenantPorts, maxPorts)
	if count := tenant.FirewallRules; count != nil {
		v.require(*count >= 0 && *count <= quota.MaxRules, field+".firewall_rules", *count,
			"must be between 0 and max_rules of %d", quota.MaxRules)
	}
	if count := tenant.Routes; count != nil {
		v.require(*count >= 0 && *count <= quota.MaxRoutes, field+".routes", *count,
			"must be between 0 and max_routes of %d", quota.MaxRoutes)
	}
	if tenant.TaggedShare != nil {
		checkRange(v, field+".tagged_share", *tenant.TaggedShare, 0, 1)
	}
	if tenant.Subnet.IsValid() {
		v.checkSubnet(field+".subnet", tenant.Subnet)
	}
	checkRange(v, field+".extra_change_rate", tenant.ExtraChangeRate, 0, maxChangeRate)
	checkRange(v, field+".probes", tenant.Probes, 0, maxSamples)
	v.checkMix(field+".mix", tenant.Mix)
	v.checkRuleWidth(field+".rule_width", tenant.RuleWidth)
	for index, calls := range tenant.Calls {
		field := fmt.Sprintf("%s.calls[%d]", field, index)
		v.checkKeyword(field+".kind", calls.Kind, CallKinds...)
		checkRange(v, field+".rate", calls.Rate, 0.01, 100_000)
		checkRange(v, field+".concurrency", calls.Concurrency, 0, 10_000)
		if calls.IsWrite() {
			checkRange(v, field+".operations", calls.Operations, 1, input.MaxOperationsPerWrite)
		} else {
			v.require(calls.Operations == 0, field+".operations", calls.Operations, "does not apply to %s", calls.Kind)
		}
	}
}

func (v *validator) checkRuleWidth(field string, width RuleWidth) {
	checkRange(v, field+".prefixes", width.Prefixes, 0, input.MaxPrefixesPerRule)
	checkRange(v, field+".port_ranges", width.PortRanges, 0, input.MaxPortRangesPerRule)
	checkRange(v, field+".tags", width.Tags, 0, input.MaxTagsPerRule)
}

func (v *validator) checkTransientTenants(list []TransientTenants) {
	for index, tenants := range list {
		field := fmt.Sprintf("transient_tenants[%d]", index)
		v.checkPeriod(field, tenants.Start, cmp.Or(tenants.End, maxDuration))
		checkRange(v, field+".ports", tenants.Ports, MinimumTenantPorts, catalog.MaxPortQuota)
		checkRange(v, field+".count", tenants.Count, 1, maxPorts/max(tenants.Ports, MinimumTenantPorts))
		checkRange(v, field+".lifetime", tenants.Lifetime, time.Millisecond, maxDuration)
	}
}

// CountHeavyTenants returns the number of named and transient tenants that are marked as heavy.
func (w *Workload) CountHeavyTenants() (count int) {
	for _, tenant := range w.Tenants.Named {
		if tenant.Heavy {
			count++
		}
	}
	for _, tenants := range w.TransientTenants {
		if tenants.Heavy {
			count += tenants.Count
		}
	}
	return count
}

// RemoveHeavyTenants returns a copy of w without the heavy tenants and their load. The other tenants keep theirs.
func (w *Workload) RemoveHeavyTenants() *Workload {
	baseline := *w
	baseline.Tenants.Named = nil
	isHeavy := map[string]bool{}
	remainingShare := 1.0
	for _, tenant := range w.Tenants.Named {
		if !tenant.Heavy {
			baseline.Tenants.Named = append(baseline.Tenants.Named, tenant)
			continue
		}
		isHeavy[tenant.Name] = true
		baseline.Fleet.Tenants--
		baseline.Fleet.Ports -= tenant.Ports
		remainingShare -= tenant.ChangeShare
	}
	baseline.Changes.Rate *= max(0, remainingShare)
	for index := range baseline.Tenants.Named {
		if remainingShare > 0 {
			baseline.Tenants.Named[index].ChangeShare /= remainingShare
		}
	}
	baseline.Bursts = slices.DeleteFunc(slices.Clone(w.Bursts), func(burst Burst) bool { return isHeavy[burst.Tenant] })
	baseline.Traffic = slices.DeleteFunc(slices.Clone(w.Traffic),
		func(class TrafficClass) bool { return isHeavy[class.Tenant] })
	baseline.TransientTenants = slices.DeleteFunc(slices.Clone(w.TransientTenants),
		func(tenants TransientTenants) bool { return tenants.Heavy })
	return &baseline
}
