package checker

import (
	"math"
	"net/netip"
	"slices"
	"sort"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// noEnd is the end of the lifetime of a resource that still exists.
	noEnd = math.MaxUint64
	// noHost is the host of an unbound port, and foreignHost that of a port on a host not named "host-K".
	noHost      = 0
	foreignHost = math.MaxUint32
)

// lifetime is the half-open range of tenant versions in which one state of a resource is current.
type lifetime struct{ from, to uint64 }

// observe reports whether the lifetime contains version, and lowers *until to the next version at which that changes.
func (l lifetime) observe(version uint64, until *uint64) bool {
	switch {
	case version < l.from:
		*until = min(*until, l.from)
	case version < l.to:
		*until = min(*until, l.to)
		return true
	}
	return false
}

func (l lifetime) contains(version uint64) bool { return l.from <= version && version < l.to }

type portState struct {
	lifetime
	id        uint64
	name      string
	addresses []netip.Addr
	tags      []string
	// boundVersion is the version that bound the port to host; moved is false for its first binding.
	boundVersion uint64
	host         uint32
	moved        bool
	forwarding   bool
	isDraining   bool
	// access is nil for a port without a public address or a NAT block.
	access *outsideAccess
}

type subnetState struct {
	lifetime
	name   string
	prefix netip.Prefix
}

type routeState struct {
	lifetime
	name   string
	prefix netip.Prefix
	// nextHopPortID is 0 for a route that drops, or that leads to a load balancer.
	nextHopPortID     uint64
	nextHopBalancerID uint64
}

// commit holds the times of the write that made one version.
type commit struct {
	dueTime int64
	// earliestTime is the latest invocation among this version and those before it.
	earliestTime int64
	returnTime   int64
}

// tenant is the reference model of one tenant: every state that each of its
// resources ever had, with the versions in which it had it.
type tenant struct {
	id uint64
	// savedWrites, unknownInvokeTimes and reads are the API history; they are released once it is judged.
	savedWrites        []*simv1.Write
	unknownInvokeTimes []int64
	reads              []*simv1.Read
	waits              []*simv1.Wait
	portRemovals       []*simv1.PortRemoval
	attachments        []attachment
	nameQueries        []*simv1.NameQuery
	// faultedFlows holds the flows whose source host ever had a fault.
	faultedFlows []*flowDefinition
	// restores is ordered by epoch.
	restores []tenantRestore
	// versionsInForce holds the times at which WaitForVersion returned with in_force.
	versionsInForce reportTimeline

	// commits[v-1] made version v. It ends before the first version that no recorded write explains.
	commits []commit
	// unknownTime is the earliest time at which a version beyond commits can exist, or endless.
	unknownTime int64

	// Each list is ordered by lifetime.from.
	ports   map[uint64][]*portState
	owners  map[netip.Addr][]*portState
	subnets []*subnetState
	rules   []*ruleState
	routes  []*routeState
	// accessPorts holds the states of ports by their public addresses and the address of their block.
	accessPorts     map[netip.Addr][]*portState
	publicAddresses []*publicAddressState
	balancers       []*balancerState
}

// getNewestVersion returns the highest known version that can exist at the given time.
func (t *tenant) getNewestVersion(at int64) uint64 {
	return uint64(sort.Search(len(t.commits), func(i int) bool { return t.commits[i].earliestTime > at }))
}

// findPort returns the element of states that is current at version, or nil, and lowers *until like lifetime.observe.
func findPort(states []*portState, version uint64, until *uint64) *portState {
	index := sort.Search(len(states), func(i int) bool { return states[i].to > version })
	if index < len(states) && states[index].observe(version, until) {
		return states[index]
	}
	return nil
}

// service is the protocol and destination port of one direction of a connection.
type service struct {
	protocol uint8
	port     uint16
}

// question describes a packet whose verdict is needed.
type question struct {
	// tenantID separates the cached verdicts of the tenants that a flow from the outside reaches in turn.
	tenantID            uint64
	senderPortID        uint64
	senderHost          uint32
	source, destination netip.Addr
	service             service
	// isReply is set if the packet belongs to a connection that openerPortID opened
	// with the service opening. An openerPortID of 0 stands for any port.
	isReply      bool
	openerPortID uint64
	opening      service
	// isGuess is set if no SYN opened that connection. Such a reply never overrides an explicit deny rule.
	isGuess bool
	// isPeerPublic is set if the address on the outside's side is one that some tenant has ever reserved.
	isPeerPublic bool
	// publicSource is the address to which the outside has sent the request of a reply.
	publicSource netip.Addr
	// backendPortID selects one of the verdicts of a packet for a load balancer, which has one for each backend. If that port is
	// no backend, the packet goes to any other one if canChangeBackend is set, and is otherwise not delivered.
	backendPortID    uint64
	canChangeBackend bool
}

// verdict is the answer to a question for a range of versions.
type verdict struct {
	lifetime
	// receiver is nil if the packet is not delivered.
	receiver *portState
	// reason says why the packet is not delivered; rule is the rule that denies it, if any.
	reason string
	rule   *ruleState
	// access is that of the VM, for a packet from or to the outside.
	access *outsideAccess
}

// complete stores the decision of the firewall about a packet for receiver.
func (v *verdict) complete(permitted bool, rule *ruleState, receiver *portState) {
	if permitted {
		v.receiver = receiver
	} else {
		v.reason, v.rule = "the firewall denies it", rule
	}
}

// decide returns the verdict at version, with a lifetime from version that ends at or before the verdict changes.
func (t *tenant) decide(q *question, version uint64) verdict {
	if q.senderHost == history.OutsideHost {
		return t.decideInbound(q, version)
	}
	result := verdict{lifetime: lifetime{version, noEnd}}
	until := &result.to
	sender := findPort(t.ports[q.senderPortID], version, until)
	balancer := t.findPublicBalancer(q.publicSource, q.opening, version, until)
	switch {
	case sender == nil:
		result.reason = "the source port does not exist"
		return result
	case sender.host != q.senderHost && q.senderHost != anyHost:
		result.reason = "the source port is not bound to the source host"
		return result
	case balancer != nil && !balancer.hasBackend(sender):
		result.reason = "the source port is not a backend of the public load balancer"
		return result
	case balancer != nil:
		t.decideOutbound(q, sender, &balancer.access, &result)
		return result
	case !sender.forwarding && !slices.Contains(sender.addresses, q.source) && !t.servesAddress(sender, q.source, version, until):
		result.reason = "the source port does not own the source address"
		return result
	case sender.access != nil && t.isOutbound(sender, q.source, q.destination, version, until):
		t.decideOutbound(q, sender, sender.access, &result)
		return result
	}
	receiver := t.resolve(q, version, until)
	if receiver == nil || receiver.host == noHost {
		result.reason = "the destination address resolves to no bound port"
		return result
	}
	from := party{sender, q.source, t.isInternal(q.source, version, until)}
	to := party{receiver, q.destination, t.isInternal(q.destination, version, until)}
	permitted, rule := t.applyFirewall(from, to, q.service, version, until)
	isFinal := permitted || q.isGuess && rule != nil
	if !isFinal && q.isReply && (q.openerPortID == 0 || q.openerPortID == receiver.id) && t.hasReturnRoute(q, from, receiver, version, until) {
		permitted, rule = t.applyFirewall(to, from, q.opening, version, until)
	}
	result.complete(permitted, rule, receiver)
	return result
}

// hasReturnRoute reports whether routing lets receiver send to the source address of q, from which the packet comes.
func (t *tenant) hasReturnRoute(q *question, from party, receiver *portState, version uint64, until *uint64) bool {
	if from.isInternal || receiver.access != nil && t.isOutbound(receiver, q.destination, q.source, version, until) {
		return true
	}
	nextHop, balancer := t.findDestination(q.source, q.opening, version, until)
	return nextHop != nil || balancer != nil
}

// isInternal reports whether a subnet contains address at version.
func (t *tenant) isInternal(address netip.Addr, version uint64, until *uint64) bool {
	return slices.ContainsFunc(t.subnets, func(subnet *subnetState) bool {
		return subnet.prefix.Contains(address) && subnet.observe(version, until)
	})
}

// resolve returns the port that receives the packet of q at version, or nil.
func (t *tenant) resolve(q *question, version uint64, until *uint64) *portState {
	owner, balancer := t.findDestination(q.destination, q.service, version, until)
	if balancer != nil {
		return t.selectBackend(balancer, q, version, until)
	}
	return owner
}

// findDestination returns the port or else the load balancer that receives packets for address at version. Both may be nil.
func (t *tenant) findDestination(address netip.Addr, opened service, version uint64, until *uint64) (*portState, *balancerState) {
	if t.isInternal(address, version, until) {
		return findPort(t.owners[address], version, until), t.findBalancer(version, until, func(candidate *balancerState) bool {
			return candidate.address == address && candidate.matchesService(opened)
		})
	}
	var longest *routeState
	for _, route := range t.routes {
		if route.to > version && route.prefix.Contains(address) && route.observe(version, until) &&
			(longest == nil || route.prefix.Bits() > longest.prefix.Bits()) {
			longest = route
		}
	}
	if longest == nil {
		return nil, nil
	}
	return findPort(t.ports[longest.nextHopPortID], version, until),
		t.findBalancer(version, until, func(candidate *balancerState) bool { return candidate.id == longest.nextHopBalancerID })
}
