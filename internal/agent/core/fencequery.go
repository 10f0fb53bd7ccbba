package core

import "fathom.example/fathom/internal/network/geneve"

// queryFence asks the active gateways whether the host is fenced, if no current frontend would say so. It is called once
// per flow report interval while the host has direct rules.
func (ps *pathSelector) queryFence(now Time, output Output) {
	s := &ps.gateways
	if now < s.currentUntil || ps.isReportedFenced || ps.config.HostID == 0 || ps.keyRing == nil {
		return
	}
	for _, index := range s.active {
		target := &s.pool[index]
		header := geneve.Header{Control: geneve.ControlFenceAnswer, Version: ps.config.HostID}
		// The subpath varies, so that a failed one only delays the answer.
		header.SubpathIndex = uint8(mixToken(makeRequestToken(now, target.address)) % uint32(target.liveness.subpathCount))
		answer := make([]byte, geneve.HeaderLength)
		ps.fenceCodec.Seal(ps.keyRing, &header, answer)
		header.Control = geneve.ControlFenceQuery
		ps.sendDatagram(target.address, &header, answer, output)
	}
}

// receiveFenceAnswer leaves every packet to the gateways until a current frontend is heard. It removes no port, because
// anyone who has the packet key or has seen a query can send the answer.
func (ps *pathSelector) receiveFenceAnswer(now Time, header *geneve.Header) {
	if now >= ps.gateways.currentUntil && header.Version == ps.config.HostID {
		ps.isReportedFenced = true
	}
}
