package core

import (
	"bytes"

	"fathom.example/fathom/internal/network/geneve"
)

// maxUnconfirmedPacketCount bounds the packets that are kept for one gateway.
const maxUnconfirmedPacketCount = 4

// unconfirmedPacket is a copy of a packet that was sent to a gateway which has not answered since.
type unconfirmedPacket struct {
	header   geneve.Header
	payload  []byte
	flowHash uint32
	sentAt   Time
}

// keepUnconfirmed copies the first packets after a pause in the traffic, while a silent frontend cannot announce that g has
// failed. The host then finds that out by these packets, however long ago it happened, and need not lose them for it.
func (s *gatewaySelector) keepUnconfirmed(now Time, g *gateway, header *geneve.Header, run [][]byte, flowHash uint32) {
	if !s.isFrontendSilent || header.Control != geneve.ControlNone || g.state == gatewayFailed {
		return
	}
	if len(g.unconfirmed) > 0 || now-g.liveness.sentAt > maxBusyPacketGap {
		for _, payload := range run[:min(len(run), maxUnconfirmedPacketCount-len(g.unconfirmed))] {
			g.unconfirmed = append(g.unconfirmed, unconfirmedPacket{*header, bytes.Clone(payload), flowHash, now})
		}
	}
}

// resendUnconfirmed sends the kept packets of the gateways that are out of use through one that works. Each costs a probe,
// because the gateways may only be congested.
func (ps *pathSelector) resendUnconfirmed(now Time, output Output) {
	s := &ps.gateways
	for index := range s.pool {
		failed := &s.pool[index]
		if s.isInUse(index) {
			continue
		}
		for _, kept := range failed.unconfirmed {
			isUseful := now-kept.sentAt < sparseAnswerTimeout && s.selectGateway(kept.flowHash).state != gatewayFailed
			if isUseful && s.budget.takeProbe() {
				ps.sendToGateway(now, &kept.header, [][]byte{kept.payload}, kept.flowHash, output)
			}
		}
		failed.unconfirmed = nil
	}
}
