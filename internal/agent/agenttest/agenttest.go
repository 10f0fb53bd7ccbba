// Package agenttest builds the session messages and datagrams with which tests drive a host agent.
package agenttest

import (
	"bytes"
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

// Port is a binding with one address. Its subnet is the address's /24 or /64.
type Port struct {
	TenantID, ID uint64
	Generation   uint32
	Address      netip.Addr
}

// Binding returns the port's binding as a packet header names it.
func (p Port) Binding() geneve.Binding {
	return geneve.Binding{PortID: p.ID, Generation: uint64(p.Generation)}
}

// BuildMessage returns the port as a frontend sends it, bound at version 1.
func (p Port) BuildMessage() *sessionv1.Port {
	prefix := netip.PrefixFrom(p.Address, 64)
	if p.Address.Is4() {
		prefix = netip.PrefixFrom(p.Address, 24)
	}
	return &sessionv1.Port{
		TenantId: p.TenantID, PortId: p.ID, Generation: p.Generation, BoundVersion: 1, Mac: []byte{2, 0, 0, 0, 0, byte(p.ID)},
		Addresses: []*sessionv1.PortAddress{
			{Prefix: netipcodec.Encode(prefix), Router: netipcodec.Encode(prefix.Masked().Addr().Next())},
		},
	}
}

// BuildUDP returns a UDP packet from p to destination with a payload of payloadLength bytes.
func (p Port) BuildUDP(sourcePort uint16, destination Port, destinationPort uint16, payloadLength int) []byte {
	return packet.AppendUDP(nil, netip.AddrPortFrom(p.Address, sourcePort),
		netip.AddrPortFrom(destination.Address, destinationPort), make([]byte, payloadLength))
}

// BuildFlowKey returns the key of the traffic between p and peer.
func (p Port) BuildFlowKey(peer Port) *sessionv1.FlowKey {
	return &sessionv1.FlowKey{
		PortId:       p.ID,
		LocalPrefix:  netipcodec.Encode(netip.PrefixFrom(p.Address, p.Address.BitLen())),
		RemotePrefix: netipcodec.Encode(netip.PrefixFrom(peer.Address, peer.Address.BitLen())),
	}
}

// allServicesSetID names the permission set that BuildSlice defines.
const allServicesSetID = 1

// BuildRule returns a direct rule that permits all traffic between p and peer, whose host is at peerAddress.
func (p Port) BuildRule(peer Port, peerAddress netip.AddrPort, isInitiator bool) *sessionv1.DirectRule {
	return &sessionv1.DirectRule{
		Key: p.BuildFlowKey(peer), TenantId: p.TenantID, Generation: p.Generation, Initiator: isInitiator,
		PeerPortId: peer.ID, PeerGeneration: peer.Generation, PeerAddress: netipcodec.Encode(peerAddress),
		OutboundSetId: allServicesSetID, InboundSetId: allServicesSetID,
	}
}

// BuildDecidedHeader returns the header with which a gateway forwards a packet from p to destination at version.
func (p Port) BuildDecidedHeader(destination Port, version uint64) geneve.Header {
	return geneve.Header{
		TenantID:    p.TenantID,
		Version:     version,
		Source:      p.Binding(),
		Destination: destination.Binding(),
		Flags:       geneve.FlagDecided,
	}
}

// BuildKeys returns the test keys with the given IDs, of which the first is used for sending.
func BuildKeys(ids ...uint32) *sessionv1.PacketKeys {
	keys := &sessionv1.PacketKeys{SendKeyId: ids[0]}
	for _, id := range ids {
		keys.Keys = append(keys.Keys, &sessionv1.PacketKey{Id: id, Secret: buildSecret(id)})
	}
	return keys
}

func buildSecret(id uint32) []byte { return bytes.Repeat([]byte{byte(id)}, 16) }

// BuildKeyRing returns the ring that holds only the test key with id.
func BuildKeyRing(id uint32) *geneve.KeyRing {
	ring, _ := geneve.NewKeyRing([]geneve.Key{{ID: id, Secret: buildSecret(id)}}, id) // The key is valid.
	return ring
}

// Seal returns the datagram with header and payload under the test key with keyID.
func Seal(keyID uint32, header geneve.Header, payload []byte) []byte {
	datagram := append(make([]byte, geneve.HeaderLength), payload...)
	new(geneve.Codec).Seal(BuildKeyRing(keyID), &header, datagram)
	return datagram
}

// BuildGatewayPool returns a pool in which all addresses are preferred.
func BuildGatewayPool(addresses ...netip.AddrPort) *sessionv1.GatewayPool {
	pool := &sessionv1.GatewayPool{PreferredCount: uint32(len(addresses))}
	for _, address := range addresses {
		pool.Addresses = append(pool.Addresses, netipcodec.Encode(address))
	}
	return pool
}

// BuildSlice returns the first update of a session: ports with their tenants at version, test key 1, and settings
// that report a flow above 20,000 bytes per second after a burst of 8,000 bytes.
func BuildSlice(version uint64, gateways []netip.AddrPort, ports ...Port) *sessionv1.Update {
	update := &sessionv1.Update{
		Sequence: 1, Replace: true, Indexes: []uint64{1, version}, PacketKeys: BuildKeys(1), Gateways: BuildGatewayPool(gateways...),
		Settings: &sessionv1.Settings{ReportBytesPerSecond: 20_000, ReportBurstBytes: 8000, FlowReportIntervalMs: 1000},
	}
	for _, port := range ports {
		update.Ports = append(update.Ports, port.BuildMessage())
		update.Versions = append(update.Versions, port.TenantID, version, 0)
	}
	update.PermissionSets = []*sessionv1.Permissions{{Id: allServicesSetID, Forward: []uint32{0, 256 << 16}}}
	return update
}
