// Package record defines run.json: what the driver knows about a run beyond its history.
// Together they determine every figure, so a run can be analyzed again. Times are Unix
// nanoseconds on the driver's clock.
package record

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"

	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// Description identifies a run and its size.
type Description struct {
	Workload    string  `json:"workload"`
	Scale       float64 `json:"scale"`
	Seed        uint64  `json:"seed"`
	HostCount   int     `json:"host_count"`
	PortCount   int     `json:"port_count"`
	TenantCount int     `json:"tenant_count"`
	// MachineCount is 1 for a local cluster, and otherwise the number of distinct addresses in the inventory.
	MachineCount int `json:"machine_count"`
	// DriverMachine describes the machine of the harness.
	DriverMachine string  `json:"driver_machine"`
	LoadSeconds   float64 `json:"load_seconds"`
}

// Run is the content of run.json.
type Run struct {
	FormatVersion int `json:"format_version"`
	Description
	// StartTime and Duration delimit the measured period.
	StartTime       int64                    `json:"start_time"`
	Duration        time.Duration            `json:"duration"`
	Windows         []workload.Window        `json:"windows"`
	LatencyPromises workload.LatencyPromises `json:"latency_promises"`
	// MinimumSamples holds the required sample count by figure name.
	MinimumSamples  map[string]int  `json:"minimum_samples"`
	OffloadedShare  float64         `json:"offloaded_share"`
	GatewayCapacity float64         `json:"gateway_capacity"`
	Classes         []Class         `json:"classes"`
	FullFanOut      plan.FullFanOut `json:"full_fan_out"`
	// TenantGroups holds the report group by tenant ID.
	TenantGroups map[uint64]string `json:"tenant_groups"`
	Probes       []Probe           `json:"probes"`
	Waits        []Wait            `json:"waits"`
	Calls        []CallCounts      `json:"calls"`
	// Processes lists the cluster at the start of the run. Records of earlier releases lack it.
	Processes         []Process          `json:"processes"`
	Drops             []DropCount        `json:"drops"`
	ExpiredPackets    []ExpiredPacket    `json:"expired_packets,omitempty"`
	Failovers         Failovers          `json:"failovers"`
	Underlay          *Underlay          `json:"underlay,omitempty"`
	ControllerChanges []ControllerChange `json:"controller_changes"`
	Generator         Generator          `json:"generator"`
	Faults            []Fault            `json:"faults"`
	// ExternalFaults were applied by someone else, and declared afterwards.
	ExternalFaults []Fault `json:"external_faults"`
	// Outages is recorded only in a run that expects external faults.
	Outages   []Outage         `json:"outages"`
	Fleet     []FleetSample    `json:"fleet"`
	Resources []ResourceSample `json:"resources"`
	// UplinkCount is the number of the first gateways that are uplinks.
	UplinkCount int `json:"uplink_count,omitempty"`
	// GeneratorCount is the number of processes that made the load. It is 0 in the records of earlier releases.
	GeneratorCount int `json:"generator_count"`
	// ReferenceClock holds the offsets of the first simulator's clock, which relate the generators' clocks.
	ReferenceClock []*simv1.ClockSample `json:"reference_clock,omitempty"`
	// Failures lists what went wrong in the harness or made a process exit. Each makes the run invalid.
	Failures []string `json:"failures"`
}

// Class is a traffic class.
type Class struct {
	Name        string `json:"name"`
	Heavy       bool   `json:"heavy,omitempty"`
	MeasureGaps bool   `json:"measure_gaps,omitempty"`
}

// Probe is one sample of a figure; the history holds its packets.
type Probe struct {
	Kind     plan.ProbeKind `json:"kind"`
	FlowID   uint64         `json:"flow_id"`
	DueTime  int64          `json:"due_time"`
	TenantID uint64         `json:"tenant_id"`
	// Refused is set if the sampled change was not saved.
	Refused bool `json:"refused,omitempty"`
	// WriteLatency is the time from DueTime until the sampled change returned.
	WriteLatency time.Duration `json:"write_latency,omitempty"`
	// PortID is the booted port.
	PortID uint64 `json:"port_id,omitempty"`
	// Hosts holds the hosts of the source and of the destination.
	Hosts [2]uint32 `json:"hosts"`
}

// Wait is a change whose caller waited until it was in force.
type Wait struct {
	DueTime  int64  `json:"due_time"`
	TenantID uint64 `json:"tenant_id"`
	// InForceTime is 0 if the change was refused, or the answer was not in_force.
	InForceTime int64 `json:"in_force_time"`
	// Version is 0 if the change was refused.
	Version uint64 `json:"version,omitempty"`
	// WriteLatency is the time from DueTime until the change returned.
	WriteLatency time.Duration `json:"write_latency,omitempty"`
}

// CallCounts holds the outcomes of one element of a tenant's calls.
type CallCounts struct {
	Tenant       string           `json:"tenant"`
	Kind         workload.Keyword `json:"kind"`
	SuccessCount int64            `json:"success_count"`
	Refusal      Refusal          `json:"refusal"`
}

// Process is one daemon of the cluster.
type Process struct {
	Name string           `json:"name"`
	Role workload.Keyword `json:"role"`
	Zone string           `json:"zone,omitempty"`
	// Address is inventory.Process.Address, and FirstHostAddress the underlay address of a simhost's first host.
	Address          netip.AddrPort `json:"address,omitzero"`
	FirstHostAddress netip.AddrPort `json:"first_host_address,omitzero"`
	// FirstHost and HostCount give the hosts of a simhost.
	FirstHost int `json:"first_host,omitempty"`
	HostCount int `json:"host_count,omitempty"`
}

// DropCount is the increase of one drop counter during the run.
type DropCount struct {
	// Location is "agent", "gateway", "socket" or "device".
	Location    string `json:"location"`
	Reason      string `json:"reason"`
	PacketCount int64  `json:"packet_count"`
	// BySource divides PacketCount by process, or by machine for the kernel's counters.
	BySource map[string]int64 `json:"by_source"`
}

// ExpiredPacket is one of the last data packets that waited too long in a stalled gateway.
type ExpiredPacket struct {
	expirylog.Packet
	Gateway     string `json:"gateway"`
	ArrivalTime int64  `json:"arrival_time"`
}

// The kinds of failover.
const (
	FailoverLinks     = "link_replacements"
	FailoverElections = "elections"
	FailoverHostMoves = "host_moves"
)

// Failovers counts the failovers of a run by kind, and then by the process that opened the link, won the election or
// accepted the host. A kind is absent if no process exports its counter.
type Failovers map[string]map[string]int64

// Underlay describes the plain UDP probes between the machines in the warm-up and the measured period.
type Underlay struct {
	UnderlayFigures
	// Machines holds the figures of the probes from or to each machine.
	Machines []UnderlayFigures `json:"machines"`
	// UnansweredMachineCount counts the machines whose own probes could not be fetched.
	UnansweredMachineCount int `json:"unanswered_machine_count"`
}

// UnderlayFigures describes some UDP probes.
type UnderlayFigures struct {
	Machine string `json:"machine,omitempty"`
	// RoundTrip covers the answered probes.
	RoundTrip stats.Summary `json:"round_trip_ms"`
	LostCount int           `json:"lost_count"`
	// WorstSecond is the second that had the most losses. It is negative in the warm-up.
	WorstSecond          int `json:"worst_second"`
	WorstSecondLostCount int `json:"worst_second_lost_count"`
}

// ControllerChange is the addition or removal of one controller, or the moves of shards that follow.
type ControllerChange struct {
	// Action is "add", "remove" or "rebalance".
	Action    string `json:"action"`
	Name      string `json:"name"`
	StartTime int64  `json:"start_time"`
	EndTime   int64  `json:"end_time"`
}

// Generator says how closely the load followed the plan.
type Generator struct {
	// The lateness of a change is the time from its due time until its goroutine ran.
	LatenessP99Milliseconds float64 `json:"lateness_p99_ms"`
	LatenessMaxMilliseconds float64 `json:"lateness_max_ms"`
	// SkippedChangeCount counts the changes of resources whose creation was refused.
	SkippedChangeCount int64 `json:"skipped_change_count"`
	// SkippedFlowCount counts the flows whose source port did not exist.
	SkippedFlowCount int64 `json:"skipped_flow_count"`
	// UnansweredFlowCount counts the flows whose simulator did not answer.
	UnansweredFlowCount int64 `json:"unanswered_flow_count"`
	LateFlowCount       int64 `json:"late_flow_count"`
	// Refusals counts the changes that were not saved, by error code; "not_sent" is for those that
	// expired in the driver.
	Refusals map[string]*Refusal `json:"refusals,omitempty"`
}

// Refusal is the number of changes refused with one code, and the message of the first.
type Refusal struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// Fault is one fault as it was applied.
type Fault struct {
	Kind workload.Keyword `json:"kind"`
	Role workload.Keyword `json:"role"`
	// Targets names the processes or hosts, abbreviated if there are many.
	Targets string `json:"targets"`
	// TargetNumbers holds the numbers in the names of all targets.
	TargetNumbers []uint32 `json:"target_numbers,omitempty"`
	// Peers holds the roles to which a fault of packets is restricted.
	Peers []workload.Keyword `json:"peers,omitempty"`
	// Delay is what a fault of the kind delay adds to each packet.
	Delay     time.Duration `json:"delay,omitempty"`
	StartTime int64         `json:"start_time"`
	// UndoTime is when the fault was undone, and EndTime when the restarted processes were ready; 0 if never.
	UndoTime int64 `json:"undo_time"`
	EndTime  int64 `json:"end_time"`
}

// Outage is a period in which a process was not ready. EndTime is 0 if it lasted until the end of the run.
type Outage struct {
	Process   string `json:"process"`
	StartTime int64  `json:"start_time"`
	EndTime   int64  `json:"end_time"`
}

// FleetSample sums the simulators' status at one time.
type FleetSample struct {
	Time                  int64 `json:"time"`
	ConnectedHostCount    int   `json:"connected_host_count"`
	FlowCount             int   `json:"flow_count"`
	DirectRuleCount       int   `json:"direct_rule_count"`
	MaxDirectRulesPerHost int   `json:"max_direct_rules_per_host"`
	// The packet counts are the increase since the previous sample. Both include the packets that were
	// skipped for being too late.
	SentPacketCount int64 `json:"sent_packet_count"`
	LatePacketCount int64 `json:"late_packet_count"`
}

// HarnessRole is the role of fathom-bench itself in a ResourceSample.
const HarnessRole = "harness"

// ResourceSample sums the resource use of the processes of one role that answered at one time.
type ResourceSample struct {
	Time         int64  `json:"time"`
	Role         string `json:"role"`
	ProcessCount int    `json:"process_count"`
	// Cores is the CPU time per second since the previous sample.
	Cores         float64 `json:"cores"`
	ResidentBytes float64 `json:"resident_bytes"`
	// The other amounts are those of the process that has the most.
	MaxResidentBytes float64 `json:"max_resident_bytes"`
	Goroutines       float64 `json:"goroutines"`
	OpenFiles        float64 `json:"open_files"`
	// DiskBytes is measured only in a local cluster.
	DiskBytes float64 `json:"disk_bytes"`
	// Frontend is set for that role.
	Frontend FrontendCounts `json:"frontend,omitzero"`
}

// FrontendCounts holds the ports and direct rules on the hosts of some frontends, and what those sent
// since the previous sample.
type FrontendCounts struct {
	Entries            float64 `json:"entries"`
	MaxEntriesPerHost  float64 `json:"max_entries_per_host"`
	ReprogrammedHosts  float64 `json:"reprogrammed_hosts"`
	ReprogrammingBytes float64 `json:"reprogramming_bytes"`
	VersionMessages    float64 `json:"version_messages"`
	SentBytes          float64 `json:"sent_bytes"`
}

// Add adds other to c.
func (c *FrontendCounts) Add(other FrontendCounts) {
	c.Entries += other.Entries
	c.MaxEntriesPerHost = max(c.MaxEntriesPerHost, other.MaxEntriesPerHost)
	c.ReprogrammedHosts += other.ReprogrammedHosts
	c.ReprogrammingBytes += other.ReprogrammingBytes
	c.VersionMessages += other.VersionMessages
	c.SentBytes += other.SentBytes
}

// ListFaults returns the faults of the harness and the declared ones, in order of their start.
func (r *Run) ListFaults() []Fault {
	faults := slices.Concat(r.Faults, r.ExternalFaults)
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.StartTime, b.StartTime) })
	return faults
}

// CountFencedHosts returns the number of hosts that the harness has fenced.
func (r *Run) CountFencedHosts() (hostCount int) {
	for _, fault := range r.Faults {
		if workload.IsFence(fault.Kind) {
			hostCount += len(fault.TargetNumbers)
		}
	}
	return hostCount
}

// ListProcesses returns the processes with role, in the order of their numbers.
func (r *Run) ListProcesses(role workload.Keyword) []Process {
	return slices.DeleteFunc(slices.Clone(r.Processes), func(process Process) bool { return process.Role != role })
}
