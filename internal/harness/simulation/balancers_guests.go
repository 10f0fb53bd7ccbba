package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// fragmentedLength is that of a payload that needs two fragments.
const fragmentedLength = 2000

// balancedConnection is a TCP connection or a UDP flow, as its client sees it.
type balancedConnection struct {
	connectionKey
	tenantID uint64
	// clientID is 0 for a client in the outside.
	clientID uint64
	// isBypass is true if server is a port's own address, and hasBypass if such a connection has the same ports as this one.
	isBypass, hasBypass bool
	openedAt            time.Duration
	// backendID is the first port whose answer the client has received, at answeredAt. answeredVersion was the latest version
	// when that port received the request.
	backendID, answeredVersion uint64
	answeredAt                 time.Duration
	// lastReply is the latest data segment of that backend, or nil.
	lastReply *balancedPacket
	// receiverIDs are the ports that have received a request that was sent before the first answer.
	receiverIDs []uint64
	isReset     bool
	// These are true once the first and the last part of an answer in the final exchange have arrived.
	hasFinalStart, hasFinalEnd bool
}

func (c *balancedConnection) hasFinalAnswer() bool { return c.hasFinalStart && c.hasFinalEnd }

func (c *balancedConnection) String() string {
	return fmt.Sprintf("%s %v > %v of port %d, opened at %v, with backend %d", c.protocol, c.client, c.server, c.clientID, c.openedAt, c.backendID)
}

// socketKey has the addresses that a backend's guest sees.
type socketKey struct {
	portID uint64
	connectionKey
}

// balancedPacket is what the oracle knows of a packet. Its payload repeats its index, so each fragment and quote ends with it.
type balancedPacket struct {
	*balancedConnection
	// sender is nil for a packet from the outside.
	sender   *vm
	isReply  bool
	tcpFlags uint8
	// isError is true for an ICMP error about a packet of the other direction.
	isError      bool
	isFragmented bool
	// socket is that of the sender of a reply, and acceptedVersion the latest version when it received the request.
	socket          connectionKey
	acceptedVersion uint64
	sentAt          time.Duration
}

func (p *balancedPacket) String() string {
	return fmt.Sprintf("the packet (reply %t, flags %#x, error %t) that %v sent at %v on %v", p.isReply, p.tcpFlags, p.isError, p.sender, p.sentAt,
		p.balancedConnection)
}

func (p *balancedPacket) encode(id uint64) []byte {
	source, destination := p.client, p.server
	if p.isReply {
		source, destination = p.socket.server, p.socket.client
	}
	payload := bytes.Repeat(binary.BigEndian.AppendUint64(nil, id), 8)
	if p.isFragmented {
		payload = bytes.Repeat(payload[:8], fragmentedLength/8)
	}
	encodeSegment := func(source, destination netip.AddrPort) []byte {
		if p.protocol == "udp" {
			return packet.AppendUDP(nil, source, destination, payload)
		}
		// Each backend has its own sequence numbers, which the client acknowledges.
		data := packet.AppendTCP(nil, source, destination, p.tcpFlags, payload)
		segment, backendID, offset := data[packet.GetIPHeaderLength(source.Addr()):], p.backendID, 8
		if p.isReply {
			backendID = p.sender.portID
		}
		if p.isReply != p.isError {
			offset = 4
		}
		binary.BigEndian.PutUint32(segment[offset:], uint32(backendID)<<14)
		packet.SetTransportChecksum(segment, source.Addr(), destination.Addr(), packet.ProtocolTCP)
		return data
	}
	if p.isError {
		unreachableType := map[string]uint8{"icmp": 3, "icmpv6": 1}[getICMPName(source.Addr())]
		return packet.AppendICMP(nil, source.Addr(), destination.Addr(), unreachableType, 3, 0, encodeSegment(destination, source))
	}
	data := encodeSegment(source, destination)
	if p.isFragmented {
		data[6] = 0 // The host fragments a packet without DF.
		binary.BigEndian.PutUint16(data[4:], uint16(id))
		packet.SetIPv4Checksum(data)
	}
	return data
}

// findGuest returns the running guest of a port, or nil. A guest moves when its port's move commits.
func (w *balancerWorkload) findGuest(tenantID, portID uint64) *vm {
	if port := w.oracle.getLatestVersion(tenantID).ports[portID]; port != nil {
		return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.id == port.HostId })].findVM(portID)
	}
	return nil
}

// sendPacket sends p from the guest of portID, or from the outside if that is 0.
func (w *balancerWorkload) sendPacket(portID uint64, p balancedPacket) {
	p.sentAt = w.now
	if portID == 0 {
		if uplink := drawElement(w.simulation, w.uplinks[:uplinkCount]...); uplink.isRunning() {
			datagram := append(make([]byte, geneve.HeaderLength), p.encode(w.judge.recordPacket(&p))...)
			uplink.forwarder.ReceiveInbound(clockOrigin.Add(w.now), []packet.Datagram{{Data: datagram}}, false)
			uplink.poll()
		}
	} else if p.sender = w.findGuest(p.tenantID, portID); p.sender != nil && p.sender.host.isRunning() {
		h := p.sender.host
		packets := [][]byte{p.encode(w.judge.recordPacket(&p))}
		if p.isFragmented && w.drawChance(0.7) {
			packets = w.fragmentPacket(packets[0])
		}
		h.machine.SendPackets(w.now, portID, packets, h)
		h.finishStep()
	}
}

// fragmentPacket returns the two fragments of data, in either order.
func (w *balancerWorkload) fragmentPacket(data []byte) [][]byte {
	var info packet.Info
	mustSucceed(info.Parse(data))
	first, offset := packet.AppendIPv4Fragment(nil, data, &info, 0, geneve.TenantMTU)
	second, _ := packet.AppendIPv4Fragment(nil, data, &info, offset, geneve.TenantMTU)
	return drawElement(w.simulation, [][]byte{first, second}, [][]byte{second, first})
}

// drawConnection returns a new connection to a random load balancer.
func (w *balancerWorkload) drawConnection() *balancedConnection {
	s := w.simulation
	client := w.drawVM()
	version := w.oracle.getLatestVersion(client.tenantID)
	selected := version.balancers[drawElement(s, slices.Sorted(maps.Keys(version.balancers))...)]
	w.nextClientPort++
	c := &balancedConnection{tenantID: client.tenantID, clientID: client.portID, openedAt: s.now}
	c.protocol, c.server = "tcp", netip.AddrPortFrom(selected.address, webPort)
	c.client = netip.AddrPortFrom(client.addresses[getAddressIndex(selected.address)], w.nextClientPort)
	if selected.Protocol == "any" {
		c.server = netip.AddrPortFrom(routedServer, webPort)
	}
	if selected.Protocol == "udp" || selected.Protocol == "any" && s.drawChance(0.5) {
		c.protocol, c.server = "udp", netip.AddrPortFrom(c.server.Addr(), dnsPort)
	}
	if selected.PublicAddress != "" {
		c.clientID, c.client = 0, netip.AddrPortFrom(outsideServer.Addr(), w.nextClientPort)
	}
	// A guest keeps the packets for an address that it has itself.
	if selected.Passthrough && (slices.ContainsFunc(w.oracle.tenants[c.tenantID], func(earlier *tenantVersion) bool {
		return selected.hasBackend(earlier.ports[c.clientID])
	})) {
		return w.drawConnection()
	}
	return c
}

func getAddressIndex(address netip.Addr) int {
	if address.Is4() {
		return 0
	}
	return 1
}

// openConnection sends requests at a rate below or above the offload threshold, and then leaves the connection open.
func (w *balancerWorkload) openConnection() {
	c := w.drawConnection()
	w.judge.connections = append(w.judge.connections, c)
	period := drawElement(w.simulation, 20*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
	end := min(activeDuration, w.now+w.drawDuration(4*time.Second))
	var sendNext func()
	sendNext = func() {
		if w.now < end && !c.isReset {
			w.sendRequest(c)
			w.scheduleAfter(w.drawDuration(2*period), sendNext)
		}
	}
	sendNext()
}

func (w *balancerWorkload) sendRequest(c *balancedConnection) {
	request := balancedPacket{balancedConnection: c}
	switch {
	case c.protocol == "udp":
		request.isFragmented = c.server.Addr().Is4() && (w.now > activeDuration || w.drawChance(0.2))
	case c.backendID == 0:
		request.tcpFlags = packet.TCPSyn
	default:
		request.tcpFlags = packet.TCPAck
	}
	w.sendPacket(c.clientID, request)
	if c.backendID == 0 || w.now > activeDuration {
		return
	}
	if w.drawChance(0.05) {
		w.sendPacket(c.clientID, balancedPacket{balancedConnection: c, isError: true})
	}
	// The same client port also reaches the backend's own address, which its guest could not tell from c.
	if backend := w.findGuest(c.tenantID, c.backendID); c.protocol == "tcp" && c.clientID != 0 && c.clientID != c.backendID &&
		backend != nil && w.drawChance(0.02) {
		c.hasBypass = true
		bypass := &balancedConnection{connectionKey: c.connectionKey, tenantID: c.tenantID, clientID: c.clientID, isBypass: true}
		bypass.server = netip.AddrPortFrom(backend.addresses[getAddressIndex(c.server.Addr())], webPort)
		w.sendPacket(c.clientID, balancedPacket{balancedConnection: bypass, tcpFlags: packet.TCPSyn})
	}
}

// receivePacket is the guest of receiver, or the outside if that is nil.
func (w *balancerWorkload) receivePacket(receiver *vm, data []byte) {
	if reset := (packet.Info{}); reset.Parse(data) == nil && reset.TCPFlags == packet.TCPRst && reset.Length == reset.PayloadOffset {
		w.receiveHostsReset(receiver, &reset)
		return
	}
	p, info := w.judge.verifyDelivery(receiver, data)
	switch {
	case w.violation != nil, p.isError, receiver != nil && receiver != w.findGuest(receiver.tenantID, receiver.portID):
	case p.isReply:
		w.receiveReply(p, &info)
	case info.HasTransportHeader():
		seen := connectionKey{p.protocol, netip.AddrPortFrom(info.Source, info.SourcePort), netip.AddrPortFrom(info.Destination, info.DestinationPort)}
		w.receiveRequest(socketKey{receiver.portID, seen}, p)
	}
}

// receiveHostsReset handles the RST of a removed backend's host, which unlike those of the guests has no payload.
func (w *balancerWorkload) receiveHostsReset(receiver *vm, info *packet.Info) {
	seen := connectionKey{"tcp", netip.AddrPortFrom(info.Source, info.SourcePort), netip.AddrPortFrom(info.Destination, info.DestinationPort)}
	key := socketKey{receiver.portID, seen}
	if c := w.sockets[key]; c != nil && c.backendID == receiver.portID && w.judge.mustKeepBackend(c) {
		w.judge.recordViolation("connection", "the host of %v reset %v", receiver, c)
	}
	delete(w.sockets, key)
}

func (w *balancerWorkload) receiveRequest(key socketKey, request *balancedPacket) {
	reply := balancedPacket{
		balancedConnection: request.balancedConnection, isReply: true, socket: key.connectionKey, isFragmented: request.isFragmented,
		acceptedVersion: uint64(len(w.oracle.tenants[request.tenantID]) - 1),
	}
	switch existing := w.sockets[key]; {
	case existing != nil && existing != request.balancedConnection:
		w.judge.verifyCollision(existing, request, key.portID)
		return
	case request.isBypass:
		return
	case request.protocol == "udp":
	case request.tcpFlags == packet.TCPSyn:
		w.sockets[key], reply.tcpFlags = request.balancedConnection, packet.TCPSyn|packet.TCPAck
	case existing == nil:
		reply.tcpFlags = packet.TCPRst
	default:
		reply.tcpFlags = packet.TCPAck
	}
	// The client of a slow guest repeats its SYN, which another backend may then get.
	var delay time.Duration
	if request.tcpFlags == packet.TCPSyn && w.now < activeDuration && request.client.Port()%2 == 0 {
		delay = 500 * time.Millisecond
	}
	w.scheduleAfter(delay, func() { w.sendPacket(key.portID, reply) })
	// A later packet, or an ICMP error, follows the changes that have come in between.
	if w.now < activeDuration && reply.tcpFlags&(packet.TCPSyn|packet.TCPRst) == 0 && request.backendID == key.portID && w.drawChance(0.3) {
		later := reply
		later.isError = w.drawChance(0.2)
		later.isFragmented = later.isFragmented && !later.isError
		w.scheduleAfter(w.drawDuration(time.Second), func() { w.sendPacket(key.portID, later) })
	}
}

func (w *balancerWorkload) receiveReply(reply *balancedPacket, info *packet.Info) {
	c := reply.balancedConnection
	switch {
	case info.Source != c.server.Addr():
		w.judge.verifyStrayReply(reply)
	case reply.tcpFlags == packet.TCPRst:
		w.judge.verifyReset(reply)
		c.isReset = true
	case c.backendID == 0 && info.HasTransportHeader():
		c.backendID, c.answeredVersion, c.answeredAt = reply.sender.portID, reply.acceptedVersion, w.now
		w.statistics["balanced_connections"]++
	}
	if reply.tcpFlags == packet.TCPAck && reply.sender.portID == c.backendID {
		c.lastReply = reply
	}
	if reply.sentAt > activeDuration+maxFaultDuration && info.Source == c.server.Addr() {
		c.hasFinalStart = c.hasFinalStart || info.HasTransportHeader()
		c.hasFinalEnd = c.hasFinalEnd || !info.MoreFragments
	}
}

// repeatReplies makes a backend send on each of its connections, also the idle ones.
func (w *balancerWorkload) repeatReplies(portID uint64) {
	for _, c := range w.judge.connections {
		if c.backendID == portID && c.lastReply != nil {
			w.sendPacket(portID, *c.lastReply)
		}
	}
}

// startFinalExchanges uses each connection that must have survived, and some new ones, after the last fault. A host may find
// out only with these packets that a gateway or a direct path has failed, so each is sent three times.
func (w *balancerWorkload) startFinalExchanges() {
	required := slices.DeleteFunc(slices.Clone(w.judge.connections), func(c *balancedConnection) bool { return !w.judge.mustSurvive(c) })
	for range 20 {
		if c := w.drawConnection(); w.judge.mustOpen(c) {
			required = append(required, c)
		}
	}
	w.judge.finalConnections = required
	for _, c := range required {
		for index := range 3 {
			w.scheduleAfter(time.Duration(index)*300*time.Millisecond, func() {
				if !c.hasFinalAnswer() {
					w.sendRequest(c)
				}
			})
		}
	}
}
