package policy

// A gateway keeps no state of a flow. It ranks the backends by a hash of the flow, and a backend's host that does not take the
// packet sends it back for the next one. See journal/decisions/load-balancers.md.

import (
	"math"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// BackendHealth is what a gateway has learned about a backend. It is not part of a version.
type BackendHealth uint8

// Values of BackendHealth, from the best to the worst.
const (
	BackendAvailable BackendHealth = iota
	// BackendUnhealthy gets no new connections, but may have earlier ones.
	BackendUnhealthy
	// BackendDetached has no guest, so unlike an unhealthy backend it cannot serve as a last resort.
	BackendDetached
	// BackendMissing is on a host that has not learned its binding, and that holds the packets of its connections until it does.
	BackendMissing
	// BackendSilent is on a host that does not answer.
	BackendSilent
)

// HealthView gives the health of backends.
type HealthView interface {
	GetBackendHealth(balancerID uint64, backend model.Port) BackendHealth
	// IsBackendStarting reports whether the backend's host has answered that it has no result of the health check yet, or lacks the port.
	IsBackendStarting(balancerID uint64, backend model.Port) bool
}

// SelectBackend completes a path whose Outcome is NeedsBackend, and returns the packet's Balancing. The Outcome becomes NoPort
// if no load balancer has the service. registry and health may be nil. It does not allocate.
func (p *Path) SelectBackend(selector *Selector, registry *model.Registry, health HealthView) geneve.Balancing {
	if !p.SelectBalancer(selector.Service) {
		return 0
	}
	ranking := backendRanking{tenant: p.tenant, balancer: p.Balancer, flowHash: selector.FlowHash, registry: registry, health: health}
	if pinned, exists := p.tenant.Port(selector.PinnedPortID); exists && pinned.CanServe(p.Balancer) {
		if balancing := ranking.judgePin(selector, pinned); balancing != 0 {
			p.setBackend(pinned)
			return balancing
		}
	}
	if selector.IsOverdue {
		// Its flow may have had another backend for seconds. The packet could reach a third one, and move the pin there.
		p.setBackend(model.Port{})
		return 0
	}
	backend, balancing := ranking.selectCandidate(selector)
	p.setBackend(backend)
	return balancing
}

// SelectBalancer is the first step of SelectBackend. It sets Balancer, or else the Outcome NoPort and returns false.
func (p *Path) SelectBalancer(service Service) bool {
	if p.Route.ID != 0 {
		return true // A next hop takes every service.
	}
	for _, candidate := range p.tenant.ListBalancersByAddress(p.destinationAddress) {
		if candidate.MatchesService(service.Protocol, service.Port) {
			p.Balancer = candidate
			return true
		}
	}
	p.Outcome = NoPort
	return false
}

// UseBackend completes a path whose Outcome is NeedsBackend with a given port, if that is a backend of Balancer. Without a
// Balancer, any one with the destination address will do. Otherwise the Outcome becomes NoBackend.
func (p *Path) UseBackend(portID uint64) {
	backend, exists := p.tenant.Port(portID)
	if exists && p.Balancer == nil {
		p.Balancer = findServedBalancer(p.tenant, backend, p.destinationAddress)
	}
	if !exists || p.Balancer == nil || !backend.CanServe(p.Balancer) {
		backend = model.Port{}
	}
	p.setBackend(backend)
}

func (p *Path) setBackend(backend model.Port) {
	p.Destination = backend
	switch {
	case !backend.Exists():
		p.Outcome = NoBackend
	case backend.HostID() == 0:
		p.Outcome = DestinationUnbound
	default:
		p.Outcome = Resolved
	}
}

// ResolvePinned is Resolve for a packet that is pinned to backendPortID, in case it goes to a load balancer.
func ResolvePinned(tenant *model.Tenant, sourcePortID uint64, sourceAddress, destinationAddress netip.Addr, backendPortID uint64) Path {
	path := Resolve(tenant, sourcePortID, sourceAddress, destinationAddress)
	if path.Outcome == NeedsBackend {
		path.UseBackend(backendPortID)
	}
	return path
}

// findServedBalancer returns a load balancer with address of which port is a backend, or nil.
func findServedBalancer(tenant *model.Tenant, port model.Port, address netip.Addr) *model.Balancer {
	for _, candidate := range tenant.ListBalancersByAddress(address) {
		if port.CanServe(candidate) {
			return candidate
		}
	}
	return nil
}

// findDestinationOfBackend is findDestination for a backend that sends from its load balancer's address.
func (p *Path) findDestinationOfBackend() Outcome {
	_, p.isSourceInternal = p.tenant.SubnetOf(p.sourceAddress)
	outcome := p.findDestination()
	if p.SourceBalancer.IsPublic() && !p.IsOutbound() && !p.Source.IPForwarding() {
		// A port would take the packet for one from the outside, or from the port that has the same address in a subnet.
		p.Destination = model.Port{}
		return SpoofedSource
	}
	return outcome
}

// selectOutsideAsBackend is selectOutside for a backend whose own address is that of its public load balancer, as it can be in a
// subnet that overlaps a pool.
func (p *Path) selectOutsideAsBackend() bool {
	served := findServedBalancer(p.tenant, p.Source, p.sourceAddress)
	if served == nil || !served.IsPublic() || hasOwnOutboundPath(p.tenant, p.Source, p.sourceAddress) {
		return false
	}
	p.SourceBalancer = served
	return p.selectOutside()
}

// hasOwnOutboundPath reports whether port has address, and its packets from that are translated or follow a default route.
// Nothing would tell those from the replies for a public load balancer with the same address.
func hasOwnOutboundPath(tenant *model.Tenant, port model.Port, address netip.Addr) bool {
	if !port.HasAddress(address) {
		return false
	}
	public, block := tenant.GetAccess(port.ID()).FindMappings(address)
	_, hasDefaultRoute := tenant.MatchRoute(netip.PrefixFrom(address, 0).Masked().Addr())
	return public != nil || block != nil || hasDefaultRoute
}

// MakeBalancerMapping returns the mapping of a public load balancer's address, which a gateway does not rewrite.
func MakeBalancerMapping(balancer *model.Balancer) external.Mapping {
	return external.Mapping{
		PublicAddressID: balancer.PublicAddressID, ReservationID: balancer.ReservationID, Public: balancer.Address, Private: balancer.Address,
	}
}

// ResolveInboundBalancer is ResolveInbound for a public load balancer. It also returns the packet's Balancing.
func ResolveInboundBalancer(
	tenant *model.Tenant, address, peer netip.Addr, selector *Selector, registry *model.Registry, health HealthView,
) (Path, geneve.Balancing) {
	selection := Path{Outcome: NeedsBackend, tenant: tenant, destinationAddress: address}
	balancing := selection.SelectBackend(selector, registry, health)
	if selection.Outcome != Resolved {
		return selection, 0
	}
	mapping := MakeBalancerMapping(selection.Balancer)
	path := ResolveInbound(tenant, selection.Destination.ID(), &mapping, peer)
	path.Balancer = selection.Balancer
	return path, balancing
}

// backendClass orders the backends for a packet that must be delivered somewhere.
type backendClass uint8

const (
	classAvailable backendClass = iota
	classUnhealthy
	classDetached
	classMissing
	classDraining
	classSilent
	// classAbsent cannot receive a packet.
	classAbsent
)

type rankedBackend struct {
	score uint64
	port  model.Port
}

// rankedList has the backends of one class with the highest scores, in descending order.
type rankedList struct {
	backends [geneve.FinalAttempt]rankedBackend
	length   int
}

func (l *rankedList) admits(score uint64, maxLength int) bool {
	return l.length < maxLength || score > l.backends[l.length-1].score
}

func (l *rankedList) insert(added rankedBackend, maxLength int) {
	if !l.admits(added.score, maxLength) {
		return
	}
	l.length = min(l.length+1, maxLength)
	index := l.length - 1
	for ; index > 0 && l.backends[index-1].score < added.score; index-- {
		l.backends[index] = l.backends[index-1]
	}
	l.backends[index] = added
}

// backendRanking is the rendezvous hashing of one flow.
type backendRanking struct {
	tenant   *model.Tenant
	balancer *model.Balancer
	flowHash uint64
	registry *model.Registry
	health   HealthView
}

func (r *backendRanking) computeScore(portID uint64) uint64 { return mixBits(r.flowHash ^ portID) }

func (r *backendRanking) getHealth(backend model.Port) BackendHealth {
	if r.health == nil {
		return BackendAvailable
	}
	return r.health.GetBackendHealth(r.balancer.ID, backend)
}

// CanReceive reports whether the tenant's state lets backend, which need not exist, get the packets of selector.
func CanReceive(tenant *model.Tenant, selector *model.Balancer, backend model.Port) bool {
	return backend.Exists() && backend.HostID() != 0 && backend.CanServe(selector) &&
		(!selector.IsPublic() || !hasOwnOutboundPath(tenant, backend, selector.Address))
}

func (r *backendRanking) classify(backend model.Port) backendClass {
	if !CanReceive(r.tenant, r.balancer, backend) || r.registry != nil && r.registry.IsFenced(backend.HostID()) {
		return classAbsent
	}
	switch health := r.getHealth(backend); {
	case health == BackendSilent:
		return classSilent
	case backend.IsDraining():
		return classDraining
	case health == BackendMissing:
		return classMissing
	case health == BackendUnhealthy:
		return classUnhealthy
	case health == BackendDetached:
		return classDetached
	}
	return classAvailable
}

// rankBackends fills each list with up to maxLength backends. With onlyAvailable, only that list is complete, and a backend
// that cannot enter it costs no lookup.
func (r *backendRanking) rankBackends(lists *[classAbsent]rankedList, maxLength int, onlyAvailable bool) {
	for _, portID := range r.tenant.ListBackendIDs(r.balancer) {
		score := r.computeScore(portID)
		if onlyAvailable && !lists[classAvailable].admits(score, maxLength) {
			continue
		}
		backend, _ := r.tenant.Port(portID)
		if class := r.classify(backend); class != classAbsent {
			lists[class].insert(rankedBackend{score, backend}, maxLength)
		}
	}
}

// judgePin returns the Balancing of a packet that follows its pin, or 0. Nothing but TCP's own timeouts ends a connection to a
// failed backend, but a flow of another protocol would stay there for as long as its client sends.
func (r *backendRanking) judgePin(selector *Selector, pinned model.Port) geneve.Balancing {
	const honored = geneve.Balanced | geneve.Pinned
	class := r.classify(pinned)
	switch {
	case pinned.IsDraining() && selector.IsOpening && (selector.IsFinal || selector.Service.Protocol == packet.ProtocolTCP):
		// A host has accepted it at an earlier version, at which the port may not have been draining.
	case selector.IsFinal && class != classAbsent:
		return honored | geneve.Final
	case selector.IsSegment(), class == classAvailable, class == classMissing && selector.Service.Protocol != packet.ProtocolTCP,
		class == classDraining && (r.getHealth(pinned) == BackendAvailable || r.getHealth(pinned) == BackendMissing):
		return honored
	case class == classUnhealthy, class == classDraining:
		var lists [classAbsent]rankedList
		if r.rankBackends(&lists, 1, true); lists[classAvailable].length == 0 {
			return honored | geneve.Final
		}
	}
	return 0
}

// IsSegment reports whether the packet continues a TCP connection, which no other backend can take over.
func (s *Selector) IsSegment() bool { return s.Service.Protocol == packet.ProtocolTCP && !s.IsOpening }

// selectCandidate returns the backend of the selector's attempt, which does not exist if there is none at all.
func (r *backendRanking) selectCandidate(selector *Selector) (model.Port, geneve.Balancing) {
	attempt, triesAllBackends := min(int(selector.Attempt), geneve.FinalAttempt), selector.IsSegment() && selector.PinnedPortID == 0
	if triesAllBackends && attempt == geneve.FinalAttempt {
		refusing, _ := r.tenant.Port(selector.RefusingPortID)
		if next := r.findNextBackend(r.computeSearchRank(selector.RefusingPortID, r.classify(refusing)), nil); next.Exists() {
			return next, geneve.Balanced | geneve.FinalAttempt
		}
	}
	var lists [classAbsent]rankedList
	// Without an available backend, the other lists are complete in any case.
	r.rankBackends(&lists, min(attempt+1, geneve.FinalAttempt), selector.IsOpening || attempt == 0)
	candidates := appendCandidates(make([]model.Port, 0, classAbsent*geneve.FinalAttempt), &lists, selector)
	hasTriedAll := triesAllBackends && attempt == geneve.FinalAttempt
	if attempt > 0 && !hasTriedAll && (attempt > len(candidates) || candidates[attempt-1].ID() != selector.RefusingPortID) {
		attempt = 0 // The order has changed since the previous attempt, so the packet could miss its backend.
	}
	if triesAllBackends && attempt == geneve.FinalAttempt-1 && attempt < len(candidates) {
		return r.findNextBackend(math.MaxUint64, candidates[:attempt]), geneve.Balanced | geneve.Balancing(attempt)
	}
	if attempt < min(len(candidates), geneve.FinalAttempt) {
		return candidates[attempt], geneve.Balanced | geneve.Balancing(attempt)
	}
	class := slices.IndexFunc(lists[:], func(list rankedList) bool { return list.length > 0 })
	if class < 0 {
		return model.Port{}, 0
	}
	final := lists[class].backends[0].port
	if (!selector.IsOpening || attempt == geneve.FinalAttempt) && backendClass(class) == classAvailable {
		final = r.replaceStartingBackend(final)
	} else if backendClass(class) == classDraining && !selector.IsSegment() {
		final = r.selectHealthiestDraining(final)
	}
	return final, geneve.Balanced | geneve.Final | geneve.Balancing(attempt)
}

// computeSearchRank returns the position of a backend in a segment's last attempts, which start at the highest. It is never
// math.MaxUint64. Missing and silent backends come after all others, as in appendCandidates.
func (r *backendRanking) computeSearchRank(portID uint64, class backendClass) uint64 {
	if class == classMissing || class == classSilent {
		return r.computeScore(portID) >> 2
	}
	return 1<<62 | r.computeScore(portID)>>2
}

// findNextBackend returns the backend with the highest search rank below previousRank that is not in excluded. The result does
// not exist if there is none. The header cannot count further attempts, so each one follows from the backend that has refused the last.
func (r *backendRanking) findNextBackend(previousRank uint64, excluded []model.Port) (next model.Port) {
	var nextRank uint64
	for _, portID := range r.tenant.ListBackendIDs(r.balancer) {
		if r.computeSearchRank(portID, classAvailable) < nextRank {
			continue // It needs no lookup.
		}
		backend, _ := r.tenant.Port(portID)
		class := r.classify(backend)
		if rank := r.computeSearchRank(portID, class); class != classAbsent && nextRank <= rank && rank < previousRank &&
			!slices.ContainsFunc(excluded, func(other model.Port) bool { return other.ID() == portID }) {
			next, nextRank = backend, rank
		}
	}
	return next
}

// selectHealthiestDraining returns the first of the draining backends with the best health. firstChoice is the first of all.
func (r *backendRanking) selectHealthiestDraining(firstChoice model.Port) model.Port {
	best, bestHealth := rankedBackend{r.computeScore(firstChoice.ID()), firstChoice}, r.getHealth(firstChoice)
	for _, portID := range r.tenant.ListBackendIDs(r.balancer) {
		if backend, _ := r.tenant.Port(portID); r.classify(backend) == classDraining {
			if score, health := r.computeScore(portID), r.getHealth(backend); health < bestHealth || health == bestHealth && score > best.score {
				best, bestHealth = rankedBackend{score, backend}, health
			}
		}
	}
	return best.port
}

// replaceStartingBackend returns the first available backend that is not starting, or else firstChoice. A search that no backend has
// ended asked none whether it takes a new flow, and an opening that has used up its attempts has not asked all.
// A starting one may be unhealthy, or hold the packet until its host has a session.
func (r *backendRanking) replaceStartingBackend(firstChoice model.Port) model.Port {
	if r.health == nil || !r.health.IsBackendStarting(r.balancer.ID, firstChoice) {
		return firstChoice
	}
	best := rankedBackend{port: firstChoice}
	for _, portID := range r.tenant.ListBackendIDs(r.balancer) {
		if score := r.computeScore(portID); score > best.score {
			if backend, _ := r.tenant.Port(portID); r.classify(backend) == classAvailable && !r.health.IsBackendStarting(r.balancer.ID, backend) {
				best = rankedBackend{score, backend}
			}
		}
	}
	return best.port
}

// appendCandidates appends the backends in lists in the order of the attempts.
//
// An opening tries only the available backends. Any other packet may belong to a backend that has since become unhealthy,
// detached or draining, so it takes those classes in turn: however large one of them is, it hides no other. Missing and silent
// backends delay or lose a packet, so only a segment tries them, and last. Their agents may only be restarting, and the final
// attempt would reset their connections.
func appendCandidates(candidates []model.Port, lists *[classAbsent]rankedList, selector *Selector) []model.Port {
	appendInTurn := func(classes ...backendClass) {
		for index := range min(int(selector.Attempt)+1, geneve.FinalAttempt) {
			for _, class := range classes {
				if index < lists[class].length {
					candidates = append(candidates, lists[class].backends[index].port)
				}
			}
		}
	}
	switch {
	case selector.IsOpening:
		appendInTurn(classAvailable)
	case !selector.IsSegment():
		appendInTurn(classAvailable, classUnhealthy, classDetached, classDraining)
	case selector.PinnedPortID == 0: // Otherwise its backend has been removed, and no other has the connection.
		appendInTurn(classAvailable, classUnhealthy, classDetached, classDraining)
		appendInTurn(classMissing, classSilent)
	}
	return candidates
}
