package core

import "time"

// maxLateAnswerAge bounds the answers that are too late to confirm a gateway, and still show the host's round trip.
const maxLateAnswerAge = 8 * time.Second

// ownDelay holds the evidence that the host or its network is slow, apart from the round trips to its active gateways.
type ownDelay struct {
	// reported is what the last tick said of the host's receipts, less the time that the host's disk took for them.
	reported time.Duration
	// lastAnswerDelay is the round trip of the last answer of any gateway.
	lastAnswerDelay time.Duration
	// saveDelay is the time from the last answered tick to its receipt.
	saveDelay time.Duration
}

// recordReceiptDelay takes sessiontick.Part.ReceiptDelay. A host with little traffic would otherwise learn that it is slow
// only by timing out its gateways.
func (s *gatewaySelector) recordReceiptDelay(receiptDelay time.Duration) {
	reported := max(0, receiptDelay-s.delay.saveDelay)
	if reported == s.delay.reported {
		return
	}
	s.delay.reported = reported
	for index := range s.pool {
		s.pool[index].liveness.roundTrip.floor = reported
	}
}

// GetOwnRoundTrip returns the recent round trip to the fastest of the gateways in use, or 0 if none has answered. A delay that
// all of them share lies in the host or its network, and so applies to every frontend too.
func (m *Machine) GetOwnRoundTrip() (shortest time.Duration) {
	selector := &m.selector.gateways
	for _, index := range selector.active {
		active := &selector.pool[index]
		roundTrip := max(active.liveness.roundTrip.latest, active.liveness.roundTrip.previous)
		if active.state == gatewayFailed {
			roundTrip = max(roundTrip, selector.delay.lastAnswerDelay)
		}
		if roundTrip != 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return max(shortest, selector.delay.reported)
}
