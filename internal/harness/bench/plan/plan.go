// Package plan expands a workload into everything that a run does: the initial state, and each
// change, flow, probe and fault with its due time. A plan is a pure function of the workload and
// its seed, and is complete before the run starts, so that the system under test cannot slow the load.
package plan

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// None is the value of an index that refers to nothing.
const None = -1

// Plan is an expanded workload. Its elements refer to each other by index. Times are offsets
// from the start of the measured period, and are negative in the warm-up.
type Plan struct {
	Tenants []Tenant
	// Ports, Rules and Routes hold the initial resources and those that changes create.
	Ports  []Port
	Rules  []Rule
	Routes []Route
	// Changes, Flows and Faults are ordered by time.
	Changes []Change
	Flows   []Flow
	Probes  []Probe
	Faults  []Fault
	// RunIndex is the number of earlier runs on the same tenants, and EarlierPortCount that of their elements of Ports.
	RunIndex, EarlierPortCount int
	// LeftoverPorts holds the ports that the bursts of the previous run did not delete. The plan counts them as deleted.
	LeftoverPorts []Range
	// prerequisites holds the lists that Change.prerequisites selects.
	prerequisites []int32
}

// Range is a run of consecutive indexes.
type Range struct{ First, Count int32 }

// End returns the index after the last one.
func (r Range) End() int32 { return r.First + r.Count }

// Tenant is a tenant and its initial resources.
type Tenant struct {
	Name string
	// Group is the report group.
	Group                string
	Subnet               netip.Prefix
	Quota                workload.Quota
	Ports, Rules, Routes Range
	Calls                []workload.Calls
	// UpdatedRule is the rule that Calls update, or None.
	UpdatedRule int32
	// HasExtraChanges is set for a tenant with an extra_change_rate.
	HasExtraChanges bool
	// HasAllowList is set if the tenant deletes the rule allow-internal.
	HasAllowList bool
	// IsTransient is set if a change creates the tenant.
	IsTransient bool
	// IsInOtherShare is set if another generator drives the tenant.
	IsInOtherShare bool
}

// Tag is the number in a tag's name.
type Tag uint16

// Port is a port as it is created.
type Port struct {
	Tenant int32
	// Host is K for the host named "host-K".
	Host uint32
	// AddressOffset is the distance of the address from the start of the tenant's subnet.
	AddressOffset uint32
	// Predecessor is the port that had the address before, or None.
	Predecessor  int32
	Tag          Tag
	IPForwarding bool
}

// Rule is a firewall rule. An empty list or protocol matches everything.
type Rule struct {
	RemotePrefixes         []netip.Prefix
	Ports                  []PortRange
	RemoteTags, TargetTags []Tag
	Protocol               workload.Keyword
	// Predecessor is the rule that had the same slot of the tenant's quota before, or None.
	Predecessor  int32
	Priority     uint16
	Egress, Deny bool
}

// PortRange is an inclusive range of destination ports.
type PortRange struct{ First, Last uint16 }

// Route sends Prefix to the port NextHop, or drops it if that is None.
type Route struct {
	Prefix  netip.Prefix
	NextHop int32
	// Predecessor is the route that had the same slot of the tenant's quota before, or None.
	Predecessor int32
}

// ChangeKind is the operation that a Change applies to each of its resources.
type ChangeKind uint8

// The kinds of change.
const (
	CreatePort ChangeKind = iota
	DeletePort
	MovePort
	UpdatePortTag
	CreateRule
	DeleteRule
	CreateRoute
	DeleteRoute
	// CreateTenant loads a transient tenant with its initial resources, in as many writes as that takes.
	CreateTenant
	DeleteTenant
)

// Change is one write. It holds no pointer, so the garbage collector does not scan the millions in a plan.
type Change struct {
	Due           time.Duration
	prerequisites Range
	// Resources indexes Ports, Rules or Routes, according to Kind.
	Resources Range
	Tenant    int32
	// Host is the destination of MovePort, and Tag the new tag of UpdatePortTag.
	Host uint32
	Tag  Tag
	Kind ChangeKind
	// Waits is set if the caller waits until the change is in force.
	Waits bool
}

// GetPrerequisites returns the earlier changes that must have returned before change is sent,
// such as the deletion that frees its address. The wait counts as latency.
func (p *Plan) GetPrerequisites(change *Change) []int32 {
	return p.prerequisites[change.prerequisites.First:change.prerequisites.End()]
}

// Flow is a sequence of UDP or TCP packets from one port.
type Flow struct {
	// ID holds the traffic class; see GetFlowClass.
	ID              uint64
	Start, Duration time.Duration
	On, Off         time.Duration
	Destination     netip.Addr
	// ForgedSource, if it is valid, replaces the address of Source.
	ForgedSource     netip.Addr
	PacketsPerSecond float64
	Source           int32
	// DestinationOwner is the port that receives the flow at its start, or None.
	DestinationOwner int32
	Host             uint32
	// DestinationCount is the number of consecutive addresses of a scan.
	DestinationCount uint32
	SourcePort       uint16
	DestinationPort  uint16
	PacketBytes      uint16
	Replies          bool
	TCP              bool
	BestEffort       bool
	// AwaitedPort, unless None, is the new port whose first reply ends the flow.
	AwaitedPort int32
}

// flowClassShift is the position of the class in a flow ID.
const flowClassShift = 40

// GetFlowClass returns the index in the workload's traffic list of the flow's class, or None for a probe.
func GetFlowClass(flowID uint64) int { return int(flowID>>flowClassShift) - 1 }

// GetCompanionFlowID returns an ID of the same class as flowID that no flow of a plan has.
func GetCompanionFlowID(flowID uint64) uint64 { return flowID | 1<<(flowClassShift-1) }

// ProbeKind names the figure that a probe samples.
type ProbeKind string

// The kinds of probe.
const (
	ProbeBoot                ProbeKind = "boot"
	ProbeRevocation          ProbeKind = "revocation"
	ProbeOffloadedRevocation ProbeKind = "offloaded_revocation"
	ProbeOffload             ProbeKind = "offload"
)

// Probe is one sample of a figure.
type Probe struct {
	Kind   ProbeKind
	Due    time.Duration
	FlowID uint64
	Tenant int32
	// Change is the sampled change; None for ProbeOffload.
	Change int32
	// Port is the booted port; None for the other kinds.
	Port int32
	// Hosts holds the hosts of the source and of the destination.
	Hosts [2]uint32
}

// Fault is a fault with its targets resolved.
type Fault struct {
	At, Duration time.Duration
	Kind, Role   workload.Keyword
	// Targets holds the numbers in the names of the processes or hosts.
	Targets []uint32
	// Zone, unless it is empty, selects the targets instead.
	Zone string
	// SelectsLeader restricts Targets to the controller that leads the most shards when the fault starts.
	// SelectsLeaderZone restricts them to its zone.
	SelectsLeader, SelectsLeaderZone bool
	// IsRandom is false for a timed fault.
	IsRandom bool
	workload.FaultParameters
}

// GetAddress returns the address of the port with the given index.
func (p *Plan) GetAddress(port int32) netip.Addr {
	return addOffset(p.Tenants[p.Ports[port].Tenant].Subnet.Addr(), uint64(p.Ports[port].AddressOffset))
}

// event is a step of the generation. Events run in order of time, on the state that the earlier ones left.
type event struct {
	time time.Duration
	run  func()
}

// generator holds the state that the cluster would have if every change succeeded.
type generator struct {
	*Plan
	workload *workload.Workload
	random   *rand.Rand
	tenants  []tenantState
	ports    []portState
	events   []event
	// arrivals are the events that change a tenant. They are kept apart, because a plan can have millions.
	arrivals []arrival
	// now is the time of the running event.
	now time.Duration
	// nextHost is the cursor of round-robin placement.
	nextHost uint32
	// deletionDeficit counts deletions that became boots because their tenant had no deletable port.
	deletionDeficit int
	// probedPorts holds, oldest first, the new ports that become mutable when their boot probe has ended.
	probedPorts []int32
	// bootedBatches holds the batches of bursts, in the order of their boots.
	bootedBatches []*burstBatch
	// earlierFlowCount is the number of flows in the runs that this one continues.
	earlierFlowCount int
	// heavyFlows, lightFlows and routedFlows index Flows. They include ended flows until a draw removes them.
	heavyFlows, lightFlows, routedFlows []int32
	// sentFlows indexes Flows by their mutable source port. It holds those that started on the port's current host.
	sentFlows map[int32][]int32
	// nextWaitTime is the start of the next probes.wait_interval.
	nextWaitTime time.Duration
	// offloadedPairs holds the pairs of ports, lower index first, that have carried a heavy flow.
	offloadedPairs map[[2]int32]bool
	// cordonEnds holds the time until which a host gets no port.
	cordonEnds map[uint32]time.Duration
	// revokedPairFlows holds the IDs of the flows that a fault with revoke_pair has selected.
	revokedPairFlows map[uint64]bool
	// err is the first failure of an event.
	err error
}

// Generate expands w. targetCounts gives the number of processes or hosts of each role, for faults.
func Generate(w *workload.Workload, targetCounts map[workload.Keyword]int) (*Plan, error) {
	return GenerateContinuation([]Input{{Workload: w, TargetCounts: targetCounts}})
}

// generateRun adds the changes, flows, probes and faults of g.workload.
func (g *generator) generateRun(targetCounts map[workload.Keyword]int) error {
	for _, step := range []func() error{
		g.scheduleChanges, g.scheduleTraffic, g.scheduleTransientTenants,
		func() error { return g.scheduleFaults(targetCounts) }, g.runEvents,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	slices.SortFunc(g.Flows, func(a, b Flow) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(g.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return nil
}

func (g *generator) schedule(time time.Duration, run func()) {
	g.events = append(g.events, event{time, run})
}

// runEvents merges the events and the arrivals, and runs them in order of time.
func (g *generator) runEvents() error {
	slices.SortFunc(g.events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	slices.SortFunc(g.arrivals, func(a, b arrival) int { return cmp.Compare(a.due, b.due) })
	g.Changes = make([]Change, 0, len(g.arrivals)+len(g.arrivals)/100)
	for g.err == nil && len(g.events)+len(g.arrivals) > 0 {
		if len(g.arrivals) == 0 || len(g.events) > 0 && g.events[0].time < g.arrivals[0].due {
			g.now = g.events[0].time
			g.events[0].run()
			g.events = g.events[1:]
		} else {
			g.now = g.arrivals[0].due
			g.runArrival(&g.arrivals[0])
			g.arrivals = g.arrivals[1:]
		}
	}
	return g.err
}
