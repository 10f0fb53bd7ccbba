package core

import (
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// handleControl handles an authenticated control message.
func (f *Forwarder) handleControl(now time.Time, header *geneve.Header, datagram *packet.Datagram) {
	switch header.Control {
	case geneve.ControlGatewayProbe:
		f.sendAnswer(*header, geneve.ControlGatewayReply, datagram.Source, datagram.Data[geneve.HeaderLength:])
	case geneve.ControlVersionQuery:
		f.gateway.config.StateLock.Lock()
		header.Version = getTenantVersion(f.gateway.config.State, header.TenantID)
		f.gateway.config.StateLock.Unlock()
		f.sendAnswer(*header, geneve.ControlVersionAnswer, datagram.Source, nil)
	case geneve.ControlVersionAnswer:
		f.gateway.hold.recordAnswer(now, datagram.Source, header.TenantID, header.Version)
	default:
		f.drops.add(header.TenantID, packet.DropMisdirected)
	}
}

// sendAnswer sends header back as a control message of answerType, if the gateway is serving.
// An answer is never longer than its request, so replayed requests amplify nothing.
func (f *Forwarder) sendAnswer(header geneve.Header, answerType geneve.ControlType, destination netip.AddrPort, body []byte) {
	if f.gateway.isServing.Load() {
		header.Control = answerType
		f.sendControl(&header, destination, body)
		f.Counters.Answered.Add(1)
	}
}

func (f *Forwarder) sendControl(header *geneve.Header, destination netip.AddrPort, body []byte) {
	start := len(f.controlBuffer)
	f.controlBuffer = append(append(f.controlBuffer, make([]byte, geneve.HeaderLength)...), body...)
	f.codec.Seal(f.ring, header, f.controlBuffer[start:])
	f.output.Send(destination, f.controlBuffer[start:])
}
