// Package analysis turns a recorded run into its figures and its verdict.
package analysis

import (
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
)

// The names of the latency figures.
const (
	FigureBoot                = "boot_ms"
	FigurePublicAddress       = "public_address_ms"
	FigureRevocation          = "revocation_ms"
	FigureOffloadedRevocation = "offloaded_revocation_ms"
	FigureVersion             = "version_ms"
	FigureInForce             = "in_force_ms"
	FigureRoundTrip           = "round_trip_ms"
	FigureOffload             = "offload_ms"
	FigureWrite               = "write_ms"
	FigureRefusal             = "refusal_ms"
	FigureRefusedCall         = "refused_call_ms"
)

// FigureNames lists the members of Figures in the order of a report.
var FigureNames = []string{
	FigureBoot, FigureRevocation, FigureOffloadedRevocation, FigureVersion, FigureInForce, FigureOffload, FigureWrite,
	FigureRoundTrip, FigurePublicAddress,
}

// Figures holds the latency figures of one set of samples.
type Figures struct {
	Boot       stats.Summary `json:"boot_ms"`
	Revocation stats.Summary `json:"revocation_ms"`
	// OffloadedRevocation is the part of Revocation whose flows were direct when the change was due.
	OffloadedRevocation stats.Summary `json:"offloaded_revocation_ms"`
	Version             stats.Summary `json:"version_ms"`
	// InForce is the time from the due time until WaitForVersion answered in_force.
	InForce stats.Summary `json:"in_force_ms"`
	Offload stats.Summary `json:"offload_ms"`
	// Write is the time from the due time until the API returned the version.
	Write stats.Summary `json:"write_ms"`
	// RoundTrip is the time from a request of a traffic class until its reply arrived.
	RoundTrip stats.Summary `json:"round_trip_ms"`
	// PublicAddress is the time from the due time until the outside had a reply from a new public address.
	PublicAddress stats.Summary `json:"public_address_ms,omitzero"`
}

// Losses counts the packets that every applicable version permitted and that were not delivered.
type Losses struct {
	LostPacketCount int64 `json:"lost_packet_count"`
	// ExcusedLossCount is the part of LostPacketCount that the checker exempted.
	ExcusedLossCount int64 `json:"excused_loss_count"`
}

// GroupFigures holds the figures of one tenant group.
type GroupFigures struct {
	Figures
	RefusedChangeCount int   `json:"refused_change_count"`
	SentPacketCount    int64 `json:"sent_packet_count"`
	Losses
}

// Get returns the figure with the given element of FigureNames.
func (f *Figures) Get(name string) *stats.Summary {
	return map[string]*stats.Summary{
		FigureBoot: &f.Boot, FigureRevocation: &f.Revocation, FigureOffloadedRevocation: &f.OffloadedRevocation,
		FigureVersion: &f.Version, FigureOffload: &f.Offload, FigureWrite: &f.Write,
		FigureInForce: &f.InForce, FigureRoundTrip: &f.RoundTrip, FigurePublicAddress: &f.PublicAddress,
	}[name]
}

// Result is the output of fathom-bench. docs/benchmark.md defines each field.
type Result struct {
	record.Description
	DurationSeconds float64 `json:"duration_seconds"`
	// Passed is set if the run is valid, has no violation and misses no latency promise.
	Passed         bool     `json:"passed"`
	InvalidReasons []string `json:"invalid_reasons"`
	MissedPromises []string `json:"missed_promises"`

	// ChangesPerSecond counts the saved writes that were due in the measured period.
	ChangesPerSecond   float64 `json:"changes_per_second"`
	RefusedChangeCount int     `json:"refused_change_count"`
	// Refusal is the time from the due time until a change that was not saved returned its error, or expired unsent.
	Refusal stats.Summary `json:"refusal_ms"`
	// RefusedCall is the part of Refusal inside the API call, without the wait for earlier changes of the same resource.
	RefusedCall stats.Summary `json:"refused_call_ms"`
	Figures
	// InfiniteProbes counts the probes with an infinite latency, by figure and cause.
	InfiniteProbes map[string]int `json:"infinite_probes"`
	// InfiniteProbeExamples describes the first probes of each key of InfiniteProbes.
	InfiniteProbeExamples map[string][]string `json:"infinite_probe_examples"`
	// ExcludedSamples counts, by figure and reason, the samples that the figures and the verdict leave out.
	ExcludedSamples map[string]map[string]int `json:"excluded_samples"`
	Waits           WaitCounts                `json:"waits"`
	// UnjudgedTenantCount counts the tenants with a write whose outcome stayed unknown.
	UnjudgedTenantCount int                      `json:"unjudged_tenant_count"`
	Groups              map[string]*GroupFigures `json:"groups"`
	Windows             map[string]*Figures      `json:"windows"`
	Traffic
	Classes map[string]*TrafficFigures `json:"traffic_classes"`
	*checker.Result

	Diagnosis Diagnosis           `json:"diagnosis"`
	FanOut    FanOut              `json:"fan_out"`
	Faults    []Recovery          `json:"faults"`
	Resources []RoleResources     `json:"resources"`
	Generator record.Generator    `json:"generator"`
	Calls     []record.CallCounts `json:"calls"`
	Drops     []record.DropCount  `json:"drops"`
	Failovers record.Failovers    `json:"failovers"`
	// HostMoveCount is the number of sessions that hosts opened during the run.
	HostMoveCount     int64                     `json:"host_move_count"`
	Underlay          *record.Underlay          `json:"underlay,omitempty"`
	ControllerChanges []record.ControllerChange `json:"controller_changes"`
	// LatePacketShare is the fraction of packets that the simulators sent more than 10 ms late.
	LatePacketShare float64 `json:"late_packet_share"`
	// ClockErrorMilliseconds is the p99 of the error bounds of the clock offsets; 0 on one machine.
	ClockErrorMilliseconds stats.Milliseconds `json:"clock_error_ms"`

	// Timeline holds the data of the plots.
	Timeline Timeline `json:"-"`
}

// TrafficFigures describes the tenant traffic of one class, or of all. It excludes probes.
type TrafficFigures struct {
	PacketsPerSecond float64 `json:"packets_per_second"`
	// DeliveredShare is the fraction of sent packets that were delivered; rules and deletions deny the others.
	DeliveredShare float64 `json:"delivered_share"`
	// GatewayByteShare is the fraction of delivered bytes that crossed a gateway.
	GatewayByteShare float64 `json:"gateway_byte_share"`
	// OffloadedFlowShare is the fraction of flows with a direct delivery.
	OffloadedFlowShare   float64 `json:"offloaded_flow_share"`
	PathChangesPerMinute float64 `json:"path_changes_per_minute"`
	// MaxPathChanges is the largest number of path changes of one flow.
	MaxPathChanges int `json:"max_path_changes_per_flow"`
	// MaxPathChangesPerMinute is the largest number of path changes of one steady flow in any 60 s.
	MaxPathChangesPerMinute int `json:"max_path_changes_per_flow_and_minute"`
	// MaxUnfilteredPathChangesPerMinute also counts across changes of the receiver and denials.
	MaxUnfilteredPathChangesPerMinute int `json:"max_unfiltered_path_changes_per_flow_and_minute"`
	// FirstDirect is the time from a flow's first packet to its first direct delivery, for offloaded flows.
	FirstDirect stats.Summary `json:"first_direct_ms"`
}

// Traffic describes all tenant traffic.
type Traffic struct {
	TrafficFigures
	// HeavyGatewayByteShare is GatewayByteShare over the flows of heavy classes that lasted 30 s or more.
	HeavyGatewayByteShare float64 `json:"heavy_gateway_byte_share"`
	HeavyFlowCount        int     `json:"long_heavy_flow_count"`
	// The next two are means over time; the third is the largest value of any host at any time.
	ConcurrentFlows       float64 `json:"concurrent_flows"`
	DirectRulesPerHost    float64 `json:"direct_rules_per_host"`
	MaxDirectRulesPerHost int     `json:"max_direct_rules_per_host"`
	// PeakGatewayPacketsPerSecond is the highest rate of packets that were sent and not delivered directly.
	PeakGatewayPacketsPerSecond float64 `json:"peak_gateway_packets_per_second"`
	// GatewayOverloadMilliseconds is the time for which that rate was above cluster.gateway_capacity.
	GatewayOverloadMilliseconds stats.Milliseconds `json:"gateway_overload_ms"`
}

// Recovery holds the worst effects from just before one fault until the next one starts.
type Recovery struct {
	record.Fault
	AtSeconds float64 `json:"at_seconds"`
	// WorstWindowP99 holds the highest p99 of any 10 s, for each figure that has a promise.
	WorstWindowP99 map[string]stats.Milliseconds `json:"worst_window_p99"`
	// WritesUnavailable is the longest time from a write's due time until it was saved.
	WritesUnavailable stats.Milliseconds `json:"writes_unavailable_ms"`
	// HostsCurrent is the longest time from a saved write's due time until a reachable host reported it.
	HostsCurrent stats.Milliseconds `json:"hosts_current_ms"`
	// HostsConnected is the time from the fault until all hosts had a synchronized session again.
	// It is nil if another fault disconnected hosts in the same period.
	HostsConnected *stats.Milliseconds `json:"hosts_connected_ms"`
	// CatchUp is the longest time from the end of a host's own fault until it reported a version that it had missed.
	CatchUp stats.Milliseconds `json:"catch_up_ms"`
	// ForwardingGap is the longest run of lost packets of a flow in a class with measure_gaps.
	ForwardingGap stats.Milliseconds `json:"forwarding_gap_ms"`
	// Ready is the time from the restart of the processes until they were ready.
	Ready stats.Milliseconds `json:"ready_ms"`
}

// RoleResources is the resource use of all processes of one role in the measured period.
type RoleResources struct {
	Role         string  `json:"role"`
	ProcessCount int     `json:"process_count"`
	MeanCores    float64 `json:"mean_cores"`
	// PeakResidentMegabytes is for the role, and PeakProcessMegabytes for its largest process.
	PeakResidentMegabytes float64 `json:"peak_resident_mb"`
	PeakProcessMegabytes  float64 `json:"peak_process_resident_mb"`
	// FinalProcessMegabytes is the size of the largest process at the end of the measured period.
	FinalProcessMegabytes float64 `json:"final_process_resident_mb"`
	// KilobytesPerHost is set for simhosts.
	KilobytesPerHost float64 `json:"resident_kb_per_host,omitempty"`
	// Levels is set for a run of at least ten minutes.
	Levels []Level `json:"levels,omitempty"`
}

// Level shows whether a role leaks one resource.
type Level struct {
	Resource string `json:"resource"`
	// Thirds holds, for each third of the run, the median amount of the process that has the most.
	Thirds    [3]float64 `json:"thirds"`
	LevelsOff bool       `json:"levels_off"`
}

// Timeline holds the measurements of a run over time.
type Timeline struct {
	Run *record.Run
	// Latencies holds the samples by figure name.
	Latencies map[string]stats.Series
	// Traffic holds one element per BinLength of the measured period.
	Traffic []TrafficBin
}
