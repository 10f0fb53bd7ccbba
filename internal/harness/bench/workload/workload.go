// Package workload defines the workload file: its schema, defaults, limits and scaling.
// It performs no I/O other than reading the file. docs/benchmark.md documents every field.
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
	// Extends is the path, relative to this file, of a workload that supplies the omitted fields. A list is replaced as a whole.
	Extends string `yaml:"extends"`
	Name    string `yaml:"name"`
	// Seed determines the whole plan. 0 selects a fresh seed for each run.
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	// Warmup precedes the measured period. Traffic and changes run in it, and nothing is sampled.
	Warmup    time.Duration  `yaml:"warmup"`
	Cluster   Cluster        `yaml:"cluster"`
	Fleet     Fleet          `yaml:"fleet"`
	Tenants   Tenants        `yaml:"tenants"`
	Placement Placement      `yaml:"placement"`
	Addresses Addresses      `yaml:"addresses"`
	Policy    Policy         `yaml:"policy"`
	Changes   Changes        `yaml:"changes"`
	Bursts    []Burst        `yaml:"bursts"`
	Traffic   []TrafficClass `yaml:"traffic"`
	Probes    Probes         `yaml:"probes"`
	Faults    Faults         `yaml:"faults"`
	Windows   []Window       `yaml:"windows"`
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
	// ControllerCores, if set, is the GOMAXPROCS of local controllers, so that a load can saturate them before the generator.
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

// NamedTenant is a tenant that bursts and traffic classes can refer to. It is reported separately.
type NamedTenant struct {
	Name  string `yaml:"name"`
	Ports int    `yaml:"ports"`
	// Hosts is the exact number of hosts that hold the initial ports. 0 follows placement.
	Hosts int `yaml:"hosts"`
	// ChangeShare is the tenant's fraction of changes.rate.
	ChangeShare float64 `yaml:"change_share"`
	// ExtraChangeRate is a number of changes per second on top of changes.rate.
	ExtraChangeRate float64 `yaml:"extra_change_rate"`
	// MaxWritesPerSecond is the tenant's quota. 0 is the cluster's default.
	MaxWritesPerSecond uint32 `yaml:"max_writes_per_second"`
	// FirewallRules, Routes and Subnet replace the values drawn from policy and addresses when set.
	FirewallRules *int         `yaml:"firewall_rules"`
	Routes        *int         `yaml:"routes"`
	Subnet        netip.Prefix `yaml:"subnet"`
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
	// TaggedShare is the fraction of rules that match on tags.
	TaggedShare float64      `yaml:"tagged_share"`
	TagCount    int          `yaml:"tag_count"`
	Routes      Distribution `yaml:"routes"`
}

// Changes describes the open-loop stream of single-operation writes.
type Changes struct {
	Rate float64 `yaml:"rate"`
	// Arrival is "poisson" or "uniform".
	Arrival Keyword `yaml:"arrival"`
	// ZipfExponent skews changes over the unnamed tenants, ranked by size. 0 is uniform.
	ZipfExponent float64 `yaml:"zipf_exponent"`
	Mix          Mix     `yaml:"mix"`
	// ActiveFlowShare is the fraction of deletions, moves and firewall changes aimed at an active flow.
	ActiveFlowShare float64 `yaml:"active_flow_share"`
	// Timeout bounds the client's retries of one change. A change that is not saved by then is refused.
	Timeout time.Duration `yaml:"timeout"`
	// Surges multiply Rate for a period.
	Surges []Surge `yaml:"surges"`
}

// Mix holds the relative weights of the kinds of change.
type Mix struct {
	Boot     float64 `yaml:"boot"`
	Delete   float64 `yaml:"delete"`
	Firewall float64 `yaml:"firewall"`
	Route    float64 `yaml:"route"`
	Move     float64 `yaml:"move"`
}

// Surge is a period in which changes arrive at Factor times changes.rate.
type Surge struct {
	Start  time.Duration `yaml:"start"`
	End    time.Duration `yaml:"end"`
	Factor float64       `yaml:"factor"`
}

// Burst boots Ports VMs of one tenant in evenly spaced batches, and then deletes them.
type Burst struct {
	Tenant    string        `yaml:"tenant"`
	Start     time.Duration `yaml:"start"`
	Duration  time.Duration `yaml:"duration"`
	Ports     int           `yaml:"ports"`
	BatchSize int           `yaml:"batch_size"`
	// DeleteDuration spreads the deletions, which begin at Start+Duration. 0 keeps the ports.
	DeleteDuration time.Duration `yaml:"delete_duration"`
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
)

// TrafficClass is a constant number of concurrent flows: a flow that ends is replaced.
type TrafficClass struct {
	Name    string  `yaml:"name"`
	Pattern Keyword `yaml:"pattern"`
	// Tenant restricts the class to a named tenant. Otherwise tenants are chosen in proportion to size.
	Tenant string `yaml:"tenant"`
	Flows  int    `yaml:"flows"`
	// GroupSize is the sources per destination (incast), the members (all_to_all) or the addresses per flow (scan).
	GroupSize        int          `yaml:"group_size"`
	PacketsPerSecond Distribution `yaml:"packets_per_second"`
	PacketBytes      int          `yaml:"packet_bytes"`
	// Replies makes the destination echo each packet.
	Replies bool `yaml:"replies"`
	// DurationSeconds is the length of a flow. If unset, each flow lasts as long as the class.
	DurationSeconds Distribution  `yaml:"duration_seconds"`
	On              time.Duration `yaml:"on"`
	Off             time.Duration `yaml:"off"`
	// Start and End bound the class. With Start 0 it begins, staggered, in the warm-up; End 0 is the end of the run.
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
	// Heavy marks flows that are expected to be offloaded; changes and faults are aimed at them.
	Heavy bool `yaml:"heavy"`
	// BackgroundPacketsPerSecond adds to each flow a second one of smallest packets, between the same ports
	// and without off periods. Its numbered packets are in flight when the pair changes its path.
	BackgroundPacketsPerSecond float64 `yaml:"background_packets_per_second"`
	// BestEffort exempts losses, for traffic that exceeds a limit of the product on purpose.
	BestEffort bool `yaml:"best_effort"`
	// MeasureGaps keeps all changes away from the flows, so that a gap in their deliveries is an outage.
	MeasureGaps bool `yaml:"measure_gaps"`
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
	// WaitInterval is the time between calls of WaitForVersion, whose answers the checker judges. 0 makes none.
	WaitInterval time.Duration `yaml:"wait_interval"`
}

// Window is a named part of the measured period with figures of its own.
type Window struct {
	Name  string        `yaml:"name" json:"name"`
	Start time.Duration `yaml:"start" json:"start"`
	End   time.Duration `yaml:"end" json:"end"`
}

// getDefaults returns the values of the fields that a file omits.
func getDefaults() Workload {
	return Workload{
		Duration:  time.Minute,
		Warmup:    3 * time.Second,
		Cluster:   Cluster{Controllers: 3, Simhosts: 1, Frontends: 2, Gateways: 2, HostsPerFrontend: 5000, HostsPerSimhost: 2500},
		Tenants:   Tenants{SmallPorts: 100},
		Placement: Placement{PortsPerHost: 1, Policy: "random"},
		Addresses: Addresses{
			Ranges: []AddressRange{{Prefix: netip.MustParsePrefix("10.0.0.0/16"), Weight: 1}},
			Reuse:  "immediate",
		},
		Policy:  Policy{TaggedShare: 0.5, TagCount: 8},
		Changes: Changes{Arrival: "poisson", ZipfExponent: 1, Timeout: 10 * time.Second},
		Probes:  Probes{MinimumSamples: 1, Interval: 5 * time.Millisecond, Timeout: 2500 * time.Millisecond, OffloadedShare: 0.5},
	}
}
