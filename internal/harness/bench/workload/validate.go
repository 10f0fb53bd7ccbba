package workload

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/kinds/route"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/geneve"
)

// MinimumTenantPorts is the fewest ports that a tenant ever has, so that each can carry a flow.
const MinimumTenantPorts = 2

// Limits of a workload.
const (
	maxDuration    = 24 * time.Hour
	maxHosts       = 2_000_000
	maxPorts       = 20_000_000
	maxFlows       = 10_000_000
	maxSamples     = 1_000_000
	maxChangeRate  = 1_000_000
	maxControllers = 30
	minPacketBytes = 64
	maxPacketBytes = geneve.TenantMTU
)

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,39}$`)

// RoutedRanges are the prefixes that generated routes use. A subnet must not overlap them.
var RoutedRanges = []netip.Prefix{netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("2001:db8::/42")}

// validator collects one error per invalid field.
type validator struct{ errors []error }

func (v *validator) require(condition bool, field string, value any, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, fmt.Errorf("%s: %q %s", field, fmt.Sprint(value), fmt.Sprintf(format, arguments...)))
	}
}

func checkRange[T cmp.Ordered](v *validator, field string, value, lowest, highest T) {
	v.require(value >= lowest && value <= highest, field, value, "must be between %v and %v", lowest, highest)
}

func (v *validator) checkKeyword(field string, value Keyword, allowed ...Keyword) {
	v.require(slices.Contains(allowed, value), field, value, "must be one of %v", allowed)
}

func (v *validator) checkName(field, name string, used map[string]bool) {
	v.require(namePattern.MatchString(name), field, name, "must match %s", namePattern)
	v.require(!used[name], field, name, "is already in use")
	used[name] = true
}

func (v *validator) checkSubnet(field string, prefix netip.Prefix) {
	v.require(prefix.IsValid() && !prefix.Addr().Is4In6(), field, prefix, "must be an IPv4 or IPv6 prefix")
	v.require(prefix == prefix.Masked(), field, prefix, "has host bits set; the canonical form is %s", prefix.Masked())
	v.require(!prefix.IsValid() || prefix.Addr().BitLen()-prefix.Bits() >= 5, field, prefix,
		"must hold at least 32 addresses")
	v.require(!slices.ContainsFunc(RoutedRanges, prefix.Overlaps), field, prefix,
		"overlaps %v, which generated routes use", RoutedRanges)
}

// Validate returns an error that names each invalid field and its value.
func (w *Workload) Validate() error {
	v := &validator{}
	v.require(w.FormatVersion == FormatVersion, "format_version", w.FormatVersion, "must be %d", FormatVersion)
	v.checkName("name", w.Name, map[string]bool{})
	checkRange(v, "duration", w.Duration, time.Second, maxDuration)
	checkRange(v, "warmup", w.Warmup, 2*time.Second, time.Hour)
	v.checkCluster(w.Cluster)
	v.checkPopulation(w)
	v.checkChanges(w)
	v.checkTraffic(w)
	v.checkProbes(w.Probes)
	v.checkFaults(w)
	v.checkOutside(w)
	v.checkLoadBalancers(w)
	v.checkNameQueries(w.NameQueries)
	v.checkTransientTenants(w.TransientTenants)
	v.checkControllerChanges(w)
	names := map[string]bool{}
	for index, window := range w.Windows {
		field := fmt.Sprintf("windows[%d]", index)
		v.checkName(field+".name", window.Name, names)
		v.checkPeriod(field, window.Start, window.End)
	}
	group := w.LatencyPromises.Group
	window := w.LatencyPromises.Window
	v.require(group == "" || group == SmallGroup || w.HasTenant(group), "latency_promises.group", group,
		"must be %s or in tenants.named", SmallGroup)
	v.require(window == "" || names[window], "latency_promises.window", window, "is not in windows")
	return errors.Join(v.errors...)
}

func (v *validator) checkPeriod(field string, start, end time.Duration) {
	checkRange(v, field+".start", start, 0, maxDuration)
	checkRange(v, field+".end", end, start+time.Millisecond, maxDuration)
}

func (v *validator) checkCluster(cluster Cluster) {
	checkRange(v, "cluster.controllers", cluster.Controllers, 1, maxControllers)
	checkRange(v, "cluster.controller_cores", cluster.ControllerCores, 0, 1024)
	checkRange(v, "cluster.frontends", cluster.Frontends, 1, 50)
	checkRange(v, "cluster.simhosts", cluster.Simhosts, 1, 100)
	checkRange(v, "cluster.gateways", cluster.Gateways, 1, 50)
	checkRange(v, "cluster.hosts_per_frontend", cluster.HostsPerFrontend, 1, 15_000)
	checkRange(v, "cluster.hosts_per_simhost", cluster.HostsPerSimhost, 1, 8000)
	checkRange(v, "cluster.gateway_capacity", cluster.GatewayCapacity, 0, 1e10)
	for role := range cluster.Arguments {
		v.checkKeyword("cluster.arguments", role, processRoles...)
	}
}

func (v *validator) checkPopulation(w *Workload) {
	checkRange(v, "fleet.hosts", w.Fleet.Hosts, 2, maxHosts)
	checkRange(v, "fleet.tenants", w.Fleet.Tenants, max(1, len(w.Tenants.Named)), maxPorts/MinimumTenantPorts)
	names := map[string]bool{SmallGroup: true}
	namedPorts := 0
	namedShare := 0.0
	for index, tenant := range w.Tenants.Named {
		field := fmt.Sprintf("tenants.named[%d]", index)
		v.checkName(field+".name", tenant.Name, names)
		checkRange(v, field+".hosts", tenant.Hosts, 0, min(tenant.Ports, w.Fleet.Hosts))
		checkRange(v, field+".change_share", tenant.ChangeShare, 0, 1.000001-namedShare)
		v.checkNamedTenant(field, tenant)
		v.require(!tenant.Heavy || w.Fleet.Tenants > len(w.Tenants.Named), field+".heavy", tenant.Heavy,
			"needs unnamed tenants to compare")
		namedPorts += tenant.Ports
		namedShare += tenant.ChangeShare
	}
	if otherCount := w.Fleet.Tenants - len(w.Tenants.Named); otherCount > 0 {
		v.checkDistribution("tenants.sizes", w.Tenants.Sizes, MinimumTenantPorts, maxPorts)
		checkRange(v, "fleet.ports", w.Fleet.Ports, namedPorts+otherCount*int(w.Tenants.Sizes.Min), maxPorts)
	} else {
		v.require(w.Fleet.Ports == namedPorts, "fleet.ports", w.Fleet.Ports,
			"must equal the named tenants' total of %d", namedPorts)
		v.require(w.Changes.Rate == 0 || namedShare > 0.999999, "tenants.named", namedShare,
			"is the sum of change_share, which must be 1 without other tenants")
	}
	checkRange(v, "tenants.small_ports", w.Tenants.SmallPorts, 0, maxPorts)
	checkRange(v, "placement.ports_per_host", w.Placement.PortsPerHost, 1, 1000)
	v.checkKeyword("placement.policy", w.Placement.Policy, "random", "round_robin")
	v.require(len(w.Addresses.Ranges) > 0, "addresses.ranges", w.Addresses.Ranges, "must not be empty")
	for index, addressRange := range w.Addresses.Ranges {
		field := fmt.Sprintf("addresses.ranges[%d]", index)
		v.checkSubnet(field+".prefix", addressRange.Prefix)
		checkRange(v, field+".weight", addressRange.Weight, 1e-6, 1e6)
	}
	v.checkKeyword("addresses.reuse", w.Addresses.Reuse, "immediate", "last")
	v.checkDistribution("policy.firewall_rules", w.Policy.FirewallRules, 0, catalog.DefaultRuleQuota)
	v.checkDistribution("policy.routes", w.Policy.Routes, 0, route.DefaultQuota)
	v.checkRuleWidth("policy.rule_width", w.Policy.RuleWidth)
	checkRange(v, "policy.allow_list_share", w.Policy.AllowListShare, 0, 1)
	checkRange(v, "policy.tagged_share", w.Policy.TaggedShare, 0, 1)
	checkRange(v, "policy.tag_count", w.Policy.TagCount, 1, 255)
}

func (v *validator) checkMix(field string, mix Mix) {
	checkRange(v, field+".boot", mix.Boot, 0, 1e6)
	checkRange(v, field+".delete", mix.Delete, 0, 1e6)
	checkRange(v, field+".firewall", mix.Firewall, 0, 1e6)
	checkRange(v, field+".route", mix.Route, 0, 1e6)
	checkRange(v, field+".move", mix.Move, 0, 1e6)
	checkRange(v, field+".tag", mix.Tag, 0, 1e6)
}

func (v *validator) checkControllerChanges(w *Workload) {
	highestNumber := w.Cluster.Controllers
	var previousTime time.Duration
	for index, change := range w.ControllerChanges {
		field := fmt.Sprintf("controller_changes[%d]", index)
		checkRange(v, field+".at", change.At, previousTime, maxDuration)
		checkRange(v, field+".add", change.Add, 0, maxControllers-highestNumber)
		previousTime = change.At
		highestNumber += change.Add
		for _, number := range change.Remove {
			checkRange(v, field+".remove", number, 1, highestNumber)
		}
	}
}

func (v *validator) checkChanges(w *Workload) {
	changes := w.Changes
	checkRange(v, "changes.rate", changes.Rate, 0, maxChangeRate)
	v.checkKeyword("changes.arrival", changes.Arrival, "poisson", "uniform")
	checkRange(v, "changes.timeout", changes.Timeout, 100*time.Millisecond, 45*time.Second)
	checkRange(v, "changes.zipf_exponent", changes.ZipfExponent, 0, 10)
	checkRange(v, "changes.active_flow_share", changes.ActiveFlowShare, 0, 1)
	v.checkMix("changes.mix", changes.Mix)
	hasChanges := changes.Rate > 0 || slices.ContainsFunc(w.Tenants.Named, func(tenant NamedTenant) bool {
		return tenant.ExtraChangeRate > 0 && tenant.Mix == Mix{}
	})
	v.require(!hasChanges || changes.Mix != Mix{}, "changes.mix", changes.Mix, "needs a positive weight")
	for index, surge := range changes.Surges {
		field := fmt.Sprintf("changes.surges[%d]", index)
		v.checkPeriod(field, surge.Start, surge.End)
		checkRange(v, field+".factor", surge.Factor, 1, 1000)
	}
	for index, burst := range w.Bursts {
		field := fmt.Sprintf("bursts[%d]", index)
		v.require(w.HasTenant(burst.Tenant), field+".tenant", burst.Tenant, "is not in tenants.named")
		checkRange(v, field+".start", burst.Start, 0, maxDuration)
		checkRange(v, field+".duration", burst.Duration, time.Millisecond, maxDuration)
		checkRange(v, field+".delete_duration", burst.DeleteDuration, 0, maxDuration)
		checkRange(v, field+".ports", burst.Ports, 1, maxPorts)
		checkRange(v, field+".batch_size", burst.BatchSize, 1, input.MaxOperationsPerWrite)
	}
}

func (v *validator) checkTraffic(w *Workload) {
	names := map[string]bool{}
	for index, class := range w.Traffic {
		field := fmt.Sprintf("traffic[%d]", index)
		v.checkName(field+".name", class.Name, names)
		v.checkKeyword(field+".pattern", class.Pattern,
			PatternRandomPairs, PatternSameHost, PatternIncast, PatternAllToAll, PatternScan,
			PatternRouted, PatternDenied, PatternForged)
		v.checkKeyword(field+".protocol", cmp.Or(class.Protocol, ProtocolUDP), ProtocolUDP, ProtocolTCP)
		if rate := class.ServerPacketsPerSecond; rate != 0 {
			checkRange(v, field+".server_packets_per_second", rate, 0.1, 100_000)
			hasServer := class.Pattern == PatternRandomPairs || class.Pattern == PatternSameHost
			v.require(class.Protocol == ProtocolTCP && hasServer, field+".server_packets_per_second", rate,
				"needs protocol tcp, and pattern random_pairs or same_host")
		}
		v.require(class.Tenant == "" || w.HasTenant(class.Tenant), field+".tenant", class.Tenant,
			"is not in tenants.named")
		checkRange(v, field+".flows", class.Flows, 1, maxFlows)
		switch class.Pattern {
		case PatternIncast, PatternAllToAll, PatternScan:
			checkRange(v, field+".group_size", class.GroupSize, 2, 1<<16)
		default:
			v.require(class.GroupSize == 0, field+".group_size", class.GroupSize, "does not apply to pattern %s",
				class.Pattern)
		}
		v.require(!class.MeasureGaps || class.Pattern == PatternRandomPairs, field+".measure_gaps", true,
			"needs pattern %s", PatternRandomPairs)
		v.checkDistribution(field+".packets_per_second", class.PacketsPerSecond, 0.1, 100_000)
		checkRange(v, field+".background_packets_per_second", class.BackgroundPacketsPerSecond, 0, 100_000)
		checkRange(v, field+".packet_bytes", class.PacketBytes, minPacketBytes, maxPacketBytes)
		if !class.DurationSeconds.IsZero() {
			v.checkDistribution(field+".duration_seconds", class.DurationSeconds, 0.05, maxDuration.Seconds())
		}
		if class.On != 0 || class.Off != 0 {
			checkRange(v, field+".on", class.On, time.Millisecond, maxDuration)
			checkRange(v, field+".off", class.Off, time.Millisecond, maxDuration)
		}
		v.checkPeriod(field, class.Start, cmp.Or(class.End, maxDuration))
	}
}

func (v *validator) checkProbes(probes Probes) {
	checkRange(v, "probes.boots", probes.Boots, 0, maxSamples)
	checkRange(v, "probes.revocations", probes.Revocations, 0, maxSamples)
	checkRange(v, "probes.offloads", probes.Offloads, 0, maxSamples)
	checkRange(v, "probes.minimum_samples", probes.MinimumSamples, 1, maxSamples)
	checkRange(v, "probes.interval", probes.Interval, 500*time.Microsecond, 5*time.Millisecond)
	checkRange(v, "probes.timeout", probes.Timeout, 2200*time.Millisecond, 2*time.Minute)
	checkRange(v, "probes.offloaded_share", probes.OffloadedShare, 0, 1)
	checkRange(v, "probes.offload_threshold", probes.OffloadThreshold, 0, 1e7)
	checkRange(v, "probes.wait_share", probes.WaitShare, 0, 1)
	if probes.WaitInterval != 0 {
		checkRange(v, "probes.wait_interval", probes.WaitInterval, time.Millisecond, time.Minute)
	}
}
