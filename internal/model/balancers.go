package model

import (
	"iter"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/model/balancer"
)

// Balancer is a load balancer. It is immutable, and so stays valid after changes to the shard.
type Balancer = balancer.Balancer

// GetBalancer returns the load balancer with this ID, or nil. Route.NextHopPortID may be such an ID.
func (t *tables) GetBalancer(id uint64) *Balancer {
	record, _ := balancer.GetRecords(t.generic).Get(id)
	return record
}

// ListBalancersByAddress returns the load balancers, public or not, that have address. The caller must not modify the slice.
func (t *tables) ListBalancersByAddress(address netip.Addr) []*Balancer {
	if t.generic == nil {
		return nil
	}
	return balancer.ListByAddress(t.generic, address)
}

// FindBalancer returns the internal load balancer for a destination, or nil.
func (t *tables) FindBalancer(address netip.Addr, protocol uint8, port uint16) *Balancer {
	return t.findBalancer(address, protocol, port, false)
}

// FindPublicBalancer returns the public load balancer for a destination, or nil.
func (t *tables) FindPublicBalancer(address netip.Addr, protocol uint8, port uint16) *Balancer {
	return t.findBalancer(address, protocol, port, true)
}

func (t *tables) findBalancer(address netip.Addr, protocol uint8, port uint16, isPublic bool) *Balancer {
	for _, candidate := range t.ListBalancersByAddress(address) {
		if candidate.IsPublic() == isPublic && candidate.MatchesService(protocol, port) {
			return candidate
		}
	}
	return nil
}

// ListBackendIDs returns the IDs of the ports that have the backend tag of selector, in ascending order. It includes
// ports that are unbound or draining, and those for which CanServe is false. The slice is immutable.
func (t *tables) ListBackendIDs(selector *Balancer) []uint64 {
	return balancer.ListBackendIDs(t.generic, selector.BackendTag)
}

// CanServe reports whether the port has the backend tag of selector, and an address of its family unless it is passthrough.
// It reads only the port's record.
func (p Port) CanServe(selector *Balancer) bool {
	_, hasAddress := p.FindFirstAddress(selector.Address)
	return (hasAddress || selector.IsPassthrough) && slices.Contains(p.Tags(), selector.BackendTag)
}

// BalancersOfPort iterates over the load balancers that port can serve, in an order that depends only on the state.
func (t *tables) BalancersOfPort(port Port) iter.Seq[*Balancer] {
	return func(yield func(*Balancer) bool) {
		if t.generic == nil {
			return
		}
		for _, tag := range port.Tags() {
			for _, candidate := range balancer.ListByTag(t.generic, tag) {
				if port.CanServe(candidate) && !yield(candidate) {
					return
				}
			}
		}
	}
}
