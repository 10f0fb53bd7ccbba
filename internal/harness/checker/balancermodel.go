package checker

import (
	"cmp"
	"fmt"
	"net/netip"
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
