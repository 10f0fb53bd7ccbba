// Package workload defines the workload file: its schema, defaults, limits and scaling.
// It performs no I/O other than reading the file. docs/workloads.md documents every field.
package workload

import (
	"net/netip"
	"strings"
	"time"
)

// FormatVersion is the only accepted value of a file's format_version field.
const FormatVersion = 1

// SmallGroup is the report group of the unnamed tenants with at most tenants.small_ports ports.
const SmallGroup = "small"

// MidSizeGroup is the report group of the other unnamed tenants. No tenant can have this name.
const MidSizeGroup = "mid_size"

// Keyword is an enumerated value. Decoding ignores case and surrounding spaces.
type Keyword string

// UnmarshalText stores the canonical spelling of text.
func (k *Keyword) UnmarshalText(text []byte) error {
	*k = Keyword(strings.ToLower(strings.TrimSpace(string(text))))
	return nil
}

// Workload is a decoded workload file. All times are offsets from the start of the measured period.
type Workload struct {
	FormatVersion int `yaml:"format_version"`
	// Extends is the path, relative to this file, of a workload that supplies the omitted fields.
	// A list is replaced as a whole.
	Extends string `yaml:"extends"`
	Name    string `yaml:"name"`
	// Seed determines the whole plan. 0 selects a fresh seed for each run.
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	// Warmup precedes the measured period. Traffic and changes run in it, and nothing is sampled.
	Warmup      time.Duration  `yaml:"warmup"`
	Cluster     Cluster        `yaml:"cluster"`
	Fleet       Fleet          `yaml:"fleet"`
	Tenants     Tenants        `yaml:"tenants"`
	Placement   Placement      `yaml:"placement"`
	Addresses   Addresses      `yaml:"addresses"`
	Policy      Policy         `yaml:"policy"`
	Changes     Changes        `yaml:"changes"`
	Bursts      []Burst        `yaml:"bursts"`
	Traffic     []TrafficClass `yaml:"traffic"`
	Probes      Probes         `yaml:"probes"`
	Faults      Faults         `yaml:"faults"`
	Windows     []Window       `yaml:"windows"`
	NameQueries NameQueries    `yaml:"name_queries,omitempty"`
	// Outside is nil for a workload without public addresses.
	Outside *Outside `yaml:"outside,omitempty"`
	// LoadBalancers is nil for a workload without them.
	LoadBalancers *LoadBalancers `yaml:"load_balancers,omitempty"`
	// TransientTenants are created and deleted during the run.
	TransientTenants []TransientTenants `yaml:"transient_tenants"`
	// ControllerChanges add controllers to a local cluster, and remove them.
	ControllerChanges []ControllerChange `yaml:"controller_changes"`
	// LatencyPromises selects the samples whose p99 decides whether the run passes.
	LatencyPromises LatencyPromises `yaml:"latency_promises"`
}

// LatencyPromises restricts the latency promises, for workloads in which writes may be refused.
// The zero value judges all samples. The checker's promises are always judged.
type LatencyPromises struct {
	Disabled bool `yaml:"disabled" json:"disabled,omitempty"`
	// Group is "small" or a named tenant.
	Group string `yaml:"group" json:"group,omitempty"`
	// Window names an element of windows.
	Window string `yaml:"window" json:"window,omitempty"`
}

// Cluster sizes the local cluster. A run against an existing cluster uses only GatewayCapacity.
type Cluster struct {
	Controllers int `yaml:"controllers"`
	// ControllerCores, if set, is the GOMAXPROCS of local controllers, so that a load can saturate them
	// before the generator.
	ControllerCores int `yaml:"controller_cores"`
	// Frontends and Simhosts are minimums; HostsPerFrontend and HostsPerSimhost may raise them.
	Simhosts         int `yaml:"simhosts"`
	Frontends        int `yaml:"frontends"`
	Gateways         int `yaml:"gateways"`
	HostsPerFrontend int `yaml:"hosts_per_frontend"`
	HostsPerSimhost  int `yaml:"hosts_per_simhost"`
	// GatewayCapacity is the packets per second of the whole pool. If set, local gateways are limited to it,
	// and the time above it is reported.
	GatewayCapacity float64 `yaml:"gateway_capacity"`
	// Arguments holds additional command-line arguments by role.
	Arguments map[Keyword][]string `yaml:"arguments"`
}

// Fleet holds the totals at the start of the run, named tenants included.
type Fleet struct {
	Hosts   int `yaml:"hosts"`
	Ports   int `yaml:"ports"`
	Tenants int `yaml:"tenants"`
}

// Tenants describes the named tenants and the sizes of the others.
type Tenants struct {
	Named []NamedTenant `yaml:"named"`
	// Sizes gives the shape of the other tenants' port counts. The samples are multiplied by
	// one factor, within min and max, so that they add up to fleet.ports.
	Sizes Distribution `yaml:"sizes"`
	// SmallPorts is the largest initial port count in the report group "small".
	SmallPorts int `yaml:"small_ports"`
}

// Placement assigns ports to hosts.
type Placement struct {
	// PortsPerHost is how many consecutive ports of one tenant share a host.
	PortsPerHost int `yaml:"ports_per_host"`
	// Policy selects each host: "random" or "round_robin".
	Policy Keyword `yaml:"policy"`
}

// Addresses describes tenants' subnets and the reuse of freed addresses.
type Addresses struct {
	Ranges []AddressRange `yaml:"ranges"`
	// Reuse is "immediate" (the most recently freed address first) or "last" (unused addresses first).
	Reuse Keyword `yaml:"reuse"`
}

// AddressRange is a subnet and the relative number of tenants that use it.
type AddressRange struct {
	Prefix netip.Prefix `yaml:"prefix"`
	Weight float64      `yaml:"weight"`
}

// Policy sizes each tenant's firewall and route table.
type Policy struct {
	FirewallRules Distribution `yaml:"firewall_rules"`
	RuleWidth     RuleWidth    `yaml:"rule_width"`
	// TaggedShare is the fraction of rules that match on tags.
	TaggedShare float64 `yaml:"tagged_share"`
	TagCount    int     `yaml:"tag_count"`
	// AllowListShare is the fraction of unnamed tenants that replace allow-internal with rules for the
	// opening direction of their flows, so that replies depend on connection tracking.
	AllowListShare float64      `yaml:"allow_list_share"`
	Routes         Distribution `yaml:"routes"`
}

// RuleWidth is the length of each match list of a random firewall rule. 0 stands for 1.
type RuleWidth struct {
	Prefixes   int `yaml:"prefixes,omitempty"`
	PortRanges int `yaml:"port_ranges,omitempty"`
	Tags       int `yaml:"tags,omitempty"`
}

// Changes describes the open-loop stream of single-operation writes.
type Changes struct {
	Rate float64 `yaml:"rate"`
	// Arrival is "poisson" or "uniform".
	Arrival Keyword `yaml:"arrival"`
	// ZipfExponent skews changes over the unnamed tenants, ranked by size. 0 is uniform.
	ZipfExponent float64 `yaml:"zipf_exponent"`
	Mix          Mix     `yaml:"mix"`
	// ActiveFlowShare is the fraction of the changes other than boots that are aimed at an active flow.
	ActiveFlowShare float64 `yaml:"active_flow_share"`
	// Timeout bounds the client's retries of one change. A change that is not saved by then is refused.
	Timeout time.Duration `yaml:"timeout"`
	// Surges multiply Rate for a period.
	Surges []Surge `yaml:"surges"`
}

// Mix holds the relative weights of the kinds of change.
type Mix struct {
	Boot     float64 `yaml:"boot,omitempty"`
	Delete   float64 `yaml:"delete,omitempty"`
	Firewall float64 `yaml:"firewall,omitempty"`
	Route    float64 `yaml:"route,omitempty"`
	Move     float64 `yaml:"move,omitempty"`
	Tag      float64 `yaml:"tag,omitempty"`
}

// Surge is a period in which changes arrive at Factor times changes.rate.
type Surge struct {
	Start  time.Duration `yaml:"start"`
	End    time.Duration `yaml:"end"`
	Factor float64       `yaml:"factor"`
}

// Burst boots Ports VMs of one tenant in evenly spaced batches, and then deletes them.
type Burst struct {
	Tenant    string        `yaml:"tenant,omitempty"`
	Start     time.Duration `yaml:"start,omitempty"`
	Duration  time.Duration `yaml:"duration,omitempty"`
	Ports     int           `yaml:"ports,omitempty"`
	BatchSize int           `yaml:"batch_size,omitempty"`
	// Unscaled keeps Ports and BatchSize at every scale.
	Unscaled bool `yaml:"unscaled,omitempty"`
	// ConcurrentCalls makes each batch as simultaneous writes of one port each.
	ConcurrentCalls bool `yaml:"concurrent_calls,omitempty"`
	// DeleteDuration spreads the deletions, which begin at Start+Duration. 0 keeps the ports.
	DeleteDuration time.Duration `yaml:"delete_duration,omitempty"`
}

// Traffic patterns.
const (
	PatternRandomPairs Keyword = "random_pairs"
	PatternSameHost    Keyword = "same_host"
	PatternIncast      Keyword = "incast"
	PatternAllToAll    Keyword = "all_to_all"
	PatternScan        Keyword = "scan"
	PatternRouted      Keyword = "routed"
	PatternDenied      Keyword = "denied"
	// PatternForged sends from the address of another port.
	PatternForged Keyword = "forged"
)

// Protocols of a traffic class.
const (
	ProtocolUDP Keyword = "udp"
	ProtocolTCP Keyword = "tcp"
)

// TrafficClass is a constant number of concurrent flows: a flow that ends is replaced.
type TrafficClass struct {
	Name    string  `yaml:"name,omitempty"`
	Pattern Keyword `yaml:"pattern,omitempty"`
	// Protocol is UDP if it is empty. A TCP flow opens with a handshake, and always has replies.
	Protocol Keyword `yaml:"protocol,omitempty"`
	// Tenant restricts the class to a named tenant. Otherwise tenants are chosen in proportion to size.
	Tenant string `yaml:"tenant,omitempty"`
	Flows  int    `yaml:"flows,omitempty"`
	// GroupSize is the sources per destination (incast), the members (all_to_all) or the addresses per flow (scan).
	GroupSize        int          `yaml:"group_size,omitempty"`
	PacketsPerSecond Distribution `yaml:"packets_per_second,omitempty"`
	PacketBytes      int          `yaml:"packet_bytes,omitempty"`
	// Replies makes the destination echo each packet.
	Replies bool `yaml:"replies,omitempty"`
	// ServerPacketsPerSecond is the rate at which the destination of a TCP flow sends on its own. Unlike
	// a reply, such a packet follows no request that would restore lost connection state.
	ServerPacketsPerSecond float64 `yaml:"server_packets_per_second,omitempty"`
	// DurationSeconds is the length of a flow. If unset, each flow lasts as long as the class.
	DurationSeconds Distribution  `yaml:"duration_seconds,omitempty"`
	On              time.Duration `yaml:"on,omitempty"`
	Off             time.Duration `yaml:"off,omitempty"`
	// Start and End bound the class. With Start 0 it begins, staggered, in the warm-up; End 0 is the end of the run.
	Start time.Duration `yaml:"start,omitempty"`
	End   time.Duration `yaml:"end,omitempty"`
	// Heavy marks flows that are expected to be offloaded; changes and faults are aimed at them.
	Heavy bool `yaml:"heavy,omitempty"`
	// BackgroundPacketsPerSecond adds to each flow a second one of smallest packets, between the same ports
	// and without off periods. Its numbered packets are in flight when the pair changes its path.
	BackgroundPacketsPerSecond float64 `yaml:"background_packets_per_second,omitempty"`
	// BestEffort exempts losses, for traffic that exceeds a limit of the product on purpose.
	BestEffort bool `yaml:"best_effort,omitempty"`
	// MeasureGaps keeps all changes away from the flows, so that a gap in their deliveries is an outage.
	MeasureGaps bool `yaml:"measure_gaps,omitempty"`
}

// Probes sets how the packet latency figures are sampled. A count of 0 disables its figure.
type Probes struct {
	// The counts are samples per run; a run longer than a minute takes that many per minute.
	Boots       int `yaml:"boots"`
	Revocations int `yaml:"revocations"`
	Offloads    int `yaml:"offloads"`
	// MinimumSamples is the count below which an enabled figure makes the run invalid.
	MinimumSamples int           `yaml:"minimum_samples"`
	Interval       time.Duration `yaml:"interval"`
	// Timeout is how long a sample is observed; it is infinite afterwards.
	Timeout time.Duration `yaml:"timeout"`
	// OffloadedShare is the fraction of revocations that deny an offloaded flow.
	OffloadedShare float64 `yaml:"offloaded_share"`
	// OffloadThreshold is the cluster's threshold in bytes per second. 0 is the frontend's default.
	OffloadThreshold float64 `yaml:"offload_threshold"`
	// WaitShare is the fraction of changes that wait until their version is in force.
	WaitShare float64 `yaml:"wait_share"`
	// WaitInterval, unless it is 0, also makes the first change of each such interval wait.
	WaitInterval time.Duration `yaml:"wait_interval"`
}

// Window is a named part of the measured period with figures of its own.
type Window struct {
	Name  string        `yaml:"name" json:"name"`
	Start time.Duration `yaml:"start" json:"start"`
	End   time.Duration `yaml:"end" json:"end"`
	// Probes is the least number of boot samples, and of revocation samples, in the window.
	Probes int `yaml:"probes" json:"probes,omitempty"`
}

// ControllerChange adds controllers and then removes others, one at a time.
type ControllerChange struct {
	At  time.Duration `yaml:"at"`
	Add int           `yaml:"add"`
	// Remove holds the numbers in the controllers' names.
	Remove []int `yaml:"remove"`
}

// getDefaults returns the values of the fields that a file omits.
func getDefaults() Workload {
	return Workload{
		Duration: time.Minute,
		Warmup:   3 * time.Second,
		Cluster: Cluster{
			Controllers:      3,
			Simhosts:         1,
			Frontends:        2,
			Gateways:         2,
			HostsPerFrontend: 5000,
			HostsPerSimhost:  2500,
		},
		Tenants:   Tenants{SmallPorts: 100},
		Placement: Placement{PortsPerHost: 1, Policy: "random"},
		Addresses: Addresses{
			Ranges: []AddressRange{{Prefix: netip.MustParsePrefix("10.0.0.0/16"), Weight: 1}},
			Reuse:  "immediate",
		},
		Policy:  Policy{TaggedShare: 0.5, TagCount: 8},
		Changes: Changes{Arrival: "poisson", ZipfExponent: 1, Timeout: 10 * time.Second},
		Probes: Probes{
			MinimumSamples: 1,
			Interval:       5 * time.Millisecond,
			Timeout:        2500 * time.Millisecond,
			OffloadedShare: 0.5,
		},
	}
}
