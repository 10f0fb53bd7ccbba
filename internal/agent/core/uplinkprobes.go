package core

import (
	"net/netip"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// relayUplinkProbe passes a geneve.ControlUplinkProbe or its answer between two gateways that cannot reach each other. Neither
// must be in the host's pool, because a gateway that is cut from the controllers is removed from that.
func (h *hostTables) relayUplinkProbe(now Time, source netip.AddrPort, header *geneve.Header, body []byte, output Output) {
	receiver, _ := geneve.CutRelayAddress(body)
	if !receiver.IsValid() || header.HopCount != 0 {
		h.dropOnHost(now, 0, packet.DropMalformed)
		return
	}
	relayed := geneve.Header{Control: geneve.ControlUplinkProbe, Flags: header.Flags & geneve.FlagReply, Version: header.Version, HopCount: 1}
	h.sendDatagram(receiver, &relayed, geneve.AppendRelayAddress(nil, source), output)
}
