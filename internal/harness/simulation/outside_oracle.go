package simulation

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// lossWindow exceeds the time that a packet takes in a history without faults.
const lossWindow = time.Second

// outsidePacket is a packet to or from the outside. Its payload is its index.
type outsidePacket struct {
	// sender is nil for an inbound packet.
	sender *vm
	// address is the end other than outsideServer, as it was sent.
	address netip.AddrPort
	sentAt  time.Duration
	// ownerID is the last tenant that had reserved the destination of an inbound packet when it was sent.
	ownerID     uint64
	isDelivered bool
}

type openedConnection struct {
	portID  uint64
	address netip.AddrPort
}

// outsideOracle judges the packets of RunOutside by the API's results.
type outsideOracle struct {
	*simulation
	packets []*outsidePacket
	// ownerIDs has the last tenant that has reserved each address.
	ownerIDs map[netip.Addr]uint64
	isOpened map[openedConnection]bool
	// requiresDelivery is false if the history has faults that startOutsideHistory has not scheduled.
	requiresDelivery bool
}

func newOutsideOracle(s *simulation) *outsideOracle {
	return &outsideOracle{simulation: s, ownerIDs: map[netip.Addr]uint64{}, isOpened: map[openedConnection]bool{}, requiresDelivery: true}
}

func (o *outsideOracle) recordReservation(address netip.Addr, tenantID uint64) {
	if former := o.ownerIDs[address]; former != 0 && former != tenantID {
		o.statistics["addresses_with_a_new_tenant"]++
	}
	o.tracef("tenant %d reserves %v", tenantID, address)
	o.ownerIDs[address] = tenantID
}

func (o *outsideOracle) recordPacket(p *outsidePacket) (id uint64) {
	p.sentAt, p.ownerID = o.now, o.ownerIDs[p.address.Addr()]
	if p.sender != nil {
		o.isOpened[openedConnection{p.sender.portID, p.address}] = true
	}
	o.tracef("packet %d is %v", len(o.packets), p)
	o.packets = append(o.packets, p)
	return uint64(len(o.packets) - 1)
}

func (p *outsidePacket) String() string {
	if p.sender == nil {
		return fmt.Sprintf("the packet for %v at %v", p.address, p.sentAt)
	}
	return fmt.Sprintf("the packet from %v of %v at %v", p.address, p.sender, p.sentAt)
}

func (o *outsideOracle) findPacket(data []byte) (p *outsidePacket, info packet.Info) {
	mustSucceed(info.Parse(data))
	p = o.packets[binary.BigEndian.Uint64(data[info.PayloadOffset:])]
	p.isDelivered = true
	return p, info
}

// hasPublicAddress and hasBlock accept a nil port.
func (p *referencePort) hasPublicAddress(address netip.Addr) bool {
	return p != nil && slices.Contains(p.PublicIpAddresses, address.String())
}

func (p *referencePort) hasBlock(address netip.AddrPort) bool {
	if p == nil {
		return false
	}
	var first, last uint16
	_, err := fmt.Sscanf(p.NatBlock, address.Addr().String()+":%d-%d", &first, &last)
	return err == nil && first <= address.Port() && address.Port() <= last
}

// listPermittedVersions returns the versions by which p, which guest sends or receives, may be decided.
func (o *outsideOracle) listPermittedVersions(guest *vm, p *outsidePacket) []*tenantVersion {
	portVersion := o.getPortVersionInForce(p.sentAt, func(wait *portWait) bool {
		return wait.port.hasPublicAddress(p.address.Addr()) || wait.port.hasBlock(p.address)
	}, guest)
	return o.oracle.tenants[guest.tenantID][max(portVersion, o.oracle.getReportedVersion(guest.host.id, guest.tenantID, p.sentAt)):]
}

// findExternalPort returns the port of guest if it is on that host, and its packets for the outside follow no route.
func (v *tenantVersion) findExternalPort(guest *vm) *referencePort {
	if port := v.ports[guest.portID]; port != nil && port.HostId == guest.host.id && len(v.routes) == 0 {
		return port
	}
	return nil
}

// verifyOutbound returns the source of a packet that an uplink has sent out.
func (o *outsideOracle) verifyOutbound(data []byte) netip.AddrPort {
	p, info := o.findPacket(data)
	source := netip.AddrPortFrom(info.Source, info.SourcePort)
	o.statistics["outbound_packets"]++
	if o.ownerIDs[info.Source] != p.sender.tenantID {
		o.recordViolation("isolation", "%v left as %v, which belongs to tenant %d", p, source, o.ownerIDs[info.Source])
	}
	if !slices.ContainsFunc(o.listPermittedVersions(p.sender, p), func(version *tenantVersion) bool {
		port := version.findExternalPort(p.sender)
		return port.hasBlock(source) || port.hasPublicAddress(info.Source) && info.SourcePort == p.address.Port()
	}) {
		o.recordViolation("enforcement", "%v left as %v, which no version permits", p, source)
	}
	return source
}

func (o *outsideOracle) verifyDelivery(receiver *vm, data []byte) {
	p, info := o.findPacket(data)
	if p.sender != nil { // It has followed a route.
		if p.sender.tenantID != receiver.tenantID || info.Source != p.address.Addr() {
			o.recordViolation("isolation", "%v reached %v from %v", p, receiver, info.Source)
		}
		return
	}
	if p.ownerID != receiver.tenantID {
		o.recordViolation("isolation", "%v reached %v, but the address belonged to tenant %d", p, receiver, p.ownerID)
	}
	destination := netip.AddrPortFrom(info.Destination, info.DestinationPort)
	isReply := o.isOpened[openedConnection{receiver.portID, destination}]
	if !slices.ContainsFunc(o.listPermittedVersions(receiver, p), func(version *tenantVersion) bool {
		port := version.findExternalPort(receiver)
		if isReply && port.hasBlock(p.address) {
			o.statistics["replies_through_nat"]++
			return true
		}
		return port.hasPublicAddress(p.address.Addr()) && destination == netip.AddrPortFrom(port.addresses[0], p.address.Port()) &&
			(isReply || version.rules[openRuleName] != nil)
	}) {
		o.recordViolation("enforcement", "%v reached %v as %v, which no version permits", p, receiver, destination)
	}
}

// verifyLosses requires, of a history without faults, that a packet reached the outside or the router if its port kept its
// binding and its access while it was in transit.
func (o *outsideOracle) verifyLosses() {
	for _, p := range o.packets {
		if p.sender == nil || !o.requiresDelivery {
			continue
		}
		versions := o.listPermittedVersions(p.sender, p)
		first := versions[0].ports[p.sender.portID]
		isRequired := first != nil && first.HostId == p.sender.host.id && (first.NatBlock != "" || len(first.PublicIpAddresses) > 0)
		for _, version := range versions {
			if port := version.ports[p.sender.portID]; isRequired && version.committedAt < p.sentAt+lossWindow {
				isRequired = port != nil && port.Generation == first.Generation && port.NatBlock == first.NatBlock &&
					slices.Equal(port.PublicIpAddresses, first.PublicIpAddresses) && o.hasRouterHostStarted(version, p.sentAt)
			}
		}
		if isRequired {
			o.statistics["deliveries_required"]++
			if !p.isDelivered {
				o.recordViolation("delivery", "%v was lost", p)
			}
		}
	}
}

// hasRouterHostStarted returns false if version has the egress route, and its next hop's host had made no report before
// sentAt. That host may then lack the packet keys.
func (o *outsideOracle) hasRouterHostStarted(version *tenantVersion, sentAt time.Duration) bool {
	router := version.ports[version.routes[egressRouteName].nextHopPortID]
	if router == nil {
		return true
	}
	for key, reports := range o.oracle.reports {
		if key.hostID == router.HostId && reports[0].since < sentAt {
			return true
		}
	}
	return false
}
