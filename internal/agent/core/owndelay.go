package core

import "time"

// GetOwnRoundTrip returns the recent round trip to the fastest of the gateways in use, or 0 if none has answered. A delay that
// all of them share lies in the host or its network, and so applies to every frontend too.
func (m *Machine) GetOwnRoundTrip() (shortest time.Duration) {
	selector := &m.selector.gateways
	for _, index := range selector.active {
		estimate := &selector.pool[index].liveness.roundTrip
		if roundTrip := max(estimate.latest, estimate.previous); roundTrip != 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}
