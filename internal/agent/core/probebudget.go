package core

const (
	// maxProbeBurst suffices to find that both active gateways are silent, and to ask two others.
	maxProbeBurst = 6
	// packetsPerProbe is the number of data packets that earn one probe.
	packetsPerProbe = 10
)

// probeBudget limits the probes that missing answers cause. All hosts share the gateways, so a delay that made each of
// them send more would sustain itself. See journal/decisions/liveness.md. The zero value is full.
type probeBudget struct {
	// debt counts data packets.
	debt int
}

func (b *probeBudget) isFull() bool { return b.debt == 0 }

func (b *probeBudget) refill() { b.debt = 0 }

func (b *probeBudget) addPackets(packetCount int) { b.debt = max(0, b.debt-packetCount) }

// takeProbe returns false if the budget is exhausted.
func (b *probeBudget) takeProbe() bool {
	if b.debt > (maxProbeBurst-1)*packetsPerProbe {
		return false
	}
	b.debt += packetsPerProbe
	return true
}
