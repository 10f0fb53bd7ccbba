package core

import (
	"cmp"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// maxPreferredRank lets hosts prefer lagging gateways while none is serving.
const maxPreferredRank = 1

// orderGateways returns the pool of one host, or nil if no gateway is known. The order within a rank is a rendezvous
// hash, so hosts spread evenly, and a gateway that joins or leaves moves only its own share of them. leadingHash covers
// the addresses, ranks and suspicions of the leading gateways.
func (m *membership) orderGateways(hostID uint64) (pool *sessionv1.GatewayPool, leadingHash uint64) {
	if len(m.gateways) == 0 {
		return nil, 0
	}
	pool = &sessionv1.GatewayPool{
		Addresses: make([][]byte, len(m.gateways)), CheckIntervalMs: encodeMilliseconds(m.monitor.getCheckInterval(hostID)),
		AnswersNames: true,
	}
	ordered := slices.Clone(m.gateways)
	slices.SortFunc(ordered, func(a, b gateway) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(mixHash(hostID, a.hash), mixHash(hostID, b.hash)))
	})
	for _, candidate := range ordered {
		if candidate.rank == ordered[0].rank && candidate.rank <= maxPreferredRank {
			pool.PreferredCount++
		}
	}
	spreadOverZones(ordered[:pool.PreferredCount])
	// Without a preference, hosts would send to a reserve gateway before it has answered.
	if index := slices.IndexFunc(ordered, func(candidate gateway) bool { return candidate.rank == reserveRank }); index > 0 {
		pool.PreferredCount = cmp.Or(pool.PreferredCount, uint32(index))
	}
	for index, candidate := range ordered {
		pool.Addresses[index] = candidate.address
		suspectedAt := m.monitor.suspicions[candidate.hash].announcedAt
		if m.monitor.isAnnounced(suspectedAt) {
			pool.SuspectedIndexes = append(pool.SuspectedIndexes, uint32(index))
		}
		if candidate.zone == m.ownZone {
			pool.FrontendZoneIndexes = append(pool.FrontendZoneIndexes, uint32(index))
		}
		if index < sessioncodec.LeadingGatewayCount {
			leadingHash = mixHash(leadingHash+uint64(candidate.rank)+uint64(suspectedAt), candidate.hash)
		}
	}
	if len(pool.FrontendZoneIndexes) == len(ordered) {
		pool.FrontendZoneIndexes = nil
	}
	return pool, leadingHash
}

// spreadOverZones moves the first gateway of another zone to the second position, so that the loss of a zone leaves
// each host one of the two that it uses. It does nothing if that would give the gateways outside the largest zone more
// than 1.5 times their share of hosts.
func spreadOverZones(ordered []gateway) {
	if len(ordered) < 3 || ordered[0].zone != ordered[1].zone {
		return
	}
	firstOtherIndex := 0
	otherCount := 0
	for index, candidate := range slices.Backward(ordered) {
		if candidate.zone != ordered[0].zone {
			firstOtherIndex = index
			otherCount++
		}
	}
	if 3*otherCount >= len(ordered) {
		other := ordered[firstOtherIndex]
		copy(ordered[2:], ordered[1:firstOtherIndex])
		ordered[1] = other
	}
}
