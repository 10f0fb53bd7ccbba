package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

type balancerState struct {
	lifetime
	id         uint64
	name       string
	address    netip.Addr
	protocol   int
	ports      []portRange
	backendTag string

	isPublic, isPassthrough, hasHealthCheck bool
	// access has the address of a public load balancer.
	access outsideAccess
}

// createBalancer takes from the result only the ID, and the address and protocol unless the request has them.
func (r *replayer) createBalancer(request, result *fathomv1.LoadBalancer) error {
	merged := request.CloneVT()
	merged.Id, merged.Address, merged.Protocol = result.GetId(), cmp.Or(request.Address, result.GetAddress()), cmp.Or(request.Protocol, result.GetProtocol())
	return r.addBalancer(request.Name, merged)
}

// addBalancer ignores a missing address, as the histories of workloads without an outside have for a public one.
func (r *replayer) addBalancer(name string, definition *fathomv1.LoadBalancer) (err error) {
	state := &balancerState{
		id: definition.GetId(), name: strings.TrimSpace(name), protocol: protocolNumbers[normalizeKeyword(definition.GetProtocol())],
		backendTag: strings.TrimSpace(definition.GetBackendTag()), isPublic: definition.GetPublicAddress() != "",
		isPassthrough: definition.GetPassthrough(), hasHealthCheck: definition.GetHealthCheck() != "",
	}
	if state.ports, err = parseEach(definition.GetPorts(), parsePortRange); err != nil {
		return err
	}
	if definition.GetAddress() != "" {
		if state.address, err = netip.ParseAddr(strings.TrimSpace(definition.Address)); err != nil {
			return err
		}
		state.access.publicAddresses[getFamily(state.address)] = state.address
	}
	if owners := r.tenant.owners[state.address]; len(owners) > 0 && owners[len(owners)-1].to == noEnd && !state.isPublic {
		return fmt.Errorf("address %s belongs to port %q", state.address, owners[len(owners)-1].name)
	}
	r.tenant.balancers = append(r.tenant.balancers, state)
	return addResource(r.balancers, state.name, state, r.version)
}

// findBalancer returns a current load balancer with address, or nil.
func (r *replayer) findBalancer(address netip.Addr) *balancerState {
	for _, balancer := range r.balancers {
		if balancer.address == address {
			return balancer
		}
	}
	return nil
}

func (b *balancerState) matchesService(opened service) bool {
	return (b.protocol == anyProtocol || b.protocol == int(opened.protocol)) &&
		(len(b.ports) == 0 || slices.ContainsFunc(b.ports, func(p portRange) bool { return p.first <= opened.port && opened.port <= p.last }))
}

// hasBackend accepts nil.
func (b *balancerState) hasBackend(port *portState) bool {
	return port != nil && port.host != noHost && slices.Contains(port.tags, b.backendTag) &&
		(b.isPassthrough || port.getFirstAddress(b.address).IsValid())
}

// findBalancer returns an internal load balancer for which match is true at version, or nil. It lowers *until like lifetime.observe.
func (t *tenant) findBalancer(version uint64, until *uint64, match func(*balancerState) bool) *balancerState {
	for _, balancer := range t.balancers {
		if !balancer.isPublic && match(balancer) && balancer.observe(version, until) {
			return balancer
		}
	}
	return nil
}

// findPublicBalancer returns the public load balancer of a connection to address and opened at version, or nil.
func (t *tenant) findPublicBalancer(address netip.Addr, opened service, version uint64, until *uint64) *balancerState {
	for _, balancer := range t.balancers {
		if balancer.isPublic && balancer.address == address && balancer.matchesService(opened) && balancer.observe(version, until) {
			return balancer
		}
	}
	return nil
}

// servesAddress reports whether port may send from address because it is a backend.
func (t *tenant) servesAddress(port *portState, address netip.Addr, version uint64, until *uint64) bool {
	return t.findBalancer(version, until, func(b *balancerState) bool { return b.address == address && b.hasBackend(port) }) != nil
}

// listBackends returns the bound backends at version, in order of ID.
func (t *tenant) listBackends(balancer *balancerState, version uint64, until *uint64) (backends []*portState) {
	for _, states := range t.ports {
		if port := findPort(states, version, until); balancer.hasBackend(port) {
			backends = append(backends, port)
		}
	}
	slices.SortFunc(backends, func(a, b *portState) int { return cmp.Compare(a.id, b.id) })
	return backends
}

// selectBackend applies question.backendPortID.
func (t *tenant) selectBackend(balancer *balancerState, q *question, version uint64, until *uint64) *portState {
	if port := findPort(t.ports[q.backendPortID], version, until); balancer.hasBackend(port) {
		return port
	}
	if q.canChangeBackend {
		if backends := t.listBackends(balancer, version, until); len(backends) > 0 {
			return backends[0]
		}
	}
	return nil
}
