package workload

import (
	"fmt"
	"slices"
	"time"
)

// Fault targets: the four process roles, and single simulated hosts.
const (
	RoleController Keyword = "controller"
	RoleFrontend   Keyword = "frontend"
	RoleGateway    Keyword = "gateway"
	RoleSimhost    Keyword = "simhost"
	RoleHost       Keyword = "host"
)

// Fault kinds. Every fault but a fence is undone after its duration.
const (
	// FaultKill is SIGKILL, followed by a start.
	FaultKill Keyword = "kill"
	// FaultStop is SIGTERM, followed by a start.
	FaultStop  Keyword = "stop"
	FaultPause Keyword = "pause"
	// FaultPartition drops all packets to and from the target; the next two drop one direction.
	FaultPartition         Keyword = "partition"
	FaultPartitionInbound  Keyword = "partition_inbound"
	FaultPartitionOutbound Keyword = "partition_outbound"
	// FaultCutControl separates hosts from all frontends, and leaves their data path intact.
	FaultCutControl Keyword = "cut_control"
	// FaultCutDirect drops the datagrams between hosts and other hosts, and leaves the gateways reachable.
	FaultCutDirect Keyword = "cut_direct"
	FaultLoss      Keyword = "loss"
	FaultDuplicate Keyword = "duplicate"
	FaultDelay     Keyword = "delay"
	// FaultRollback copies the target's disk, kills it after half the duration, and restarts it from the copy.
	FaultRollback Keyword = "rollback"
	// FaultWipe kills the target and restarts it with an empty disk.
	FaultWipe Keyword = "wipe"
	// FaultSlowCPU lets the target run for only cpu_share of the time.
	FaultSlowCPU Keyword = "slow_cpu"
	// FaultSlowDisk adds delay to each fsync of the target.
	FaultSlowDisk Keyword = "slow_disk"
	// FaultFullDisk fails the target's writes with ENOSPC. A target that has exited is started afterwards.
	FaultFullDisk Keyword = "full_disk"
	// FaultFailChecks makes the VMs of hosts fail the health checks of load balancers.
	FaultFailChecks Keyword = "fail_checks"
	// FaultFence fences healthy hosts. After a quarter of the duration of any fence, their ports move to other hosts.
	FaultFence Keyword = "fence"
	// FaultFenceCutOff fences hosts that have a FaultCutControl for the duration, and so confirm only afterwards.
	FaultFenceCutOff Keyword = "fence_cut_off"
	// FaultFenceStopped kills hosts permanently, and fences them with the statement that they are shut down.
	FaultFenceStopped Keyword = "fence_stopped"
)

var (
	processRoles = []Keyword{RoleController, RoleFrontend, RoleGateway, RoleSimhost}
	// FaultRoles lists every target of a fault.
	FaultRoles = append(slices.Clone(processRoles), RoleHost)
	// PacketFaultKinds lists the kinds that impair the packets of a process.
	PacketFaultKinds = []Keyword{
		FaultPartition, FaultPartitionInbound, FaultPartitionOutbound, FaultLoss, FaultDuplicate, FaultDelay,
	}
	// RestartFaultKinds lists the kinds that end with a start of the target.
	RestartFaultKinds = []Keyword{FaultKill, FaultStop, FaultRollback, FaultWipe, FaultFullDisk}
	// FaultKinds lists every kind of fault.
	FaultKinds = append(slices.Clone(defaultFaultKinds), FaultSlowCPU, FaultSlowDisk, FaultFullDisk, FaultFailChecks,
		FaultFence, FaultFenceCutOff, FaultFenceStopped)
	// defaultFaultKinds are those of a generator that lists none.
	defaultFaultKinds = []Keyword{
		FaultKill, FaultStop, FaultPause, FaultPartition, FaultPartitionInbound, FaultPartitionOutbound,
		FaultCutControl, FaultCutDirect, FaultLoss, FaultDuplicate, FaultDelay, FaultRollback, FaultWipe,
	}
)

// Faults holds the timed faults and the generators of random ones.
type Faults struct {
	Timed  []TimedFault   `yaml:"timed"`
	Random []RandomFaults `yaml:"random"`
}

// FaultParameters are the settings that timed and random faults share.
type FaultParameters struct {
	// Probability is the fraction of packets that a loss or duplicate fault affects.
	Probability float64 `yaml:"probability"`
	// Delay is added to each packet by a delay fault, and to each fsync by a slow_disk fault.
	Delay time.Duration `yaml:"delay"`
	// CPUShare is the fraction of the time in which the target of a slow_cpu fault runs.
	CPUShare float64 `yaml:"cpu_share"`
	// Period is the time between the starts of two stalls of a slow_cpu fault; 0 selects 100 ms.
	Period time.Duration `yaml:"period"`
	// Peers restricts a fault of a process's packets to its traffic with these roles.
	Peers []Keyword `yaml:"peers"`
	// TCPOnly further restricts it to TCP, so gateways still exchange datagrams.
	TCPOnly bool `yaml:"tcp_only"`
	// ReuseAddress, for role host, targets the source host of an active heavy flow. During the fault
	// the flow's destination is deleted, and its address goes to a new port of the same tenant on another
	// host and to a port of another tenant on the same host.
	ReuseAddress bool `yaml:"reuse_address"`
	// RevokePair, for role host, makes each target both hosts of an active heavy flow. After a quarter of the duration
	// a rule denies the flow, and its caller waits.
	RevokePair bool `yaml:"revoke_pair"`
	// Cordon, for role host, binds no further port to the targets during the fault, as a scheduler would.
	Cordon bool `yaml:"cordon"`
	// Remove, for frontends and gateways, removes the targets from the server list after a quarter of the duration.
	Remove bool `yaml:"remove"`
}

// TimedFault is a fault at a fixed time. Exactly one of Index, Count, All, Leader and Zone selects the targets.
type TimedFault struct {
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	Kind     Keyword       `yaml:"kind"`
	Role     Keyword       `yaml:"role"`
	// Index is the number in the target's name, as in controller-2.
	Index int `yaml:"index"`
	// Count is a number of targets drawn from the seed.
	Count int  `yaml:"count"`
	All   bool `yaml:"all"`
	// Tenant draws the Count hosts among those of a named tenant's initial ports.
	Tenant string `yaml:"tenant"`
	// Leader selects the controller that leads the most shards when the fault starts; without Role, its zone.
	Leader bool `yaml:"leader"`
	// Zone selects the processes of Role in a zone; without Role, its controllers, frontends and gateways.
	Zone            string `yaml:"zone"`
	FaultParameters `yaml:",inline"`
}

// RandomFaults draws one fault after another from the seed.
// Faults of one generator do not overlap; those of different generators do.
type RandomFaults struct {
	Roles []Keyword `yaml:"roles"`
	// Kinds defaults to every kind that applies to the role, except the slow and full ones, fail_checks and fences.
	Kinds []Keyword `yaml:"kinds"`
	// Count is the number of targets of each fault, at most all of the role; unset means 1.
	Count Distribution `yaml:"count"`
	// ExcludeFirst spares the role's first process or host, so that it accumulates what a restart would reset.
	ExcludeFirst    bool         `yaml:"exclude_first"`
	GapSeconds      Distribution `yaml:"gap_seconds"`
	DurationSeconds Distribution `yaml:"duration_seconds"`
	FaultParameters `yaml:",inline"`
}

// IsApplicable reports whether a fault of the given kind exists for role.
func IsApplicable(kind, role Keyword) bool {
	switch kind {
	case FaultRollback, FaultWipe:
		return role == RoleController || role == RoleHost
	case FaultCutControl:
		return role == RoleHost || role == RoleSimhost
	case FaultCutDirect, FaultFailChecks, FaultFence, FaultFenceCutOff, FaultFenceStopped:
		return role == RoleHost
	case FaultSlowDisk, FaultFullDisk:
		return role == RoleController || role == RoleSimhost
	case FaultStop, FaultSlowCPU:
		return role != RoleHost
	default:
		return true
	}
}

// IsFence reports whether a fault of the given kind fences its hosts.
func IsFence(kind Keyword) bool {
	return kind == FaultFence || kind == FaultFenceCutOff || kind == FaultFenceStopped
}

// ListKinds returns the kinds that the generator draws for role.
func (r RandomFaults) ListKinds(role Keyword) []Keyword {
	kinds := r.Kinds
	if len(kinds) == 0 {
		kinds = defaultFaultKinds
	}
	return slices.DeleteFunc(slices.Clone(kinds), func(kind Keyword) bool { return !IsApplicable(kind, role) })
}

func (v *validator) checkFaults(w *Workload) {
	faults := w.Faults
	for index, fault := range faults.Timed {
		field := fmt.Sprintf("faults.timed[%d]", index)
		checkRange(v, field+".at", fault.At, 0, maxDuration)
		checkRange(v, field+".duration", fault.Duration, time.Millisecond, maxDuration)
		v.checkKeyword(field+".kind", fault.Kind, FaultKinds...)
		if fault.Zone == "" && !fault.Leader {
			v.checkKeyword(field+".role", fault.Role, FaultRoles...)
		} else if fault.Role != "" {
			v.checkKeyword(field+".role", fault.Role, processRoles...)
		}
		v.require(IsApplicable(fault.Kind, fault.Role), field+".kind", fault.Kind, "does not apply to role %s",
			fault.Role)
		checkRange(v, field+".index", fault.Index, 0, maxHosts)
		checkRange(v, field+".count", fault.Count, 0, maxHosts)
		selectorCount := min(fault.Index, 1) + min(fault.Count, 1) + min(len(fault.Zone), 1)
		if fault.All {
			selectorCount++
		}
		if fault.Leader {
			selectorCount++
		}
		v.require(selectorCount == 1, field, fault.Kind, "needs exactly one of index, count, all, leader and zone")
		v.require(!fault.Leader || fault.Role == RoleController || fault.Role == "", field+".leader", true,
			"needs role controller, or no role")
		v.require(!fault.ReuseAddress || fault.Count > 0, field+".reuse_address", true, "needs count")
		v.require(!fault.RevokePair || fault.Count > 0, field+".revoke_pair", true, "needs count")
		v.require(fault.Tenant == "" || w.HasTenant(fault.Tenant), field+".tenant", fault.Tenant, "is not in tenants.named")
		v.require(fault.Tenant == "" || fault.Role == RoleHost && fault.Count > 0 && !fault.ReuseAddress && !fault.RevokePair,
			field+".tenant", fault.Tenant, "needs role host and count, without reuse_address and revoke_pair")
		v.checkFaultParameters(field, fault.FaultParameters, fault.Role, []Keyword{fault.Kind})
	}
	for index, random := range faults.Random {
		field := fmt.Sprintf("faults.random[%d]", index)
		v.require(len(random.Roles) > 0, field+".roles", random.Roles, "must not be empty")
		for _, kind := range random.Kinds {
			v.checkKeyword(field+".kinds", kind, FaultKinds...)
		}
		for _, role := range random.Roles {
			v.checkKeyword(field+".roles", role, FaultRoles...)
			v.require(len(random.ListKinds(role)) > 0, field+".kinds", random.Kinds,
				"has no kind that applies to role %s", role)
			v.checkFaultParameters(field, random.FaultParameters, role, random.ListKinds(role))
		}
		if !random.Count.IsZero() {
			v.checkDistribution(field+".count", random.Count, 1, maxHosts)
		}
		v.checkDistribution(field+".gap_seconds", random.GapSeconds, 0, maxDuration.Seconds())
		v.checkDistribution(field+".duration_seconds", random.DurationSeconds, 0.01, maxDuration.Seconds())
	}
}

func (v *validator) checkFaultParameters(field string, parameters FaultParameters, role Keyword, kinds []Keyword) {
	if slices.Contains(kinds, FaultLoss) || slices.Contains(kinds, FaultDuplicate) {
		checkRange(v, field+".probability", parameters.Probability, 0.0001, 1)
	}
	if slices.Contains(kinds, FaultSlowCPU) {
		checkRange(v, field+".cpu_share", parameters.CPUShare, 0.01, 0.99)
		v.require(parameters.Period == 0 || parameters.Period >= 10*time.Millisecond && parameters.Period <= time.Minute,
			field+".period", parameters.Period, "must be between 10ms and 1m")
	}
	v.require(!parameters.TCPOnly || len(parameters.Peers) > 0, field+".tcp_only", parameters.TCPOnly, "requires peers")
	for _, peer := range parameters.Peers {
		v.checkKeyword(field+".peers", peer, FaultRoles...)
	}
	for _, kind := range kinds {
		hasPeers := role != RoleHost && slices.Contains(PacketFaultKinds, kind)
		v.require(hasPeers || len(parameters.Peers) == 0, field+".peers", parameters.Peers,
			"does not apply to kind %s of role %s", kind, role)
	}
	if slices.Contains(kinds, FaultDelay) || slices.Contains(kinds, FaultSlowDisk) {
		checkRange(v, field+".delay", parameters.Delay, time.Millisecond, 10*time.Second)
	}
	v.require(!parameters.ReuseAddress || role == RoleHost, field+".reuse_address", true, "needs role host, not %s",
		role)
	v.require(!parameters.RevokePair || role == RoleHost, field+".revoke_pair", true, "needs role host, not %s", role)
	v.require(!parameters.Remove || role == RoleFrontend || role == RoleGateway, field+".remove", true,
		"needs role frontend or gateway, not %s", role)
	v.require(!parameters.Cordon || role == RoleHost, field+".cordon", true, "needs role host, not %s", role)
	v.require(!parameters.ReuseAddress || !parameters.RevokePair && !parameters.Cordon && !slices.ContainsFunc(kinds, IsFence),
		field+".reuse_address", true, "excludes revoke_pair, cordon and fences")
}

// IncludesPeer reports whether a fault with the given peers affects the traffic with role.
// As peers, "host" and "simhost" are synonyms.
func IncludesPeer(peers []Keyword, role Keyword) bool {
	if role == RoleHost || role == RoleSimhost {
		return len(peers) == 0 || slices.Contains(peers, RoleHost) || slices.Contains(peers, RoleSimhost)
	}
	return len(peers) == 0 || slices.Contains(peers, role)
}
