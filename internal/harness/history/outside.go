package history

import "math"

// OutsideHost is the first host number of the outside. OutsideHost+K is its link to gateway-K, and OutsideHost itself
// sends the packets for which no uplink has announced a route. An Endpoint of these hosts has no tenant, and the ID of
// a simv1.OutsideSocket as its PortID.
const OutsideHost = math.MaxUint32 - 1000

// IsOutside reports whether the endpoint is a socket of the outside.
func (e Endpoint) IsOutside() bool { return e.Host >= OutsideHost }
