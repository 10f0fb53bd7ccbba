package simulation

// These histories have no faults. They create a random tenant with every kind of resource, trace random packets with the
// controller's code, and send the same packets through agents, gateways and uplinks. Each verdict must be what happens.

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/diagnostics"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	tracedTenantName  = "acme"
	tracedChangeCount = 60
	// tracedServicePort is the port of every load balancer that has one, and so the source port of a packet from its address.
	tracedServicePort = 80
)

var tracedBalancerAddresses = []string{"10.0.0.100", "10.0.0.101", "fd00::100"}

// tracedProbe is one packet. Its payload is its index.
type tracedProbe struct {
	request  *fathomv1.TraceRequest
	response *fathomv1.TraceResponse
	// receiver is the name of the port that the packet has reached, input.ExternalKeyword, or empty.
	receiver string
}

type traceWorkload struct {
	*outsideWorkload
	probes []*tracedProbe
	// publicAddresses has those of the tenant.
	publicAddresses []string
}

// RunTraces is Run for a history that compares traces with packets.
func RunTraces(seed uint64, trace io.Writer) (Statistics, error) {
	return runHistory(seed, trace, func(s *simulation) {
		w := &traceWorkload{outsideWorkload: startOutside(s)}
		s.traces = w
		w.createTenant()
		w.runReleaseProtocol()
		s.scheduleAt(activeDuration/2, func() { s.scheduleRepeatedly(10*time.Millisecond, w.sendProbe) })
		s.scheduleAt(activeDuration+recoveryDuration/2, w.verifyProbes)
	})
}

func (w *traceWorkload) getLatestVersion() *tenantVersion {
	return w.oracle.getLatestVersion(w.tenantIDs[tracedTenantName])
}

func (w *traceWorkload) createTenant() {
	w.writeAndUpdateVMs(tracedTenantName, w.drawTenantCreation())
	for _, name := range addressNames {
		reserved, change, err := w.controller.registry.Reserve(&commandv1.ReserveAddresses{
			Tenant: tracedTenantName, TenantId: w.tenantIDs[tracedTenantName], Pools: []string{""}, Quota: 16,
		}, poolEpoch, clockOrigin.Add(w.now))
		w.commitRegistryChange(change, err)
		w.controller.writeWithAddresses(tracedTenantName, reserved, parseOperations(`{"create_public_address": {"name": %q}}`, name))
		w.publicAddresses = append(w.publicAddresses, netip.AddrFrom4([4]byte(reserved[0].Prefix)).String())
	}
	for range tracedChangeCount {
		if w.drawChance(0.6) {
			w.writeAndUpdateVMs(tracedTenantName, w.drawServiceChange())
		} else {
			w.writeAndUpdateVMs(tracedTenantName, w.drawChange(w.getLatestVersion()))
		}
	}
}

// drawServiceChange returns a change of the kinds that drawChange leaves out. The catalog often refuses it.
func (w *traceWorkload) drawServiceChange() []*fathomv1.Operation {
	s := w.simulation
	port, address := drawElement(s, portNames...), drawElement(s, addressNames...)
	balancer := fmt.Sprintf(`"name": "balancer-%d", "backend_tag": %q, "passthrough": %t, %s`, s.random.IntN(5), drawElement(s, tagNames...), s.drawChance(0.6),
		drawElement(s, `"protocol": "any"`, `"protocol": "tcp", "ports": ["80"]`, `"protocol": "udp", "ports": ["80"]`))
	return drawElement(s,
		parseOperations(`{"update_port": {"name": %q, "public_addresses": [%q]}}`, port, address),
		parseOperations(`{"create_nat": {"name": "nat", "public_addresses": [%q], "block_size": 8192}}`, address),
		parseOperations(`{"update_port": {"name": %q, "nat": "nat"}}`, port),
		parseOperations(`{"update_port": {"name": %q, "draining": %t, "update_fields": ["draining"]}}`, port, s.drawChance(0.3)),
		parseOperations(`{"create_load_balancer": {%s, "address": %q}}`, balancer, drawElement(s, tracedBalancerAddresses...)),
		parseOperations(`{"create_load_balancer": {%s, "public_address": %q}}`, balancer, address),
		parseOperations(`{"update_route": {"name": %q, "next_hop_load_balancer": "balancer-%d"}}`, getRouteName(s.random.IntN(len(routePrefixes))), s.random.IntN(5)),
		parseOperations(`{"create_rule": {"name": "public-%s", "direction": "ingress", "action": "allow", "target_tags": [%[1]q], "remote_prefixes": [%q]}}`,
			drawElement(s, tagNames...), drawElement(s, "external", "198.51.100.0/24", poolPrefix.String())),
	)
}

// drawAddress returns an address with the family of the index in getPortAddresses, or else of IPv4.
func (w *traceWorkload) drawAddress(family int) netip.Addr {
	s := w.simulation
	return netip.MustParseAddr(drawElement(s,
		getPortAddresses(s.random.IntN(addressCount))[family], drawElement(s, externalAddresses[family]...),
		drawElement(s, tracedBalancerAddresses...), drawElement(s, w.publicAddresses...)))
}

func (w *traceWorkload) sendProbe() {
	s, version := w.simulation, w.getLatestVersion()
	family, sender := s.random.IntN(2), w.drawVM()
	port := version.ports[sender.portID]
	if port == nil || port.HostId != sender.host.id {
		return
	}
	request := &fathomv1.TraceRequest{Tenant: tracedTenantName, From: port.Name}
	source, destination := sender.addresses[family], w.drawAddress(family)
	if s.drawChance(0.15) {
		request.From, source, destination = input.ExternalKeyword, outsideServer.Addr(), netip.MustParseAddr(drawElement(s, w.publicAddresses...))
	} else if s.drawChance(0.3) {
		source = w.drawAddress(family)
	}
	if source.Is4() != destination.Is4() || source == destination {
		return
	}
	key := connectionKey{
		drawElement(s, "tcp", "udp", getICMPName(source)),
		netip.AddrPortFrom(source, clientPort+uint16(len(w.probes))), netip.AddrPortFrom(destination, drawElement(s, serverPorts...)),
	}
	shard := w.controller.shards[model.ShardOfID(sender.tenantID)]
	tenant := shard.Replica().Tenant(sender.tenantID)
	if key.protocol == getICMPName(source) {
		key.server = netip.AddrPortFrom(destination, 0)
	} else if len(tenant.ListBalancersByAddress(source)) > 0 {
		// Equal ports at both ends could make the packet a reply to an earlier probe.
		key.client, key.server = netip.AddrPortFrom(source, tracedServicePort), netip.AddrPortFrom(destination, key.client.Port())
	}
	request.SourceAddress, request.To, request.Protocol, request.Port = source.String(), destination.String(), key.protocol, uint32(key.server.Port())
	response, err := diagnostics.TracePolicy(shard, tenant, func(mapping *external.Mapping, peer netip.Addr) packet.DropReason {
		return policy.CheckOutsidePeer(w.controller.registry.Replica(), nil, poolEpoch, tenant.ID(), mapping, peer)
	}, request)
	mustSucceed(err)
	payload := binary.BigEndian.AppendUint64(nil, uint64(len(w.probes)))
	w.probes = append(w.probes, &tracedProbe{request: request, response: response})
	data := encodePacket(kindRequest, key, payload)
	if key.protocol == "tcp" {
		data = packet.AppendTCP(nil, key.client, key.server, packet.TCPSyn, payload)
	}
	if request.From == input.ExternalKeyword {
		w.routeInbound(data)
		return
	}
	sender.host.machine.SendPackets(s.now, sender.portID, [][]byte{data}, sender.host)
	sender.host.finishStep()
}

func (w *traceWorkload) routeInbound(data []byte) {
	uplink := drawElement(w.simulation, w.uplinks[:uplinkCount]...)
	datagram := append(make([]byte, geneve.HeaderLength), data...)
	w.scheduleAfter(0, func() {
		uplink.forwarder.ReceiveInbound(clockOrigin.Add(w.now), []packet.Datagram{{Data: datagram}}, false)
		uplink.poll()
	})
}

// routeOutbound is the operator's router, which returns the packets for the pool.
func (w *traceWorkload) routeOutbound(data []byte) {
	var info packet.Info
	mustSucceed(info.Parse(data))
	if poolPrefix.Contains(info.Destination) {
		w.statistics["returned_packets"]++
		w.routeInbound(data)
	} else {
		w.findProbe(data).receiver = input.ExternalKeyword
	}
}

func (w *traceWorkload) findProbe(data []byte) *tracedProbe {
	return w.probes[binary.BigEndian.Uint64(data[len(data)-8:])]
}

func (w *traceWorkload) recordArrival(receiver *vm, data []byte) {
	w.findProbe(data).receiver = w.getLatestVersion().ports[receiver.portID].GetName()
}

func (w *traceWorkload) verifyProbes() {
	for _, probe := range w.probes {
		response := probe.response
		isAtDestination := probe.receiver == response.Destination.Port
		var isCorrect bool
		switch response.Verdict {
		case "drop":
			isCorrect = probe.receiver == ""
		case "partial":
			isCorrect = probe.receiver == "" || !isAtDestination || response.Reason == "next_hop_without_ip_forwarding"
		default:
			isCorrect = probe.receiver != "" && (isAtDestination || response.LoadBalancer != "")
		}
		w.statistics["traces_"+response.Verdict]++
		w.statistics["trace_reasons_"+response.Reason]++
		if !isCorrect {
			w.recordViolation("trace", "the packet of %v reached %q, but the trace says %v", probe.request, probe.receiver, response)
		}
	}
}
